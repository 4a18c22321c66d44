package bitset

import (
	"math"
	"slices"
)

const (
	// MaxPairCount is the largest intersection that a PairCounter can count.
	MaxPairCount = math.MaxUint16
	// panelSetCount is the number of sets that a kernel intersects with another set at once.
	panelSetCount = 32
)

// PairCounter counts the rows in the intersection of every two sets. The zero value is ready.
type PairCounter struct {
	// counts is the lower triangle of a square matrix with paddedSetCount columns.
	counts         []uint16
	paddedSetCount int
	scratch        []uint64
}

// CountPairs counts the words [startWord, endWord) of sets, each of which has wordCount words.
func (c *PairCounter) CountPairs(sets []uint64, wordCount, startWord, endWord int) {
	c.paddedSetCount = (len(sets)/wordCount + panelSetCount - 1) / panelSetCount * panelSetCount
	c.counts = resetBuffer(c.counts, c.paddedSetCount*c.paddedSetCount)
	if !c.countPairsVector(sets, wordCount, startWord, endWord) {
		c.countPairsBySums(sets, wordCount, startWord, endWord)
	}
}

// GetCounts returns the sizes of the intersections of set with each earlier set.
func (c *PairCounter) GetCounts(set int) []uint16 { return c.counts[set*c.paddedSetCount:][:set] }

func (c *PairCounter) countPairsBySums(sets []uint64, wordCount, startWord, endWord int) {
	setCount := len(sets) / wordCount
	length := ComputeWordCount((endWord - startWord) * WordSize)
	c.scratch = resetBuffer(c.scratch, setCount*(length+1))
	sums := c.scratch[:setCount]
	packed := c.scratch[setCount:]
	weights := slices.Repeat([]uint64{1}, length)
	for set := range setCount {
		mask := packed[set*length:][:length]
		copy(mask, sets[set*wordCount:][startWord:endWord])
		SumIntersections(sums[:set], packed, length, mask, weights)
		counts := c.GetCounts(set)
		for other := range counts {
			counts[other] = uint16(sums[other])
		}
	}
}

// resetBuffer returns length zeros, in the memory of buffer if it is large enough.
func resetBuffer[T any](buffer []T, length int) []T { return append(buffer[:0], make([]T, length)...) }
