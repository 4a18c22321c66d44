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
	wordCount := len(codes) / WordSize
	// Each half of a word has its own accumulators, so that equal codes form two dependency chains.
	var low, high [256]uint32
	for word := range wordCount {
		block := (*[WordSize]byte)(codes[word*WordSize:])
		for row := range WordSize / 2 {
			low[binOfCode[block[row]]] |= 1 << row
			high[binOfCode[block[row+WordSize/2]]] |= 1 << row
		}
		for bin, index := byte(0), word; index < len(sets); bin, index = bin+1, index+wordCount {
			sets[index] = uint64(high[bin])<<32 | uint64(low[bin])
			low[bin] = 0
			high[bin] = 0
		}
	}
}

// SelectRange overwrites set with the rows whose code is in [low, high], which must not be empty.
func SelectRange(set []uint64, codes []byte, low, high byte) {
	codes = codes[:len(set)*WordSize]
	if selectRangeVector(set, codes, low, high) {
		return
	}
	clear(set)
	for row, code := range codes {
		if code-low <= high-low {
			set[row/WordSize] |= 1 << (row % WordSize)
		}
	}
}

// AppendRowsInRange appends the rows whose code is in [low, high], which must not be empty.
func AppendRowsInRange(rows []uint32, codes []byte, low, high byte) []uint32 {
	var buffer [64]uint64
	start := 0
	for len(codes)-start >= WordSize {
		set := buffer[:min(len(buffer), (len(codes)-start)/WordSize)]
		SelectRange(set, codes[start:], low, high)
		for _, word := range set {
			for ; word != 0; word &= word - 1 {
				rows = append(rows, uint32(start+bits.TrailingZeros64(word)))
			}
			start += WordSize
		}
	}
	for row := start; row < len(codes); row++ {
		if codes[row]-low <= high-low {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// Intersect sets output to the rows in both sets. len(output) must be a result of ComputeWordCount.
func Intersect(output, first, second []uint64) {
	first = first[:len(output)]
	second = second[:len(output)]
	if !intersectVector(output, first, second) {
		for word := range output {
			output[word] = first[word] & second[word]
		}
	}
}

// Unite sets output to the rows in either set. len(output) must be a result of ComputeWordCount.
func Unite(output, first, second []uint64) {
	first = first[:len(output)]
	second = second[:len(output)]
	if !uniteVector(output, first, second) {
		for word := range output {
			output[word] = first[word] | second[word]
		}
	}
}

// SumIntersections sets sums[i] to the total weight of the rows in both mask and the set that starts
// at sets[i*stride]. All rows of word w have the weight weights[w], at most MaxWeight.
// len(mask) must be a result of ComputeWordCount.
func SumIntersections(sums, sets []uint64, stride int, mask, weights []uint64) {
	if len(sums) == 0 {
		return
	}
	sets = sets[:(len(sums)-1)*stride+len(mask)]
	weights = weights[:len(mask)]
	if !sumIntersectionsVector(sums, sets, stride, mask, weights) {
		sumIntersectionsPortable(sums, sets, stride, mask, weights)
	}
}

func sumIntersectionsPortable(sums, sets []uint64, stride int, mask, weights []uint64) {
	for index := range sums {
		sums[index] = sumIntersection(sets[index*stride:], mask, weights)
	}
}

func sumIntersection(set, mask, weights []uint64) (sum uint64) {
	set = set[:len(mask)]
	weights = weights[:len(mask)]
	for word := 0; word < len(mask)-3; word += 4 {
		sum += uint64(bits.OnesCount64(mask[word]&set[word]))*weights[word] +
			uint64(bits.OnesCount64(mask[word+1]&set[word+1]))*weights[word+1] +
			uint64(bits.OnesCount64(mask[word+2]&set[word+2]))*weights[word+2] +
			uint64(bits.OnesCount64(mask[word+3]&set[word+3]))*weights[word+3]
	}
	return sum
}
