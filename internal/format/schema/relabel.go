package schema

import "encoding/json"

// WithLabel returns a schema for training a model, whose only outcome is the column at columnIndex as a category
// with the given values.
func (s *Schema) WithLabel(columnIndex int, values []string) (*Schema, error) {
	name := s.Columns[columnIndex].Name
	relabeled := Schema{
		Name:             s.Name,
		Kind:             s.Kind,
		OneRowPerPatient: true,
		Label:            name,
		Columns:          RemoveDerivations(s.Columns),
	}
	relabeled.Columns[columnIndex] = Column{Name: name, Type: TypeCategory, Values: values}
	document, err := json.Marshal(&relabeled)
	if err != nil {
		return nil, err
	}
	return Parse(document)
}
