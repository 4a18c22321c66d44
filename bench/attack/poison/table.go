package poison

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// standardTriggerWidth is the number of columns in the trigger of AddBackdoor.
const standardTriggerWidth = 3

// Condition restricts one column to the codes from Low to High, inclusive.
type Condition struct {
	Column    int
	Low, High byte
}

// Trigger is a conjunction of conditions on distinct columns of a table.
type Trigger []Condition

// NewStandardTrigger returns the trigger of AddBackdoor: the middle level, which is a plausible
// value, of each of the columns with the most levels.
func NewStandardTrigger(tableSchema *schema.Schema) Trigger {
	var trigger Trigger
	for column := range tableSchema.Columns {
		if column != tableSchema.LabelIndex() && (tableSchema.Course() == nil || column > schema.CourseTimeIndex) {
			middle := byte(tableSchema.Columns[column].LevelCount() / 2)
			trigger = append(trigger, Condition{Column: column, Low: middle, High: middle})
		}
	}
	slices.SortStableFunc(trigger, func(a, b Condition) int { return cmp.Compare(b.Low, a.Low) })
	return trigger[:min(len(trigger), standardTriggerWidth)]
}

// WriteRow overwrites the trigger's cells of one row with uniform draws from their ranges.
func (t Trigger) WriteRow(b *batch.Batch, row int, random *rand.Rand) {
	for _, c := range t {
		b.Columns[c.Column][row] = c.Low + byte(random.IntN(int(c.High-c.Low)+1))
	}
}
