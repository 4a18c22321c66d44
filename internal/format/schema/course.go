package schema

import (
	"errors"
	"fmt"
	"slices"
)

// TypeCourseID is the type of the first column of a course table, which has the name of the patient_id. Its code is
// FirstStepCode in the first row of a course, and 0 in the others. A file holds a synthetic ID in its place.
const TypeCourseID Type = "course_id"

// The layout of a course table. Parse inserts these two columns before the declared ones.
const (
	CourseIDIndex = iota
	CourseTimeIndex
	implicitColumnCount
)

const (
	// FirstStepCode marks the first row of a course.
	FirstStepCode = 1
	// EventCode is the code of the event column from the step of the event on.
	EventCode = 1
	// EventProbabilityColumn is the column that the consensus view adds to a course table.
	EventProbabilityColumn = "event_probability"
	// MaxCourseTime leaves one level for the later times of an input.
	MaxCourseTime = MaxLevelCount - 2
)

// Course describes the roles of a course table's declared columns, by their indexes.
type Course struct {
	EventIndex                        int
	StaticIndexes, MeasurementIndexes []int
	// MaxTime is the last time of a course. A time is its own code.
	MaxTime int
}

// IsSurvival reports whether a course is one row, with the time of its event or of its censoring.
func (c *Course) IsSurvival() bool { return len(c.MeasurementIndexes) == 0 }

// Course returns nil unless the table's rows are the steps of courses.
func (s *Schema) Course() *Course { return s.course }

// insertCourseColumns adds the ID and the time to the columns of a course table, unless it has them.
func (s *Schema) insertCourseColumns() error {
	if s.Kind != KindCourse {
		isOfCourse := func(c Column) bool { return c.IsStatic || c.Type == TypeCourseID }
		if s.Event != "" || (s.Time != nil && s.Time.Max != 0) || slices.ContainsFunc(s.Columns, isOfCourse) {
			return fmt.Errorf("event, static and the max of time require kind course, but kind is %q", s.Kind)
		}
		return nil
	}
	switch {
	case s.PatientID == "" || s.OneRowPerPatient || s.MaxRowsPerPatient != 0:
		return errors.New("kind course requires patient_id; the max of time replaces max_rows_per_patient")
	case s.Time == nil || s.Time.Max < 1 || s.Time.Max > MaxCourseTime:
		return fmt.Errorf("kind course requires time with a max from 1 to %d, as in time: {name: hour, max: 72}",
			MaxCourseTime)
	case s.Label != "" || len(s.OutcomeNames) > 0 || len(s.Constraints) > 0 || s.HasDerivedColumns():
		return errors.New("kind course takes event, and no label, outcomes, constraints or derive")
	}
	implicit := []Column{
		CourseIDIndex:   {Name: s.PatientID, Type: TypeCourseID},
		CourseTimeIndex: {Name: s.Time.Name, Type: TypeInteger, Max: float64(s.Time.Max)},
	}
	isImplicit := func(a, b Column) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Min == 0 && a.Max == b.Max && a.Scale == "" && !a.IsStatic
	}
	if slices.EqualFunc(s.Columns[:min(len(s.Columns), len(implicit))], implicit, isImplicit) {
		s.Columns = s.Columns[len(implicit):]
	}
	for _, column := range s.Columns {
		if slices.Contains([]string{s.PatientID, s.Time.Name, EventProbabilityColumn}, column.Name) ||
			column.Type == TypeCourseID {
			return fmt.Errorf("a course table adds its ID, its time and %s itself; remove or rename column %q",
				EventProbabilityColumn, column.Name)
		}
	}
	s.Columns = append(implicit, s.Columns...)
	return nil
}

// initializeCourse makes the event the table's only outcome.
func (s *Schema) initializeCourse() error {
	c := &Course{EventIndex: s.FindColumn(s.Event), MaxTime: s.Time.Max}
	if c.EventIndex < 0 || len(s.Columns[c.EventIndex].Values) != 2 || s.Columns[c.EventIndex].IsStatic {
		return fmt.Errorf("event is %q; expected a category that is not static, with the values for "+
			"\"not yet\" and \"occurred\" in that order", s.Event)
	}
	for index := implicitColumnCount; index < len(s.Columns); index++ {
		if s.Columns[index].IsStatic {
			c.StaticIndexes = append(c.StaticIndexes, index)
		} else if index != c.EventIndex {
			c.MeasurementIndexes = append(c.MeasurementIndexes, index)
		}
	}
	s.course, s.labelIndex = c, c.EventIndex
	s.outcomes = []Outcome{{
		ColumnIndex: c.EventIndex, Column: &s.Columns[c.EventIndex], PredictionName: EventProbabilityColumn,
		IsEvent: true,
	}}
	return nil
}

// DeriveTableSchema returns a schema of kind table with the given columns, label and row bound. It lets the tabular
// code serve a projection of courses. It panics unless those are valid.
func (s *Schema) DeriveTableSchema(columns []Column, label string, rowBound int) *Schema {
	columns = slices.Clone(columns)
	for index := range columns {
		columns[index].IsStatic = false
	}
	header := Schema{Name: s.Name, Kind: KindTable, PatientID: s.PatientID, MaxRowsPerPatient: rowBound}
	return header.DeriveSchema(columns, label)
}

// DeriveStepSchema returns the schema of a site's records for a course table. It lacks the ID, and its time has one
// more level, for every later time.
func (s *Schema) DeriveStepSchema() *Schema {
	columns := slices.Clone(s.Columns[CourseTimeIndex:])
	columns[0].Max++
	return s.DeriveTableSchema(columns, s.Event, s.RowBound())
}
