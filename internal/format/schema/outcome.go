package schema

import (
	"errors"
	"fmt"
	"slices"
)

// MaxOutcomeCount bounds the outcomes, which share each fit's budget.
const MaxOutcomeCount = 8

// Outcome is a column that is never missing, has its own model and checks, and whose prediction the
// consensus view adds to each row.
type Outcome struct {
	// ColumnIndex is the index of Column in Schema.Columns.
	ColumnIndex int
	Column      *Column
	// PredictionName names the column that the consensus view adds.
	PredictionName string
	// PredictionOffset is the index of the outcome's first value in a row of predictions.
	PredictionOffset int
	// IsEvent marks the event of a course. Its prediction is its probability at each step, and NaN after it.
	IsEvent bool
}

// IsScalar reports whether the prediction is one number, and no list.
func (o Outcome) IsScalar() bool { return o.IsEvent || o.Column.IsNumeric() }

// PredictionWidth returns the outcome's number of values in a row of predictions: a probability for each
// class, a number's mean, or an event's probability.
func (o Outcome) PredictionWidth() int {
	if o.IsScalar() {
		return 1
	}
	return len(o.Column.Values)
}

// Outcomes returns the table's outcomes, in the declared order. The caller must not modify them.
func (s *Schema) Outcomes() []Outcome { return s.outcomes }

// PredictionWidth returns the number of values in a row of predictions, which holds each outcome's in turn.
func (s *Schema) PredictionWidth() (width int) {
	for _, outcome := range s.outcomes {
		width += outcome.PredictionWidth()
	}
	return width
}

// IsOutcome reports whether the column at columnIndex is an outcome.
func (s *Schema) IsOutcome(columnIndex int) bool {
	return slices.ContainsFunc(s.outcomes, func(o Outcome) bool { return o.ColumnIndex == columnIndex })
}

// ListCategoryOutcomes returns the column indexes of the outcomes that are categories, in the declared order.
func (s *Schema) ListCategoryOutcomes() (indexes []int) {
	for _, outcome := range s.outcomes {
		if !outcome.Column.IsNumeric() {
			indexes = append(indexes, outcome.ColumnIndex)
		}
	}
	return indexes
}

func (s *Schema) initializeOutcomes() error {
	s.labelIndex = -1
	switch {
	case s.Label != "" && len(s.OutcomeNames) > 0:
		return errors.New("set either label or outcomes, not both")
	case s.Label != "":
		return s.initializeLabel()
	case len(s.OutcomeNames) > min(MaxOutcomeCount, len(s.Columns)-1):
		return fmt.Errorf("outcomes has %d entries; expected at most %d, and a column that is no outcome",
			len(s.OutcomeNames), MaxOutcomeCount)
	}
	for _, name := range s.OutcomeNames {
		if err := s.appendOutcome(name); err != nil {
			return fmt.Errorf("outcome %q %w", name, err)
		}
	}
	if categories := s.ListCategoryOutcomes(); len(categories) > 0 {
		s.labelIndex = categories[0]
	}
	return nil
}

func (s *Schema) initializeLabel() error {
	s.labelIndex = s.FindColumn(s.Label)
	if s.labelIndex < 0 {
		return fmt.Errorf("label %q must name a category column, but no column has that name", s.Label)
	}
	label := &s.Columns[s.labelIndex]
	if len(label.Values) < 2 {
		return fmt.Errorf(
			"label %q must name a category column with at least 2 values, but it has type %s and %d values; "+
				"declare a number under outcomes",
			s.Label,
			label.Type,
			len(label.Values),
		)
	}
	s.outcomes = []Outcome{{ColumnIndex: s.labelIndex, Column: label, PredictionName: ProbabilitiesColumn}}
	return nil
}

func (s *Schema) appendOutcome(name string) error {
	index := s.FindColumn(name)
	if index < 0 {
		return errors.New("is not among the columns")
	}
	outcome := Outcome{index, &s.Columns[index], name + "_probabilities", s.PredictionWidth(), false}
	if outcome.Column.IsNumeric() {
		outcome.PredictionName = name + "_mean"
	}
	switch {
	case s.IsOutcome(index):
		return errors.New("is listed twice")
	case outcome.Column.Type == TypeImage || outcome.Column.LevelCount() < 2:
		return errors.New("must be a number or a category, with at least 2 values")
	case s.FindColumn(outcome.PredictionName) >= 0:
		return fmt.Errorf("needs the name %q for its prediction; rename that column", outcome.PredictionName)
	}
	s.outcomes = append(s.outcomes, outcome)
	return nil
}
