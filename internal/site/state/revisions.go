package state

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

const approvalSuffix, openSuffix = ".approval", ".open"

var approvalFormat = codec.Format{Name: "site revision approval", Version: 1}

// approval binds the content, so that it does not cover another schema that is cached under the same number.
type approval struct {
	Revision     protocol.SchemaRevision
	SchemaDigest digest.Digest
}

func (s *Site) getRevisionPath(table string, revision protocol.SchemaRevision) string {
	return s.getPath(schemaDirectory, fmt.Sprintf("%s@%d.revision", table, revision))
}

// LoadRevision is LoadSchema for any cached revision, approved or not.
func (s *Site) LoadRevision(table string, revision protocol.SchemaRevision) (*schema.Schema, error) {
	if first, err := s.LoadSchema(table); err != nil || revision == protocol.FirstRevision {
		return first, err
	}
	var document string
	err := readRecord(s.getRevisionPath(table, revision), schemaFormat, &document)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; 'cirrus site run' fetches new revisions, and 'cirrus site status' lists them",
			revision.DescribeTable(table), fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	return kind.ParseSchema([]byte(document))
}

// CacheRevision stores a schema that the exchange lists, but never replaces one, and refuses a later revision that
// does more than add. The patient_id and the row bound define the privacy unit, which the exchange must not change.
func (s *Site) CacheRevision(listed *schema.Schema, revision protocol.SchemaRevision) error {
	cached, err := s.LoadRevision(listed.Name, revision)
	switch {
	case err == nil && cached.Digest() != listed.Digest():
		return fmt.Errorf("the exchange lists another schema for %s than this site holds",
			revision.DescribeTable(listed.Name))
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case revision == protocol.FirstRevision:
		return s.SaveSchema(listed)
	}
	previous, err := s.LoadRevision(listed.Name, protocol.NewSchemaRevision(revision.GetNumber()-1))
	if err == nil {
		_, err = previous.ListAdditions(listed)
	}
	if err != nil {
		return fmt.Errorf("this site refuses %s: %w", revision.DescribeTable(listed.Name), err)
	}
	return writeRecord(s.getRevisionPath(listed.Name, revision), schemaFormat, listed.Document())
}

// SaveRevisionOpen caches whether a later revision takes releases, so that training needs no network.
func (s *Site) SaveRevisionOpen(table string, revision protocol.SchemaRevision, isOpen bool) error {
	return setMarker(s.getRevisionPath(table, revision)+openSuffix, isOpen)
}

// IsRevisionOpen returns the last value of SaveRevisionOpen.
func (s *Site) IsRevisionOpen(table string, revision protocol.SchemaRevision) bool {
	return hasMarker(s.getRevisionPath(table, revision) + openSuffix)
}

// LoadRevisions returns the cached schemas of table, from the first revision. It is empty for an unknown table.
func (s *Site) LoadRevisions(table string) (schemas []*schema.Schema, _ error) {
	for {
		next, err := s.LoadRevision(table, protocol.NewSchemaRevision(len(schemas)+1))
		if errors.Is(err, fs.ErrNotExist) {
			return schemas, nil
		} else if err != nil {
			return schemas, err
		}
		schemas = append(schemas, next)
	}
}

// findRevision returns the first revision for a schema that is not a cached later one.
func (s *Site) findRevision(tableSchema *schema.Schema) (protocol.SchemaRevision, error) {
	schemas, err := s.LoadRevisions(tableSchema.Name)
	for index, cached := range schemas {
		if cached.Digest() == tableSchema.Digest() {
			return protocol.NewSchemaRevision(index + 1), nil
		}
	}
	return protocol.FirstRevision, err
}

// ApproveRevision makes a cached schema the one that LoadApprovedSchema returns.
func (s *Site) ApproveRevision(tableSchema *schema.Schema) error {
	revision, err := s.findRevision(tableSchema)
	if err != nil {
		return err
	}
	path := s.getPath(schemaDirectory, tableSchema.Name+approvalSuffix)
	return writeRecord(path, approvalFormat, approval{revision, tableSchema.Digest()})
}

// LoadApprovedSchema returns the schema on which the site trains: the first revision, until it approves another.
func (s *Site) LoadApprovedSchema(table string) (*schema.Schema, error) {
	first, err := s.LoadSchema(table)
	if err != nil {
		return nil, err
	}
	var approved approval
	err = readRecord(s.getPath(schemaDirectory, table+approvalSuffix), approvalFormat, &approved)
	if errors.Is(err, fs.ErrNotExist) {
		return first, nil
	} else if err != nil {
		return nil, err
	}
	cached, err := s.LoadRevision(table, approved.Revision)
	if err == nil && cached.Digest() != approved.SchemaDigest {
		return nil, fmt.Errorf("%s is not the schema that this site approved; review it with 'cirrus site check "+
			"--accept-revision %d'", approved.Revision.DescribeTable(table), approved.Revision.GetNumber())
	}
	return cached, err
}

// DescribeLaterRevisions returns a sentence on what each cached revision after tableSchema adds.
func (s *Site) DescribeLaterRevisions(tableSchema *schema.Schema) (descriptions []string, _ error) {
	schemas, err := s.LoadRevisions(tableSchema.Name)
	isLater := false
	for index := 1; index < len(schemas) && err == nil; index++ {
		if isLater = isLater || schemas[index-1].Digest() == tableSchema.Digest(); isLater {
			var additions []string
			additions, err = schemas[index-1].ListAdditions(schemas[index])
			descriptions = append(
				descriptions,
				fmt.Sprintf("revision %d adds %s", index+1, strings.Join(additions, ", ")),
			)
		}
	}
	return descriptions, err
}
