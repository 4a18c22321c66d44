package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Encoding is the form in which a table's images are uploaded and stored.
type Encoding string

// The encodings. A registered schema that names none is raw, as all were up to release 0.3.0.
const (
	EncodingRaw     Encoding = "raw"
	EncodingCompact Encoding = "compact"
)

// HasCompactImages reports whether the schema names EncodingCompact.
func (s *Schema) HasCompactImages() bool {
	return s.HasImages() && s.Columns[s.ImageIndex()].Encoding == EncodingCompact
}

// CheckRegisteredSize refuses a schema whose registered document could exceed the limit of Parse.
func (s *Schema) CheckRegisteredSize() error {
	size := len(s.document)
	if s.HasImages() && s.Columns[s.ImageIndex()].Encoding == "" {
		size += len(`,"encoding":"` + EncodingCompact + `"`)
	}
	if size > maxDocumentSize {
		return fmt.Errorf("schema has %d bytes as registered; the limit is %d", size, maxDocumentSize)
	}
	return nil
}

// ResolveEncoding returns the schema as it is registered: with defaultEncoding if it names no encoding,
// and without the name of a raw one, so that a raw table has the same digest in every release.
// The schema must pass CheckRegisteredSize.
func (s *Schema) ResolveEncoding(defaultEncoding Encoding) *Schema {
	if !s.HasImages() {
		return s
	}
	resolved := *s
	resolved.Columns = slices.Clone(s.Columns)
	image := &resolved.Columns[s.ImageIndex()]
	image.Encoding = cmp.Or(image.Encoding, defaultEncoding)
	if image.Encoding == EncodingRaw {
		image.Encoding = ""
	}
	document, _ := json.Marshal(&resolved) // Parse has encoded the same values.
	return MustParse(string(document))
}

// initializeEncoding moves an encoding that is given for the whole table to its image column.
func (s *Schema) initializeEncoding() error {
	for index := range s.Columns {
		column := &s.Columns[index]
		if column.Type == TypeImage && column.Encoding == "" {
			column.Encoding = s.TableEncoding
			s.TableEncoding = ""
		}
		switch {
		case column.Encoding != "" && column.Type != TypeImage:
			return fmt.Errorf("column %q: encoding requires type image", column.Name)
		case !slices.Contains([]Encoding{"", EncodingRaw, EncodingCompact}, column.Encoding):
			return fmt.Errorf("encoding is %q; expected compact or raw", column.Encoding)
		}
	}
	if s.TableEncoding != "" {
		return errors.New("encoding requires an image column, and can be set only once")
	}
	return nil
}
