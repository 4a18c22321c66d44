//go:build !purego

package codesum

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		sumEntries = sumEntriesAVX2
	}
}
