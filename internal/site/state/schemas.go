package state

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

const schemaSuffix = ".schema"

var schemaFormat = codec.Format{Name: "site schema", Version: 1}

// SaveSchema caches the schema of a table, so that training needs no network.
func (s *Site) SaveSchema(tableSchema *schema.Schema) error {
	if cached, err := s.LoadSchema(tableSchema.Name); err == nil && cached.Digest() == tableSchema.Digest() {
		return nil
	}
	return writeRecord(s.getPath(schemaDirectory, tableSchema.Name+schemaSuffix), schemaFormat, tableSchema.Document())
}

// LoadSchema returns the cached first revision of table. The error matches fs.ErrNotExist if there is none.
func (s *Site) LoadSchema(table string) (*schema.Schema, error) {
	var document string
	err := fs.ErrNotExist
	if table == filepath.Base(table) {
		err = readRecord(s.getPath(schemaDirectory, table+schemaSuffix), schemaFormat, &document)
	}
	if errors.Is(err, fs.ErrNotExist) {
		tables, _ := s.ListTables() // The list only improves the message.
		return nil, fmt.Errorf(
			"schema of table %q: %w; this site has tables %q, and 'cirrus site run' fetches new ones",
			table,
			fs.ErrNotExist,
			tables,
		)
	}
	if err != nil {
		return nil, err
	}
	return kind.ParseSchema([]byte(document))
}

// ListTables returns the names of the tables whose schemas are cached.
func (s *Site) ListTables() ([]string, error) { return s.listNames(schemaDirectory, schemaSuffix) }

// listNames returns the file names in a subdirectory that end with suffix, without it.
func (s *Site) listNames(subdirectory, suffix string) ([]string, error) {
	entries, err := os.ReadDir(s.getPath(subdirectory))
	var names []string
	for _, entry := range entries {
		if name, hasSuffix := strings.CutSuffix(entry.Name(), suffix); hasSuffix {
			names = append(names, name)
		}
	}
	return names, err
}
