// Package transport corrects the correlations of sampled rows, and keeps each column's distribution.
//
// A Map moves each number's normal score by a small linear function of the row, and converts the score
// back to a code by its rank. Only stored generators of format version 2 have one.
package transport

import (
	"fmt"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/codesum"
)

const (
	// The range of int16 positions is divided into cellCount cells.
	cellShift = codesum.CellShift
	cellCount = 1 << (16 - cellShift)
)

// Map holds only integers, so it gives equal rows on every processor. It is part of the generator's
// stored format. A decoded Map must pass Validate before any other use.
type Map struct {
	// Lane i of Positions is the moved score of Numbers[i].
	Positions *codesum.Table `json:"positions"`
	Numbers   []Number       `json:"numbers"`

	prepareOnce sync.Once
	// levels holds each number's level in each cell.
	levels []codesum.CellTable
}

// Number gets the first level whose threshold exceeds the cell of its position, or else its last
// level. A missing number stays missing.
type Number struct {
	Column     int     `json:"column"`
	Thresholds []int16 `json:"thresholds"`
}

// Validate checks that the map gives valid codes for tableSchema.
func (m *Map) Validate(tableSchema *schema.Schema) error {
	for index, number := range m.Numbers {
		isNumber := number.Column >= 0 && number.Column < len(tableSchema.Columns) &&
			tableSchema.Columns[number.Column].IsNumeric()
		if !isNumber || len(number.Thresholds) != tableSchema.Columns[number.Column].LevelCount()-1 {
			return fmt.Errorf(
				"number %d of the transport has %d thresholds for column %d; expected one fewer than its levels",
				index,
				len(number.Thresholds),
				number.Column,
			)
		}
	}
	return m.Positions.Validate(tableSchema, len(m.Numbers))
}

func (m *Map) prepareLevels() {
	m.levels = make([]codesum.CellTable, len(m.Numbers))
	for index, number := range m.Numbers {
		level := 0
		for cell := range cellCount {
			for level < len(number.Thresholds) && int(number.Thresholds[level]) <= cell {
				level++
			}
			m.levels[index][cell] = byte(level)
		}
	}
}

// MoveRows changes the numbers of columns in place. It is safe for concurrent use.
func (m *Map) MoveRows(columns [][]byte) {
	m.prepareOnce.Do(m.prepareLevels)
	m.Positions.VisitSums(columns, func(start, end int, sums codesum.Sums) {
		for lane, number := range m.Numbers {
			missingCode := byte(len(number.Thresholds) + 1)
			block := &sums[lane/codesum.BlockWidth]
			block.LookUpLane(columns[number.Column][start:end], lane, &m.levels[lane], missingCode)
		}
	})
}
