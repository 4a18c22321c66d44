// Package screen defines how every kind of table measures how suspicious a batch is.
//
// Validators compare each batch with a private Reference. The storage node that takes the upload
// runs an Inspector, which needs no private data. Package check turns both into scores.
package screen

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

// Reference is a differentially private summary of one site's held-out patients.
type Reference interface {
	// Measure returns the statistics of kind.ListReferenceChecks. It is safe for concurrent use.
	Measure(b *batch.Batch) check.Statistics
	// MeasureSummary is Measure for the output of kind.Summarize, at a tenth of the cost. It refuses a
	// summary that is malformed, or of another schema or release.
	MeasureSummary(summary []byte) (check.Statistics, error)
	// Marshal encodes the reference for kind.LoadReference.
	Marshal() []byte
}

// ExemptingReference is a Reference that can expect the effects which the sites of a table share.
type ExemptingReference interface {
	// ApplyExemptions returns a copy under which each effect passes up to its strength.
	ApplyExemptions(effects []check.Effect) Reference
}

// ApplyExemptions returns reference under the exemptions of a protocol.Policy.
func ApplyExemptions(reference Reference, effects []check.Effect) Reference {
	if exempting, canExempt := reference.(ExemptingReference); canExempt && len(effects) > 0 {
		return exempting.ApplyExemptions(effects)
	}
	return reference
}

// Inspector examines the successive batches of one generator, in bounded memory. It is safe for
// concurrent use and retains no batch.
type Inspector interface {
	// Inspect returns the statistics of kind.ListInspectionChecks. It never makes the window forget a
	// batch, and a repeated batch counts once.
	Inspect(b *batch.Batch) check.Statistics
	// Commit advances the window by b, for which Inspect returned statistics. The caller commits
	// each registered batch once, and no other, so that abandoned uploads cannot dilute the window.
	// thresholds are the table's inspection thresholds, or nil for the floors.
	Commit(b *batch.Batch, statistics check.Statistics, thresholds []float64)
}

// SummarizingInspector is an Inspector that shares work with kind.Summarize.
type SummarizingInspector interface {
	InspectAndSummarize(b *batch.Batch, seed [32]byte) (check.Statistics, []byte)
}

// WindowReader is an Inspector whose window takes a batch only in Commit. Its caller must bound the batches that
// are between ReadWindow and Commit.
type WindowReader interface {
	// ReadWindow updates the window checks in statistics, which Inspect returned.
	ReadWindow(statistics check.Statistics)
}

// MaxSummarySize bounds the output of kind.Summarize, in bytes.
const MaxSummarySize = 1 << 20
