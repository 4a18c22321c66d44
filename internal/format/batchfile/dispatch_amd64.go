//go:build !purego

package batchfile

import (
	"bytes"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// blockSize is the number of codes in one vector.
const blockSize = 64

var hasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// AMD's processors before Zen 3, whose family is 25, run PEXT and PDEP in microcode.
var hasFastBitExtraction = cpu.X86.HasBMI2 && (cpuid.CPU.VendorID == cpuid.Intel || cpuid.CPU.Family >= 25)

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

var compressShuffles, expandShuffles = buildShuffles()

// buildShuffles returns, for each presence bitmap of one group, the PSHUFB controls that remove
// and reinsert the missing codes. A control byte of 0x80 marks a missing code.
func buildShuffles() (compress, expand *[256][groupSize]byte) {
	compress = new([256][groupSize]byte)
	expand = new([256][groupSize]byte)
	for bitmap := range 256 {
		presentCount := byte(0)
		for row := range byte(groupSize) {
			expand[bitmap][row] = 0x80
			if bitmap>>row&1 == 1 {
				compress[bitmap][presentCount] = row
				expand[bitmap][row] = presentCount
				presentCount++
			}
		}
	}
	return compress, expand
}

func removeMissing(presentCodes, bitmap, codes []byte, missingCode byte) (presentCount int) {
	if hasAVX2 && bytes.IndexByte(codes, missingCode) < 0 {
		return copy(presentCodes, codes)
	}
	if blockCount := len(codes) / blockSize; hasAVX2 && blockCount > 0 {
		if hasAVX512 {
			presentCount = removeMissingAVX512(&presentCodes[0], &bitmap[0], &codes[0], blockCount, uint32(missingCode))
		} else {
			presentCount = removeMissingAVX2(
				&presentCodes[0],
				&bitmap[0],
				&codes[0],
				compressShuffles,
				blockCount,
				uint32(missingCode),
			)
		}
		bitmap = bitmap[blockCount*blockSize/groupSize:]
		codes = codes[blockCount*blockSize:]
	}
	return presentCount + removeMissingPortable(presentCodes[presentCount:], bitmap, codes, missingCode)
}

func insertMissing(codes, bitmap, presentCodes []byte, missingCode byte) {
	if blockCount := len(codes) / blockSize; hasAVX2 && blockCount > 0 {
		if hasAVX512 {
			presentCodes = presentCodes[insertMissingAVX512(&codes[0], &bitmap[0], &presentCodes[0], blockCount, uint32(missingCode)):]
		} else {
			presentCodes = presentCodes[insertMissingAVX2(&codes[0], &bitmap[0], &presentCodes[0], expandShuffles, blockCount, uint32(missingCode)):]
		}
		bitmap = bitmap[blockCount*blockSize/groupSize:]
		codes = codes[blockCount*blockSize:]
	}
	insertMissingPortable(codes, bitmap, presentCodes, missingCode)
}

func makeCodeMask(bitWidth int) uint64 { return (1<<bitWidth - 1) * 0x0101010101010101 }

func packGroups(packed, codes []byte, bitWidth int) {
	if hasFastBitExtraction {
		packGroupsBMI2(&packed[0], &codes[0], len(codes)/groupSize, bitWidth, makeCodeMask(bitWidth))
	} else {
		packGroupsPortable(packed, codes, bitWidth)
	}
}

func unpackGroups(codes, packed []byte, bitWidth int) {
	if hasFastBitExtraction {
		unpackGroupsBMI2(&codes[0], &packed[0], len(codes)/groupSize, bitWidth, makeCodeMask(bitWidth))
	} else {
		unpackGroupsPortable(codes, packed, bitWidth)
	}
}
