// Package aggregate defines the consensus view of a pool: rows on which no small group
// of publishers has more influence than the honest publishers' own disagreement.
package aggregate

import (
	"errors"

	"cirrus.example/cirrus/internal/format/batch"
)

// ErrTooFewPublishers means that the colluders could be half or more of the publishers.
var ErrTooFewPublishers = errors.New("too few publishers for a consensus view")

// Model is a fitted consensus view. It is immutable and safe for concurrent use.
type Model interface {
	// Marshal encodes the model for kind.LoadModel.
	Marshal() []byte
	// Render is bit-for-bit repeatable on any CPU. It draws rowCount rows from seed, and source may
	// be nil unless NeedsSource is true. probabilities is row-major, with ClassCount entries for each
	// row, and the label column is drawn from it.
	Render(source *batch.Batch, seed [32]byte, rowCount int) (rows *batch.Batch, probabilities []float32)
}

// NeedsSource reports whether model relabels a published batch, as scan models of version 1 do.
func NeedsSource(model Model) bool {
	relabeler, isRelabeler := model.(interface{ NeedsSource() bool })
	return isRelabeler && relabeler.NeedsSource()
}
