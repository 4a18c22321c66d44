//go:build !purego

package batchfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsMatchPortableCode(t *testing.T) {
	if !hasKernels {
		t.Skip("the processor lacks AVX-512 VBMI2")
	}
	defer func() { hasKernels = true }()
	tableSchema := newWidthSchema()
	for rowCount := 1; rowCount < 300; rowCount++ {
		original, _ := newRandomBatch(tableSchema, rowCount, float64(rowCount%5)/4)
		hasKernels = true
		file := Encode(original)
		hasKernels = false
		require.Equal(t, file, Encode(original))
		decoded, err := Decode(tableSchema, file)
		require.NoError(t, err)
		require.Equal(t, original.Bytes(), decoded.Bytes())
	}
}
