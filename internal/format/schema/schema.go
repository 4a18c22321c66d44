// Package schema defines public table schemas and the grid of one-byte codes that each implies.
// Nothing in a schema is derived from private data.
package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"cirrus.example/cirrus/internal/base/yamlfile"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/predicate"
)

// Kind selects the generator, screen and consensus model of a table.
type Kind string

// The kinds of table.
const (
	KindTable  Kind = "table"
	KindScan   Kind = "scan"
	KindCourse Kind = "course"
)

// Limits of a schema.
const (
	MaxColumnCount  = 128
	MaxRowBound     = 1024
	maxDocumentSize = 1 << 20
)

// ProbabilitiesColumn is the column that the consensus view adds to a table with a label.
const ProbabilitiesColumn = "label_probabilities"

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// Schema describes one table. It is immutable, and valid only when returned by Parse or Load.
type Schema struct {
	Name              string   `json:"name" yaml:"name"`
	Kind              Kind     `json:"kind" yaml:"kind"`
	PatientID         string   `json:"patient_id,omitempty" yaml:"patient_id"`
	OneRowPerPatient  bool     `json:"one_row_per_patient,omitempty" yaml:"one_row_per_patient"`
	MaxRowsPerPatient int      `json:"max_rows_per_patient,omitempty" yaml:"max_rows_per_patient"`
	Label             string   `json:"label" yaml:"label"`
	Columns           []Column `json:"columns" yaml:"columns"`
	// OutcomeNames replaces Label. A table may have neither.
	OutcomeNames []string `json:"outcomes,omitempty" yaml:"outcomes"`
	// Constraints are SQL predicates that no published or consensus row makes false.
	Constraints []string `json:"constraints,omitempty" yaml:"constraints"`
	Time        *Time    `json:"time,omitempty" yaml:"time"`
	// Event names the column that marks a course's one event.
	Event string `json:"event,omitempty" yaml:"event"`
	// TableEncoding is empty after Parse, which moves it to the image column.
	TableEncoding Encoding `json:"-" yaml:"encoding"`

	labelIndex  int
	outcomes    []Outcome
	constraints []*predicate.Predicate
	texture     *Texture
	course      *Course
	document    []byte
	digest      digest.Digest
}

