package batch

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
)

// These, like the seeds of DrawValidRows, select the rows of pinned views.
const (
	redrawnRowCount = 4096
	// maxDrawFactor bounds the rows that are drawn, relative to those requested.
	maxDrawFactor = 100
)

// DrawFunc returns rowCount independent rows, and their row-major predictions or nil. The caller owns both.
type DrawFunc func(seed [32]byte, rowCount int) (*Batch, []float32)

// DrawValidRows keeps the drawn rows that break no constraint, and draws again until it has rowCount. That is the
// distribution of draw given the constraints, whatever draw is. See journal/constraints.md.
func DrawValidRows(tableSchema *schema.Schema, seed [32]byte, rowCount int, draw DrawFunc) (*Batch, []float32, error) {
	if len(tableSchema.Constraints) == 0 || rowCount == 0 {
		rows, predictions := draw(seed, rowCount)
		return rows, predictions, nil
	}
	collector := NewCollector(tableSchema, rowCount)
	brokenCounts := make([]int, len(tableSchema.Constraints))
	drawnCount := 0
	for attempt := 0; collector.CountMissingRows() > 0; attempt++ {
		if drawnCount >= maxDrawFactor*max(rowCount, redrawnRowCount) {
			return nil, nil, newRarityError(
				tableSchema,
				rowCount-collector.CountMissingRows(),
				drawnCount,
				brokenCounts,
			)
		}
		rows, predictions := draw(digest.Sum(fmt.Appendf(seed[:], "constraints %d", attempt)), redrawnRowCount)
		collector.AddRows(rows, predictions, rows.selectValidRows(brokenCounts))
		drawnCount += rows.RowCount
		bufferpool.Put(rows.Bytes())
	}
	rows, predictions := collector.GetRows()
	return rows, predictions, nil
}

// CheckValidShare refuses a sample so few of whose rows pass the constraints that DrawValidRows might fail.
func (b *Batch) CheckValidShare() error {
	const safetyFactor = 2
	brokenCounts := make([]int, len(b.Schema.Constraints))
	if validCount := len(b.selectValidRows(brokenCounts)); validCount*maxDrawFactor < safetyFactor*b.RowCount {
		return newRarityError(b.Schema, validCount, b.RowCount, brokenCounts)
	}
	return nil
}

func newRarityError(tableSchema *schema.Schema, validCount, rowCount int, brokenCounts []int) error {
	worst := slices.Index(brokenCounts, slices.Max(brokenCounts))
	return fmt.Errorf("only %d of %d synthetic rows pass the constraints of table %q, and %d break %.200q; "+
		"check the mapping and units of its columns, or train on more patients",
		validCount, rowCount, tableSchema.Name, brokenCounts[worst], tableSchema.Constraints[worst])
}

// selectValidRows returns the rows that break no constraint, and adds the others to each one's count.
func (b *Batch) selectValidRows(brokenCounts []int) []int32 {
	isBroken := make([]bool, b.RowCount)
	for index, constraint := range b.Schema.CompiledConstraints() {
		for row, truth := range constraint.Evaluate(b.Columns, b.RowCount) {
			if truth == predicate.False {
				isBroken[row] = true
				brokenCounts[index]++
			}
		}
	}
	rows := make([]int32, 0, b.RowCount)
	for row := range isBroken {
		if !isBroken[row] {
			rows = append(rows, int32(row))
		}
	}
	return rows
}

// CheckConstraints refuses a batch in which a row breaks a constraint.
func (b *Batch) CheckConstraints() error {
	for _, constraint := range b.Schema.CompiledConstraints() {
		if row := slices.Index(constraint.Evaluate(b.Columns, b.RowCount), predicate.False); row >= 0 {
			return fmt.Errorf("row %d breaks the constraint %.200q", row, constraint)
		}
	}
	return nil
}
