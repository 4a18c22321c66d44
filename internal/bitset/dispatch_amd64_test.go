//go:build !purego

package bitset

import "testing"

func TestAVX2KernelsMatchRowByRowSums(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestKernelsMatchRowByRowSums(t)
}
