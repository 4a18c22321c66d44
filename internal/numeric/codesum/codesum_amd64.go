//go:build !purego

package codesum

import (
	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

func init() {
	if cpu.X86.HasAVX2 {
		sumEntries = sumEntriesAVX2
		lookUpLane = lookUpLaneVectorized
		sumSquares = sumSquaresVectorized
	}
	if simd.HasAVX512 {
		sumEntries = sumEntriesAVX512
	}
}

// lookUpLaneVectorized leaves the rows beyond a multiple of 32 to the portable kernel.
func lookUpLaneVectorized(codes []byte, rows [][2 * BlockWidth]byte, lane int, table *CellTable, keptCode byte) {
	prefixLength := len(codes) &^ 31
	if prefixLength > 0 {
		lookUpLaneAVX2(codes[:prefixLength], &rows[:prefixLength][0][2*lane], table, uint32(keptCode))
	}
	lookUpLanePortable(codes[prefixLength:], rows[prefixLength:], lane, table, keptCode)
}

func sumSquaresVectorized(output []int64, rows [][2 * BlockWidth]byte, positiveCount int) {
	var masks [2][BlockWidth]int16
	for lane := 1; lane < BlockWidth; lane++ {
		if lane <= positiveCount {
			masks[0][lane] = -1
		} else {
			masks[1][lane] = -1
		}
	}
	if len(output) > 0 {
		sumSquaresAVX2(output, rows[:len(output)], &masks)
	}
}
