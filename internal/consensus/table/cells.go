package table

import "cirrus.example/cirrus/internal/batch"

// cellMap assigns each row to a cell: the sum over one or two i of Offsets[i][the code in Columns[i]].
type cellMap struct {
	Columns []int       `json:"columns"`
	Offsets [][256]byte `json:"offsets"`
}

func (m *cellMap) isValid(columnCount int) bool {
	return (len(m.Columns) == 1 || len(m.Columns) == 2) && len(m.Offsets) == len(m.Columns) && areIndexes(m.Columns, columnCount)
}

// selectCodes pads a single column with zero offsets, so that one pass over the rows serves both cases.
func (m *cellMap) selectCodes(rows *batch.Batch) (firstCodes, secondCodes []byte, offsets [2][256]byte) {
	copy(offsets[:], m.Offsets)
	return rows.Columns[m.Columns[0]], rows.Columns[m.Columns[len(m.Columns)-1]], offsets
}

// findCells returns the cell of each row, in a prefix of buffer.
func (m *cellMap) findCells(buffer []byte, rows *batch.Batch) []byte {
	firstCodes, secondCodes, offsets := m.selectCodes(rows)
	cells, secondCodes := buffer[:len(firstCodes)], secondCodes[:len(firstCodes)]
	for row, code := range firstCodes {
		cells[row] = offsets[0][code] + offsets[1][secondCodes[row]]
	}
	return cells
}

// addLogits adds the logit of each row's cell to sums. Storing the cells first would slow rendering.
func (m *cellMap) addLogits(sums []int32, rows *batch.Batch, logits []int16) {
	var padded [256]int16
	copy(padded[:], logits)
	firstCodes, secondCodes, offsets := m.selectCodes(rows)
	secondCodes = secondCodes[:len(sums)]
	for row, code := range firstCodes[:len(sums)] {
		sums[row] += int32(padded[offsets[0][code]+offsets[1][secondCodes[row]]])
	}
}
