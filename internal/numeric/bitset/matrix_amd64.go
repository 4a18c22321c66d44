//go:build !purego

package bitset

import (
	"slices"
	"unsafe"
)

// A panel holds one vector for each row, and then one of zeros. Bit j of its byte i stands for set 32*j+i.
const (
	panelRowSize = PanelSetCount / 8
	// rowGroupSize is the number of rows that the kernel sums at a time.
	rowGroupSize = 16
)

func (m *RowMatrix) countRows() int { return (m.endWord - m.startWord) * WordSize }

func (m *RowMatrix) getPanel(firstSet int) []byte {
	size := (m.countRows() + TileSize) * panelRowSize // The padding keeps rows within cache lines.
	return m.panels[firstSet/PanelSetCount*size : (firstSet/PanelSetCount+1)*size]
}

// transposeSets leaves arbitrary bits for the sets beyond the last.
func (m *RowMatrix) transposeSets() {
	setCount, rowCount := len(m.sets)/m.wordCount, m.countRows()
	if !hasAVX2 || rowCount == 0 {
		return
	}
	m.panels = slices.Grow(m.panels[:0], PadSetCount(setCount)/8*(rowCount+TileSize))
	m.rows = slices.Grow(m.rows[:0], rowCount+rowGroupSize)
	// A block of a panel stays in the first-level cache between the two steps.
	const blockSize = 64
	for firstSet := 0; firstSet < setCount; firstSet += PanelSetCount {
		panel := m.getPanel(firstSet)
		for start := 0; start < rowCount/8; start += blockSize {
			block, size := panel[start*PanelSetCount:], min(blockSize, rowCount/8-start)
			for set := firstSet; set < min(firstSet+PanelSetCount, setCount); set += TileSize {
				var lines [TileSize]*byte
				for index := range lines {
					word := min(set+index, setCount-1)*m.wordCount + m.startWord + start/8
					lines[index] = (*byte)(unsafe.Pointer(&m.sets[word]))
				}
				interleaveColumnsAVX2(&block[set-firstSet], PanelSetCount, &lines, size)
			}
			transposeBitsAVX2(&block[0], size)
		}
		clear(panel[rowCount*panelRowSize:])
	}
}

func (m *RowMatrix) countIntersectionsVector(counts []uint16, mask []uint64) bool {
	if !hasAVX2 {
		return false
	}
	clear(counts)
	rows := ListDenseRows(m.rows, mask)
	for len(rows)%rowGroupSize != 0 {
		rows = append(rows, uint32(m.countRows()))
	}
	for set := 0; set < len(counts) && len(rows) > 0; set += PanelSetCount {
		sumRowsAVX2((*[PanelSetCount]uint16)(counts[set:]), &m.getPanel(set)[0], &rows[0], len(rows)/rowGroupSize)
	}
	return true
}
