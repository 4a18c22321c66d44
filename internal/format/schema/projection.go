package schema

import (
	"encoding/json"
	"slices"
)

// Projection shows some columns of a table as a table with one label, so that the models and checks of a label
// serve each outcome.
type Projection struct {
	Schema *Schema
	// ColumnIndexes holds the table's index of each of Schema.Columns.
	ColumnIndexes []int
}

// ListLabelProjections returns a projection for each of ListCategoryOutcomes, whose label it is. Each omits the
// later ones, so that they can be drawn in turn. A schema with a label is its own projection.
func (s *Schema) ListLabelProjections() (projections []Projection) {
	categories := s.ListCategoryOutcomes()
	for position, label := range categories {
		p := Projection{Schema: s}
		var columns []Column
		for index, column := range s.Columns {
			if !slices.Contains(categories[position+1:], index) {
				p.ColumnIndexes = append(p.ColumnIndexes, index)
				columns = append(columns, column)
			}
		}
		if s.Label == "" {
			p.Schema = s.DeriveSchema(columns, s.Columns[label].Name)
		}
		projections = append(projections, p)
	}
	return projections
}

// DeriveSchema returns the schema with the same patients, no constraints, and the given columns and label. It
// panics unless those are valid.
func (s *Schema) DeriveSchema(columns []Column, label string) *Schema {
	document, err := json.Marshal(&Schema{
		Name: s.Name, Kind: s.Kind, PatientID: s.PatientID, OneRowPerPatient: s.OneRowPerPatient,
		MaxRowsPerPatient: s.MaxRowsPerPatient, Label: label, Columns: RemoveDerivations(columns),
	})
	if err != nil {
		panic(err)
	}
	derived, err := decodeSchema(document)
	if err != nil {
		panic(err)
	}
	return derived
}

// SelectColumns returns the projection's elements of values, which has one for each column of the table.
func SelectColumns[Value any](p Projection, values []Value) []Value {
	selected := make([]Value, len(p.ColumnIndexes))
	for position, index := range p.ColumnIndexes {
		selected[position] = values[index]
	}
	return selected
}
