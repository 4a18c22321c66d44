// Package simd selects the vector kernels.
package simd

import "golang.org/x/sys/cpu"

// HasAVX512 reports whether the processor has the AVX-512 extensions of Ice Lake and Zen 4, all of which
// a kernel may use. GODEBUG=cpu.avx512bw=off makes it false, which selects the AVX2 kernels.
var HasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512IFMA &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VNNI && cpu.X86.HasAVX512VPOPCNTDQ &&
	cpu.X86.HasAVX512GFNI && cpu.X86.HasBMI2

// WordTable holds a 16-bit value for each code: all low bytes, then all high bytes. Two byte permutations
// look up one half for 64 codes.
type WordTable = [2][256]byte

// NewWordTable returns the table of at most 256 values. The remaining codes have the value zero.
func NewWordTable(values []int16) (table WordTable) {
	for code, value := range values {
		table[0][code], table[1][code] = byte(value), byte(value>>8)
	}
	return table
}