// Load parses the schema file at path.
func Load(path string) (*Schema, error) {
	document, err := yamlfile.Read(path, maxDocumentSize)
	if err != nil {
		return nil, fmt.Errorf("read schema: %w", err)
	}
	parsed, err := Parse(document)
	if err == nil {
		err = errors.Join(parsed.checkDocument(), parsed.checkSatisfiability())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// unescapedPattern matches text around a character that JSON leaves unescaped, and that YAML refuses or takes
// for a line break.
var unescapedPattern = regexp.MustCompile(`[^"]{0,40}([\x{7f}-\x{9f}\x{fffe}\x{ffff}])[^"]{0,40}`)

// checkDocument refuses a schema that the exchange would not parse from its Document as it is. Parse accepts
// these, because it also reads registered schemas.
func (s *Schema) checkDocument() error {
	if parts := unescapedPattern.FindSubmatch(s.document); parts != nil {
		return fmt.Errorf("the text %q has the control character %U; remove it", parts[0], []rune(string(parts[1]))[0])
	}
	if size := len(s.document) + len(`,"encoding":"compact"`); size > maxDocumentSize {
		return fmt.Errorf("schema has %d bytes when registered; the limit is %d", size, maxDocumentSize)
	}
	return nil
}

// Parse decodes a YAML or JSON schema, and validates what all kinds share. Programs call kind.ParseSchema.
func Parse(document []byte) (*Schema, error) {
	if len(document) > maxDocumentSize {
		return nil, fmt.Errorf("schema has %d bytes; the limit is %d", len(document), maxDocumentSize)
	}
	return decodeSchema(document)
}

func decodeSchema(document []byte) (*Schema, error) {
	s, err := yamlfile.Decode[*Schema](document)
	if err == nil && s == nil {
		err = errors.New("the file is empty")
	} else if err == nil {
		err = errors.Join(s.initializeTexture(), s.insertCourseColumns())
	}
	if err == nil {
		err = errors.Join(s.validateHeader(), s.initializeColumns(), s.initializeEncoding())
	}
	if err == nil {
		err = errors.Join(s.initializeConstraints(), s.validateDerivations())
	}
	if err != nil {
		return nil, fmt.Errorf("invalid schema: %w", err)
	}
	s.digest = digest.Sum(codec.Marshal(s))
	s.document, err = json.Marshal(s)
	return s, err
}

// MustParse is Parse for schemas that are program constants.
func MustParse(document string) *Schema {
	parsed, err := Parse([]byte(document))
	if err != nil {
		panic(err)
	}
	return parsed
}

func (s *Schema) validateHeader() error {
	switch {
	case !namePattern.MatchString(s.Name):
		return fmt.Errorf("name %q must match %s", s.Name, namePattern)
	case s.Kind == KindCourse:
	case s.OneRowPerPatient == (s.PatientID != ""):
		return errors.New("set either patient_id with max_rows_per_patient, or one_row_per_patient: true")
	case s.OneRowPerPatient && s.MaxRowsPerPatient != 0 && s.MaxRowsPerPatient != 1:
		return fmt.Errorf("max_rows_per_patient is %d, but one_row_per_patient is true", s.MaxRowsPerPatient)
	case !s.OneRowPerPatient && (s.MaxRowsPerPatient < 1 || s.MaxRowsPerPatient > MaxRowBound):
		return fmt.Errorf("max_rows_per_patient is %d; expected 1 to %d", s.MaxRowsPerPatient, MaxRowBound)
	}
	return nil
}

func (s *Schema) initializeColumns() error {
	if len(s.Columns) < 2 || len(s.Columns) > MaxColumnCount {
		return fmt.Errorf("columns has %d entries; expected 2 to %d", len(s.Columns), MaxColumnCount)
	}
	for index := range s.Columns {
		column := &s.Columns[index]
		switch {
		case column.Name == "" || column.Name == ProbabilitiesColumn:
			return fmt.Errorf("column %d has the empty or reserved name %q", index+1, column.Name)
		case column.Name == s.PatientID && column.Type != TypeCourseID:
			return fmt.Errorf("patient_id %q is never published; remove it from columns", s.PatientID)
		case s.FindColumn(column.Name) != index:
			return fmt.Errorf("column %q is declared twice", column.Name)
		}
		if err := column.initialize(); err != nil {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
	}
	if s.Kind == KindCourse {
		return s.initializeCourse()
	}
	return s.initializeOutcomes()
}

// FindColumn returns the index of the named column, or -1.
func (s *Schema) FindColumn(name string) int {
	return slices.IndexFunc(s.Columns, func(c Column) bool { return c.Name == name })
}

// LabelIndex returns the index of the label column: the first outcome that is a category. It is -1 if none is.
func (s *Schema) LabelIndex() int { return s.labelIndex }

// ImageIndex returns the index of the image column, or -1.
func (s *Schema) ImageIndex() int {
	return slices.IndexFunc(s.Columns, func(c Column) bool { return c.Type == TypeImage })
}

// HasImages reports whether a column has TypeImage.
func (s *Schema) HasImages() bool { return s.ImageIndex() >= 0 }

// ClassCount returns the number of label values, or 0 without a label.
func (s *Schema) ClassCount() int {
	if s.labelIndex < 0 {
		return 0
	}
	return len(s.Columns[s.labelIndex].Values)
}

// RowBound returns the number of rows that one patient may contribute at full weight.
func (s *Schema) RowBound() int {
	if s.course != nil {
		return s.course.MaxTime + 1
	}
	return max(1, s.MaxRowsPerPatient)
}

// Document returns the canonical JSON form, which Parse accepts.
func (s *Schema) Document() string { return string(s.document) }

// Digest identifies the schema, independently of how its file was formatted.
func (s *Schema) Digest() digest.Digest { return s.digest }
