package schema

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/format/predicate"
)

// The limits on a table's constraints, which every storage node evaluates for each row.
const (
	MaxConstraintCount = 64
	maxConstraintsSize = 16 << 10
)

// CompilePredicate compiles an SQL predicate over one row of the table. In a course table, it can read only the
// static columns, so that it selects whole courses.
func (s *Schema) CompilePredicate(text string) (*predicate.Predicate, error) {
	columns := make([]predicate.Column, len(s.Columns))
	for index := range columns {
		column := &s.Columns[index]
		columns[index] = predicate.Column{Name: column.Name, Levels: column.levels, Values: column.Values}
	}
	compiled, err := predicate.Compile(text, columns)
	if err != nil || s.course == nil {
		return compiled, err
	}
	for index := range columns {
		if !s.Columns[index].IsStatic {
			columns[index].Name = ""
		}
	}
	if _, err := predicate.Compile(text, columns); err != nil {
		return nil, errors.New("a predicate selects whole courses, so it can read only static columns")
	}
	return compiled, nil
}

// CompiledConstraints returns the predicates of Constraints. A row breaks one only if it is False, as with CHECK.
func (s *Schema) CompiledConstraints() []*predicate.Predicate { return s.constraints }

// initializeConstraints requires initialized columns.
func (s *Schema) initializeConstraints() error {
	size := 0
	for _, text := range s.Constraints {
		size += len(text)
	}
	switch {
	case len(s.Constraints) > MaxConstraintCount || size > maxConstraintsSize:
		return fmt.Errorf("constraints has %d entries of %d bytes in all; the limits are %d and %d",
			len(s.Constraints), size, MaxConstraintCount, maxConstraintsSize)
	case len(s.Constraints) > 0 && s.HasImages():
		return fmt.Errorf("constraints has %d entries, but a table with images takes none", len(s.Constraints))
	}
	for _, text := range s.Constraints {
		compiled, err := s.CompilePredicate(text)
		if err != nil {
			return fmt.Errorf("constraint %.200q: %w", text, err)
		}
		s.constraints = append(s.constraints, compiled)
	}
	return nil
}

// checkSatisfiability refuses a constraint that at best missing cells pass. It is too slow for each Parse.
func (s *Schema) checkSatisfiability() error {
	for _, constraint := range s.constraints {
		if constraint.FindMaxTruth() != predicate.True {
			return fmt.Errorf("constraint %.200q is true for no value of its columns", constraint)
		}
	}
	return nil
}
