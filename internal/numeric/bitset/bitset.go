// Package bitset counts rows in intersections of row sets. A set has one bit per row, and a list
// of sets is stored contiguously.
package bitset

import (
	"math/bits"
	"slices"
)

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

// PartitionIntervals is Partition for bins of consecutive codes. Set i ends with lastCodes[i], which must not
// decrease, and one more set holds the remaining codes.
func PartitionIntervals(sets []uint64, codes, lastCodes []byte) {
	sets = sets[:(len(lastCodes)+1)*len(codes)/WordSize]
	if partitionIntervalsVector(sets, codes, lastCodes) {
		return
	}
	var binOfCode [256]byte
	bin := 0
	for code := range binOfCode {
		for bin < len(lastCodes) && code > int(lastCodes[bin]) {
			bin++
		}
		binOfCode[code] = byte(bin)
	}
	Partition(sets, codes, &binOfCode)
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
// set must have a bit for each of codes.
func SelectRange(set []uint64, codes []byte, low, high byte) {
	wordCount := selectRangeVector(set[:len(codes)/WordSize], codes, low, high)
	clear(set[wordCount:])
	for row := wordCount * WordSize; row < len(codes); row++ {
		if codes[row]-low <= high-low {
			set[row/WordSize] |= 1 << (row % WordSize)
		}
	}
}

// CodeSet is a set of codes, in the layout of the vector kernel. The zero value is empty.
type CodeSet [32]byte

func locateCode(code byte) (index, bit byte) { return code>>7<<4 | code&15, 1 << (code >> 4 & 7) }

// Add inserts code.
func (s *CodeSet) Add(code byte) {
	index, bit := locateCode(code)
	s[index] |= bit
}

// SelectMembers is SelectRange for the rows whose code is in members.
func SelectMembers(set []uint64, codes []byte, members *CodeSet) {
	wordCount := selectMembersVector(set[:len(codes)/WordSize], codes, members)
	clear(set[wordCount:])
	for row := wordCount * WordSize; row < len(codes); row++ {
		if index, bit := locateCode(codes[row]); members[index]&bit != 0 {
			set[row/WordSize] |= 1 << (row % WordSize)
		}
	}
}

// ListRows returns the rows of set in increasing order, in the memory of buffer if it is large enough.
func ListRows(buffer []uint32, set []uint64) []uint32 {
	// A sample of the words tells which kernel is faster.
	const stride, minDenseRowsPerWord = 4, 2
	rowCount := 0
	for index := 0; index < len(set); index += stride {
		rowCount += bits.OnesCount64(set[index])
	}
	return listRows(buffer, set, stride*rowCount > minDenseRowsPerWord*len(set))
}

// ListDenseRows is ListRows, and faster if set has over a twentieth of the rows.
func ListDenseRows(buffer []uint32, set []uint64) []uint32 { return listRows(buffer, set, true) }

func listRows(buffer []uint32, set []uint64, isDense bool) []uint32 {
	rows := slices.Grow(buffer[:0], len(set)*WordSize)
	if rowCount, isDone := listRowsVector(rows[:len(set)*WordSize], set, isDense); isDone {
		return rows[:rowCount]
	}
	for index, word := range set {
		for ; word != 0; word &= word - 1 {
			rows = append(rows, uint32(index*WordSize+bits.TrailingZeros64(word)))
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
