//go:build !purego

package bitset

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VPOPCNTDQ

func partitionVector(sets []uint64, codes []byte, binOfCode *[256]byte) bool {
	if hasAVX512 {
		wordCount := len(codes) / WordSize
		partitionAVX512(&sets[0], &codes[0], binOfCode, wordCount, len(sets)/wordCount)
	}
	return hasAVX512
}

func sumIntersectionsVector(sums, sets, mask, weights []uint64) bool {
	if hasAVX512 {
		sumIntersectionsAVX512(&sums[0], &sets[0], &mask[0], &weights[0], len(mask), len(sums))
	}
	return hasAVX512
}
