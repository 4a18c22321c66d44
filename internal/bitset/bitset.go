// Package bitset counts rows in intersections of row sets. A set has one bit per row, and a list
// of sets is stored contiguously.
package bitset

import "math/bits"

const (
	// WordSize is the number of rows in one word.
	WordSize = 64
	// MaxWeight keeps the total of one word within the 52 bits of a fused multiply-add.
	MaxWeight = 1<<52/WordSize - 1
	// blockWordCount is the number of words in one 512-bit vector.
	blockWordCount = 8
)

// ComputeWordCount returns the length of a set of rowCount rows, padded to whole vectors.
func ComputeWordCount(rowCount int) int {
	const blockSize = WordSize * blockWordCount
	return max(1, (rowCount+blockSize-1)/blockSize) * blockWordCount
}

// Partition overwrites sets so that set i holds the rows whose code maps to bin i. len(codes)
// must be WordSize times a result of ComputeWordCount, and every code's bin must have a set.
func Partition(sets []uint64, codes []byte, binOfCode *[256]byte) {
	if !partitionVector(sets, codes, binOfCode) {
		partitionPortable(sets, codes, binOfCode)
	}
}

func partitionPortable(sets []uint64, codes []byte, binOfCode *[256]byte) {
	clear(sets)
	wordCount := len(codes) / WordSize
	for row, code := range codes {
		sets[int(binOfCode[code])*wordCount+row/WordSize] |= 1 << (row % WordSize)
	}
}

// SumIntersections sets sums[i] to the total weight of the rows in both mask and set i. All rows
// of word w have the weight weights[w], at most MaxWeight.
// len(mask) must be a result of ComputeWordCount.
func SumIntersections(sums, sets, mask, weights []uint64) {
	sets, weights = sets[:len(sums)*len(mask)], weights[:len(mask)]
	if len(sums) > 0 && !sumIntersectionsVector(sums, sets, mask, weights) {
		sumIntersectionsPortable(sums, sets, mask, weights)
	}
}

func sumIntersectionsPortable(sums, sets, mask, weights []uint64) {
	weights = weights[:len(mask)]
	for index := range sums {
		set, sum := sets[index*len(mask):][:len(mask)], uint64(0)
		for word, maskBits := range mask {
			sum += uint64(bits.OnesCount64(maskBits&set[word])) * weights[word]
		}
		sums[index] = sum
	}
}
