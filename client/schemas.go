package client

import (
	"context"
	"fmt"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

type schemaKey struct {
	table    string
	revision protocol.SchemaRevision
}

// GetSchema returns the schema with which table was added. Rows have the schema of their View.
func (c *Client) GetSchema(ctx context.Context, table string) (*Schema, error) {
	return c.GetRevisionSchema(ctx, table, 1)
}

// GetRevisionSchema returns one revision of a table's schema, which never changes. Revisions count from 1.
func (c *Client) GetRevisionSchema(ctx context.Context, table string, number int) (*Schema, error) {
	key := schemaKey{table, protocol.NewSchemaRevision(number)}
	if cached, isCached := c.schemas.Load(key); isCached {
		return cached.(*Schema), nil
	}
	found, err := c.getDirectory().FindRevision(table, key.revision)
	// Only the last refresh needs a leader.
	for attempt := 0; err != nil && attempt < 2; attempt++ {
		if err := c.refreshDirectory(ctx, protocol.ReaderDirectoryRequest{IsCurrent: attempt == 1}); err != nil {
			return nil, fmt.Errorf("get the schema of table %q: %w", table, err)
		}
		found, err = c.getDirectory().FindRevision(table, key.revision)
	}
	if err != nil {
		return nil, err
	}
	parsed, err := kind.ParseSchema([]byte(found.Schema))
	if err != nil {
		// The exchange accepted the schema, so only a difference between the releases can make it invalid.
		return nil, fmt.Errorf("revision %d of table %q: %w: %w", number, table, ErrUnsupportedSchema, err)
	}
	c.schemas.Store(key, parsed)
	return parsed, nil
}

// GetSchema returns the schema of a view of table. Without a consensus model, that is the published view's.
func (v *Version) GetSchema(ctx context.Context, table string, viewKind ViewKind) (*Schema, error) {
	first, err := v.client.GetSchema(ctx, table)
	if err != nil {
		return nil, err
	}
	description, err := callStorage(ctx, v.client, protocol.DescribeBatches, protocol.DescriptionRequest{
		BatchSelection: protocol.BatchSelection{Version: v.Number, Table: table}, AcceptsRevisions: true,
	})
	revision := description.Revision
	if err != nil || revision == protocol.FirstRevision {
		return first, err
	}
	if viewKind == ViewConsensus && v.findRefusal(&description) == "" {
		model, err := v.getModel(ctx, &description)
		if err != nil {
			return nil, err
		}
		revision = model.Revision
	}
	return v.client.GetRevisionSchema(ctx, table, revision.GetNumber())
}

// loadSchema follows the description and the model.
func (v *View) loadSchema(ctx context.Context) (err error) {
	v.Revision = v.description.Revision.GetNumber()
	if v.Model != nil {
		v.Revision = v.Model.Revision.GetNumber()
	}
	v.Schema, err = v.Version.client.GetRevisionSchema(ctx, v.Table, v.Revision)
	return err
}

// IsConverted reports whether source is a published batch of an earlier revision than the view. Its file is then not
// the stored one: it has the view's columns, of which those that source lacks are missing in every row.
func (v *View) IsConverted(source Batch) bool {
	return v.Kind == ViewPublished && source.Revision.GetNumber() != v.Revision
}

// readStoredRows returns the rows that the site of source published, under the view's schema.
func (v *View) readStoredRows(ctx context.Context, source *Entry) (*batch.Batch, error) {
	// A lower revision of the view would drop columns, and the log proves only that of source.
	if v.Kind == ViewPublished && source.Revision.GetNumber() > v.Revision {
		return nil, newVerificationError(
			fmt.Errorf("entry %d has revision %d, but a storage node described its version "+
				"with revision %d", source.Index, source.Revision, v.Revision),
		)
	}
	storedSchema, err := v.Version.client.GetRevisionSchema(ctx, v.Table, source.Revision.GetNumber())
	if err != nil {
		return nil, err
	}
	file, err := v.Version.client.ReadFile(ctx, source, nil)
	if err != nil {
		return nil, err
	}
	stored, err := batchfile.Decode(storedSchema, file)
	if err != nil {
		return nil, err
	}
	rows := stored.ConvertRevision(v.Schema)
	if rows != stored {
		bufferpool.Put(stored.Bytes())
	}
	return rows, nil
}
