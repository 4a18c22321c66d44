package table

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// termModel is the label model of format version 1, which pinned versions of the pool still render.
type termModel struct {
	Terms      []storedTerm `json:"terms,omitempty"`
	Intercepts []int16      `json:"intercepts,omitempty"`
}

// storedTerm is one summand of a termModel.
type storedTerm struct {
	Cells cellMap `json:"cells"`
	// Logits[class][cell] is in units of 1/softlabel.LogitUnit. An empty list stands for zeros.
	Logits [][]int16 `json:"logits"`
}

// cellMap assigns each row to a cell: the sum over one or two i of Offsets[i][the code in Columns[i]].
type cellMap struct {
	Columns []int       `json:"columns"`
	Offsets [][256]byte `json:"offsets"`
}

func (m *termModel) validateTerms(tableSchema *schema.Schema) error {
	if len(m.Intercepts) != tableSchema.ClassCount() {
		return errors.New("its intercepts do not match the schema")
	}
	for index, term := range m.Terms {
		if !term.Cells.isValid(len(tableSchema.Columns)) || len(term.Logits) != tableSchema.ClassCount() {
			return fmt.Errorf("term %d does not match the schema", index)
		}
	}
	return nil
}

// sumTerms returns the row-major logits.
func (m *termModel) sumTerms(rows *batch.Batch) []int32 {
	classCount := len(m.Intercepts)
	logits := make([]int32, rows.RowCount*classCount)
	sums := make([]int32, rows.RowCount)
	for class, intercept := range m.Intercepts {
		clear(sums)
		for _, term := range m.Terms {
			if len(term.Logits[class]) > 0 {
				term.Cells.addLogits(sums, rows, term.Logits[class])
			}
		}
		for row, sum := range sums {
			logits[row*classCount+class] = sum + int32(intercept)
		}
	}
	return logits
}

func (m *cellMap) isValid(columnCount int) bool {
	hasValidCount := len(m.Columns) == 1 || len(m.Columns) == 2
	return hasValidCount && len(m.Offsets) == len(m.Columns) && areIndexes(m.Columns, columnCount)
}

// addLogits adds the logit of each row's cell to sums. A single column is padded with zero offsets,
// so that one pass over the rows serves both cases.
func (m *cellMap) addLogits(sums []int32, rows *batch.Batch, logits []int16) {
	var padded [256]int16
	var offsets [2][256]byte
	copy(padded[:], logits)
	copy(offsets[:], m.Offsets)
	secondCodes := rows.Columns[m.Columns[len(m.Columns)-1]][:len(sums)]
	for row, code := range rows.Columns[m.Columns[0]][:len(sums)] {
		sums[row] += int32(padded[offsets[0][code]+offsets[1][secondCodes[row]]])
	}
}
