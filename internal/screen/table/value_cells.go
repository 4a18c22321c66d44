package table

import "math"

// A cell is one code of one feature, within one class.
const (
	// cellChunkSize is the number of a row's cells that are counted without a branch.
	cellChunkSize = 4
	// firstCell follows the padding cells, which fill the last chunk of a row and are never read.
	firstCell = cellChunkSize
)

// cellIndex lists, for each row of one class, the cells that can be part of a suspicious pair. It
// omits rare and dominant codes, so an exhaustive search counts and scans far less than in a partnerTile.
type cellIndex struct {
	// codes and classCounts are indexed by cell. Cells are in the order of their features' ranks.
	codes       []columnCode
	classCounts []uint16
	// cellOfCode and endCells, the cell after a feature's last, are indexed by column.
	cellOfCode [][256]uint16
	endCells   []int
	// rowCells holds the cells of each row, followed by cellChunkSize padding cells.
	rowCells []uint16
	// positions holds, for each row of each cell, the index in rowCells of the row's next cell.
	// positionEnds holds the end of each cell's part.
	positions    []uint32
	positionEnds [1 << 16]uint32
	// counts is zero between uses, except at the padding cells. It and positionEnds have one element
	// for each uint16, which makes bounds checks unnecessary.
	counts [1 << 16]uint16
}

type columnCode struct{ column, code int }

// numberCells assigns a cell to each code that has minClusterSize rows of class, and at most maxRowCount.
func (x *cellIndex) numberCells(rows *countedRows, class int, rankedColumns []int, maxRowCount uint32) {
	x.codes = resizeBuffer(x.codes, firstCell)
	x.classCounts = resizeBuffer(x.classCounts, firstCell)
	x.cellOfCode = resizeBuffer(x.cellOfCode, len(rows.columns))
	x.endCells = resizeBuffer(x.endCells, len(rows.columns))
	occurrenceCount := uint32(0)
	for _, column := range rankedColumns {
		clear(x.cellOfCode[column][:])
		for code, count := range rows.getCounts(column, class)[:rows.countCodes(column)] {
			if count >= minClusterSize && count <= maxRowCount {
				x.cellOfCode[column][code] = uint16(len(x.codes))
				x.positionEnds[len(x.codes)] = occurrenceCount
				x.codes = append(x.codes, columnCode{column, code})
				x.classCounts = append(x.classCounts, saturateCount(count))
				occurrenceCount += count
			}
		}
		x.endCells[column] = len(x.codes)
	}
	x.positions = resizeBuffer(x.positions, int(occurrenceCount))
}

// listRowCells fills rowCells and positions.
func (x *cellIndex) listRowCells(rows *countedRows, classRows []uint32, rankedColumns []int) {
	features := make([]cellFeature, len(rankedColumns))
	for rank, column := range rankedColumns {
		features[rank] = cellFeature{rows.columns[column], &x.cellOfCode[column]}
	}
	x.rowCells = resizeBuffer(x.rowCells, len(x.positions)+len(classRows)*cellChunkSize)
	start := 0
	for _, row := range classRows {
		end := start + selectCells(x.rowCells[start:], features, row)
		for index, cell := range x.rowCells[start:end] {
			x.positions[x.positionEnds[cell]] = uint32(start + index + 1)
			x.positionEnds[cell]++
		}
		*(*[cellChunkSize]uint16)(x.rowCells[end:]) = [...]uint16{0, 1, 2, 3}
		start = end + cellChunkSize
	}
}

type cellFeature struct {
	codes      []byte
	cellOfCode *[256]uint16
}

// selectCells writes the cells of one row, and returns their number. Cell 0 is an omitted code.
//
//go:noinline
func selectCells(cells []uint16, features []cellFeature, row uint32) (cellCount int) {
	for index := range features {
		feature := &features[index]
		cell := feature.cellOfCode[feature.codes[row]]
		cells[cellCount] = cell
		cellCount += (int(cell) + math.MaxUint16) >> 16
	}
	return cellCount
}

// countPartners counts the cells of later features in the rows of value, and returns the first such cell.
func (x *cellIndex) countPartners(value classValue) (startCell int) {
	end := int(x.positionEnds[x.cellOfCode[value.column][value.code]])
	counts, rowCells := &x.counts, x.rowCells
	for _, position := range x.positions[end-value.rowCount : end] {
		for cells := rowCells[position:]; ; cells = cells[cellChunkSize:] {
			chunk := (*[cellChunkSize]uint16)(cells)
			lastCell := chunk[3]
			counts[chunk[0]]++
			counts[chunk[1]]++
			counts[chunk[2]]++
			counts[lastCell]++
			if lastCell < firstCell {
				break
			}
		}
	}
	return x.endCells[value.column]
}
