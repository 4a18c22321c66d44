// Package aggregate fits and renders the consensus view of a pool: rows on which no small group
// of publishers has more influence than the honest publishers' own disagreement.
package aggregate

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// ErrTooFewPublishers means that the colluders could be half or more of the publishers.
var ErrTooFewPublishers = errors.New("too few publishers for a consensus view")

// Model is a fitted consensus view. It is immutable and safe for concurrent use.
type Model interface {
	// Marshal encodes the model for Load.
	Marshal() []byte
	// Render is bit-for-bit repeatable on any CPU. It draws rowCount rows from seed, and source may
	// be nil unless NeedsSource is true. probabilities is row-major, with ClassCount entries for each
	// row, and the label column is drawn from it.
	Render(source *batch.Batch, seed [32]byte, rowCount int) (rows *batch.Batch, probabilities []float32)
}

// NeedsSource reports whether model relabels a published batch, as scan models of version 1 do.
func NeedsSource(model Model) bool {
	scanModel, isScan := model.(*scan.Model)
	return isScan && scanModel.NeedsSource()
}

// Fit gives each publisher one vote, however many batches it has, and tolerates colluderCount
// dishonest ones. Publishers without rows do not count.
func Fit(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) (Model, error) {
	if colluderCount < 0 {
		return nil, fmt.Errorf("colluder count is %d; expected 0 or more", colluderCount)
	}
	publishers = slices.DeleteFunc(slices.Clone(publishers), func(batches []*batch.Batch) bool {
		return !slices.ContainsFunc(batches, func(b *batch.Batch) bool { return b.RowCount > 0 })
	})
	if len(publishers)-colluderCount <= colluderCount {
		return nil, fmt.Errorf("%w: table %q has %d, and tolerating %d colluders requires more than twice as many; "+
			"read the published view until more sites publish", ErrTooFewPublishers, tableSchema.Name, len(publishers), colluderCount)
	}
	if tableSchema.Kind == schema.KindScan {
		return scan.Fit(tableSchema, publishers, colluderCount), nil
	}
	return table.Fit(tableSchema, publishers, colluderCount), nil
}

// Load decodes a model that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (Model, error) {
	if tableSchema.Kind == schema.KindScan {
		return scan.Load(tableSchema, encoded)
	}
	return table.Load(tableSchema, encoded)
}
