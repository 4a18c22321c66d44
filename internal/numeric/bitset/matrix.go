package bitset

import (
	"math"
	"math/bits"
)

const (
	// MaxMatrixRowCount is the largest intersection that a RowMatrix can count.
	MaxMatrixRowCount = math.MaxUint16
	// PanelSetCount is the number of sets that a RowMatrix intersects with a mask at once.
	PanelSetCount = 256
)

// RowMatrix holds a range of the words of many sets row by row. Counting the sets' intersections with a mask then
// takes time in proportion to the rows of the mask. The zero value is ready.
type RowMatrix struct {
	sets                          []uint64
	wordCount, startWord, endWord int
	// panels is the transposition of sets, and rows is scratch space. Only the vector kernel uses them.
	panels []byte
	rows   []uint32
}

// LoadSets selects the words [startWord, endWord) of sets, each of which has wordCount words. It retains sets.
func (m *RowMatrix) LoadSets(sets []uint64, wordCount, startWord, endWord int) {
	m.sets, m.wordCount, m.startWord, m.endWord = sets, wordCount, startWord, endWord
	m.transposeSets()
}

// CountIntersections sets counts[i] to the number of rows in both mask and set i, within the selected words. It may
// overwrite the capacity of counts up to PadSetCount(len(counts)), which must exist. Counts beyond the last set are
// arbitrary.
func (m *RowMatrix) CountIntersections(counts []uint16, mask []uint64) {
	mask = mask[m.startWord:m.endWord]
	if m.countIntersectionsVector(counts[:PadSetCount(len(counts))], mask) {
		return
	}
	for set := range min(len(counts), len(m.sets)/max(m.wordCount, 1)) {
		count := 0
		for index, word := range m.sets[set*m.wordCount+m.startWord:][:len(mask)] {
			count += bits.OnesCount64(word & mask[index])
		}
		counts[set] = uint16(count)
	}
}

// PadSetCount rounds setCount up to whole panels.
func PadSetCount(setCount int) int {
	return (setCount + PanelSetCount - 1) / PanelSetCount * PanelSetCount
}
