package schema

import "slices"

// Outcome is a column that is never missing, has its own model and checks, and whose prediction the
// consensus view adds to each row.
type Outcome struct {
	// ColumnIndex is the index of Column in Schema.Columns.
	ColumnIndex int
	Column      *Column
	// PredictionName names the column that the consensus view adds.
	PredictionName string
}

// Outcomes returns the table's outcomes, of which the label is the first. The caller must not modify them.
func (s *Schema) Outcomes() []Outcome { return s.outcomes }

// IsOutcome reports whether the column at columnIndex is an outcome.
func (s *Schema) IsOutcome(columnIndex int) bool {
	return slices.ContainsFunc(s.outcomes, func(o Outcome) bool { return o.ColumnIndex == columnIndex })
}
