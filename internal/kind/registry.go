package kind

import (
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind/course"
	"cirrus.example/cirrus/internal/kind/scan"
	"cirrus.example/cirrus/internal/kind/tabular"
)

var registry = map[schema.Kind]Kind{
	schema.KindTable:  tabular.Kind{},
	schema.KindCourse: course.Kind{},
	schema.KindScan:   scan.Kind{},
}

// ParseSchema decodes a YAML or JSON schema, and refuses one that is invalid for its kind or of an unknown kind.
func ParseSchema(document []byte) (*schema.Schema, error) {
	parsed, err := schema.Parse(document)
	if err != nil {
		return nil, err
	}
	if err := validateSchema(parsed); err != nil {
		return nil, err
	}
	return parsed, nil
}

// LoadSchema is ParseSchema for the file at path.
func LoadSchema(path string) (*schema.Schema, error) {
	loaded, err := schema.Load(path)
	if err != nil {
		return nil, err
	}
	if err := validateSchema(loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

func validateSchema(tableSchema *schema.Schema) error {
	registered, isKnown := registry[tableSchema.Kind]
	if !isKnown {
		return fmt.Errorf(
			"invalid schema: kind is %q; expected one of %q",
			tableSchema.Kind,
			slices.Sorted(maps.Keys(registry)),
		)
	}
	if err := registered.ValidateSchema(tableSchema); err != nil {
		return fmt.Errorf("invalid schema: %w", err)
	}
	return nil
}

// Get returns the kind of a schema that ParseSchema accepts, and panics for an unknown kind.
func Get(tableSchema *schema.Schema) Kind {
	registered, isKnown := registry[tableSchema.Kind]
	if !isKnown {
		panic(validateSchema(tableSchema))
	}
	return registered
}
