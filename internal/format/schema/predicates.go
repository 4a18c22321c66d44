package schema

import "cirrus.example/cirrus/internal/format/predicate"

// CompilePredicate compiles an SQL predicate over one row of the table.
func (s *Schema) CompilePredicate(text string) (*predicate.Predicate, error) {
	columns := make([]predicate.Column, len(s.Columns))
	for index := range columns {
		column := &s.Columns[index]
		columns[index] = predicate.Column{Name: column.Name, Levels: column.levels, Values: column.Values}
	}
	return predicate.Compile(text, columns)
}
