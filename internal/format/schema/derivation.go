package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxTimeSpan bounds a lag, change or window, in units of the table's time.
const MaxTimeSpan = 1_000_000

// Time names the input field that orders each patient's records. It is published only if a column has its name.
type Time struct {
	Name string `json:"name" yaml:"name"`
	// Unit lets a site supply dates in place of numbers.
	Unit string `json:"unit,omitempty" yaml:"unit"`
	// Max is the last time of a course, whose first is at least 0. Only a course table has it.
	Max int `json:"max,omitempty" yaml:"max"`
}

var durationsByTimeUnit = map[string]time.Duration{
	"minute": time.Minute, "hour": time.Hour, "day": 24 * time.Hour, "week": 7 * 24 * time.Hour,
}

// GetUnitDuration returns 0 if the time has no unit.
func (t *Time) GetUnitDuration() time.Duration { return durationsByTimeUnit[t.Unit] }

// Aggregate reduces the results in a window to one value.
type Aggregate string

// The aggregates.
const (
	AggregateLast  Aggregate = "last"
	AggregateMin   Aggregate = "min"
	AggregateMax   Aggregate = "max"
	AggregateMean  Aggregate = "mean"
	AggregateCount Aggregate = "count"
)

// Derivation computes a column from the same patient's results of the column From. For a row at time t, it
// aggregates those in (t − Lag − window, t − Lag]. With Change, it subtracts the same aggregate at t − Change.
type Derivation struct {
	From      string    `json:"from" yaml:"from"`
	Lag       int       `json:"lag,omitempty" yaml:"lag"`
	Change    int       `json:"change,omitempty" yaml:"change"`
	Aggregate Aggregate `json:"aggregate,omitempty" yaml:"aggregate"`
	Window    int       `json:"window,omitempty" yaml:"window"`
}

// GetAggregate defaults to the last result.
func (d *Derivation) GetAggregate() Aggregate { return cmp.Or(d.Aggregate, AggregateLast) }

// GetWindow returns the length of the window, or 0 for the whole history. A plain lag or change reads one unit of time.
func (d *Derivation) GetWindow() int {
	if d.Aggregate == "" {
		return 1
	}
	return d.Window
}

// HasDerivedColumns reports whether a column has a Derivation.
func (s *Schema) HasDerivedColumns() bool {
	return slices.ContainsFunc(s.Columns, func(c Column) bool { return c.Derivation != nil })
}

// RemoveDerivations returns a copy of columns for a schema of rows in which the derived values are computed already.
func RemoveDerivations(columns []Column) []Column {
	columns = slices.Clone(columns)
	for index := range columns {
		columns[index].Derivation = nil
	}
	return columns
}

// validateDerivations requires initialized columns.
func (s *Schema) validateDerivations() error {
	switch {
	case s.Time == nil && s.HasDerivedColumns():
		return errors.New("derive requires time, as in time: {name: hour}")
	case s.Time == nil:
		return nil
	case s.HasImages() || s.texture != nil:
		return errors.New("time requires a table without images")
	case s.Time.Name == "" || s.Time.Name == s.PatientID:
		return fmt.Errorf("time has the name %q; expected the input field of each record's time", s.Time.Name)
	case s.Time.Unit != "" && s.Time.GetUnitDuration() == 0:
		return fmt.Errorf("time has the unit %q; expected minute, hour, day or week", s.Time.Unit)
	}
	for index := range s.Columns {
		if column := &s.Columns[index]; column.Derivation != nil {
			if err := s.validateDerivation(column); err != nil {
				return fmt.Errorf("column %q: derive: %w", column.Name, err)
			}
		}
	}
	return nil
}

func (s *Schema) validateDerivation(column *Column) error {
	d, index := column.Derivation, s.FindColumn(column.Derivation.From)
	if index < 0 || s.Columns[index].Derivation != nil {
		return fmt.Errorf("from is %q; expected a column that is not derived", d.From)
	}
	source, aggregate := &s.Columns[index], d.GetAggregate()
	aggregates := []Aggregate{AggregateLast, AggregateMin, AggregateMax, AggregateMean, AggregateCount}
	isCopy := aggregate == AggregateLast && d.Change == 0
	switch {
	case !slices.Contains(aggregates, aggregate):
		return fmt.Errorf("aggregate is %q; expected one of %q", aggregate, aggregates)
	case min(d.Lag, d.Change, d.Window) < 0 || max(d.Lag, d.Change, d.Window) > MaxTimeSpan:
		return fmt.Errorf("lag, change and window are %d, %d and %d; expected at most %d units of past time each",
			d.Lag, d.Change, d.Window, MaxTimeSpan)
	case d.Aggregate == "" && (d.Window > 0 || d.Lag+d.Change == 0):
		return errors.New("set lag, change or aggregate; window requires aggregate")
	case d.Lag > 0 && d.Change > 0:
		return errors.New("set either lag or change, not both")
	case !source.IsNumeric() && isCopy:
		if !slices.Equal(source.Values, column.Values) {
			return fmt.Errorf("the column must be a category with the values of %q", d.From)
		}
	case !column.IsNumeric():
		return fmt.Errorf("the result is a number, but the column has type %s", column.Type)
	case !source.IsNumeric() && aggregate != AggregateCount:
		return fmt.Errorf("%q is a category, which has only a lag, a last value and a count", d.From)
	case aggregate != AggregateCount && column.Unit != "" && column.Unit != source.Unit:
		return fmt.Errorf("the column has the unit %q, but %q has %q", column.Unit, d.From, source.Unit)
	}
	return nil
}
