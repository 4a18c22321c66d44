//go:build !purego

package batchfile

import "golang.org/x/sys/cpu"

// blockSize is the number of codes in one vector.
const blockSize = 64

// hasKernels also selects the BMI2 kernels, which are slow on some processors without AVX-512.
var hasKernels = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

func removeMissing(presentCodes, bitmap, codes []byte, missingCode byte) (presentCount int) {
	if blockCount := len(codes) / blockSize; hasKernels && blockCount > 0 {
		presentCount = removeMissingAVX512(&presentCodes[0], &bitmap[0], &codes[0], blockCount, uint32(missingCode))
		bitmap, codes = bitmap[blockCount*blockSize/groupSize:], codes[blockCount*blockSize:]
	}
	return presentCount + removeMissingPortable(presentCodes[presentCount:], bitmap, codes, missingCode)
}

func insertMissing(codes, bitmap, presentCodes []byte, missingCode byte) {
	if blockCount := len(codes) / blockSize; hasKernels && blockCount > 0 {
		presentCodes = presentCodes[insertMissingAVX512(&codes[0], &bitmap[0], &presentCodes[0], blockCount, uint32(missingCode)):]
		bitmap, codes = bitmap[blockCount*blockSize/groupSize:], codes[blockCount*blockSize:]
	}
	insertMissingPortable(codes, bitmap, presentCodes, missingCode)
}

func makeCodeMask(bitWidth int) uint64 { return (1<<bitWidth - 1) * 0x0101010101010101 }

func packGroups(packed, codes []byte, bitWidth int) {
	if hasKernels {
		packGroupsBMI2(&packed[0], &codes[0], len(codes)/groupSize, bitWidth, makeCodeMask(bitWidth))
	} else {
		packGroupsPortable(packed, codes, bitWidth)
	}
}

func unpackGroups(codes, packed []byte, bitWidth int) {
	if hasKernels {
		unpackGroupsBMI2(&codes[0], &packed[0], len(codes)/groupSize, bitWidth, makeCodeMask(bitWidth))
	} else {
		unpackGroupsPortable(codes, packed, bitWidth)
	}
}
