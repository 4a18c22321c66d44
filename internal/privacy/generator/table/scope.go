package table

import (
	"iter"
	"math/bits"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// maxStageCount is the number of nested binnings of a column. Stage 0 has one bin, and stands
	// for a column that is absent.
	maxStageCount  = 4
	columnsPerWord = 64 / maxStageCount
)

// axis is one column at one stage.
type axis struct{ column, stage int }

// scope is a set of axes on distinct columns. An axis sets one bit for each stage up to its own,
// so that the union of two scopes keeps each column's finer stage.
type scope [schema.MaxColumnCount / columnsPerWord]uint64

func newScope(axes ...axis) (s scope) {
	for _, a := range axes {
		s.setStage(a.column, a.stage)
	}
	return s
}

func (s *scope) setStage(column, stage int) {
	word := &s[column/columnsPerWord]
	shift := column % columnsPerWord * maxStageCount
	*word = *word&^((1<<maxStageCount-1)<<shift) | (1<<stage-1)<<shift
}

func (s *scope) getStage(column int) int {
	return bits.Len64(
		s[uint(column)/columnsPerWord] >> (uint(column) % columnsPerWord * maxStageCount) & (1<<maxStageCount - 1),
	)
}

func (s *scope) addAxes(other *scope) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s *scope) retainAxes(other *scope) {
	for index := range s {
		s[index] &= other[index]
	}
}

// iterateAxes yields the axes in column order, which is also the order of a table's dimensions.
func (s *scope) iterateAxes() iter.Seq[axis] {
	return func(yield func(axis) bool) {
		for index, word := range s {
			for word != 0 {
				shift := bits.TrailingZeros64(word)
				stageBits := word >> shift & (1<<maxStageCount - 1)
				if !yield(axis{index*columnsPerWord + shift/maxStageCount, bits.Len64(stageBits)}) {
					return
				}
				word ^= stageBits << shift
			}
		}
	}
}

// domain holds the bins of every column. It is derived from released values alone.
type domain []*binnedColumn

func (d domain) countBins(a axis) int { return d[a.column].binCounts[a.stage] }

func (d domain) getFinestAxis(column int) axis { return axis{column, d[column].finestStage} }

func (d domain) computeBinMasses(a axis) []float64 { return d[a.column].computeBinMasses(a.stage) }

// countCells returns the size of a table over s, as a float because it can exceed any integer.
func (d domain) countCells(s *scope) float64 {
	cellCount := 1.0
	for index, word := range s {
		// This keeps each axis's highest bit, whose position gives both its column and its stage.
		for word &^= word >> 1 & 0x7777_7777_7777_7777; word != 0; word &= word - 1 {
			position := uint(bits.TrailingZeros64(word))
			cellCount *= float64(
				d[uint(index)*columnsPerWord+position/maxStageCount].binCounts[position%maxStageCount+1],
			)
		}
	}
	return cellCount
}

// mapCells returns, for each cell of a table over axes, the offset that those axes contribute to
// the index of a table over target. No axis may be coarser than target's axis on its column.
func (d domain) mapCells(axes []axis, target *scope) []int32 {
	offsets := []int32{0}
	for _, a := range axes {
		stride := int32(1)
		for targetAxis := range target.iterateAxes() {
			if targetAxis.column > a.column {
				stride *= int32(d.countBins(targetAxis))
			}
		}
		targetBins := d[a.column].mapBins(a.stage, target.getStage(a.column))
		expanded := make([]int32, 0, len(offsets)*len(targetBins))
		for _, offset := range offsets {
			for _, bin := range targetBins {
				expanded = append(expanded, offset+int32(bin)*stride)
			}
		}
		offsets = expanded
	}
	return offsets
}
