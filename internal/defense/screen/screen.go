// Package screen measures how suspicious a batch is, for any kind of table.
//
// Validators compare each batch with a private Reference. The storage node that takes the upload
// runs an Inspector, which needs no private data. Package check turns both into scores.
package screen

import (
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/screen/scan"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// Reference is a differentially private summary of one site's held-out patients.
type Reference interface {
	// Measure returns the statistics of ListReferenceChecks. It is safe for concurrent use.
	Measure(b *batch.Batch) check.Statistics
	// MeasureSummary is Measure for the output of Summarize, at a tenth of the cost. It refuses a
	// summary that is malformed, or of another schema or release.
	MeasureSummary(summary []byte) (check.Statistics, error)
	// Marshal encodes the reference for LoadReference.
	Marshal() []byte
}

// Inspector examines the successive batches of one generator, in bounded memory. It is safe for
// concurrent use and retains no batch.
type Inspector interface {
	// Inspect returns the statistics of ListInspectionChecks. It never makes the window forget a
	// batch, and a repeated batch counts once.
	Inspect(b *batch.Batch) check.Statistics
	// Commit advances the window by b, for which Inspect returned statistics. The caller commits
	// each registered batch once, and no other, so that abandoned uploads cannot dilute the window.
	// thresholds are the table's inspection thresholds, or nil for the floors.
	Commit(b *batch.Batch, statistics check.Statistics, thresholds []float64)
}

// WindowReader is an Inspector whose window takes a batch only in Commit. Its caller must bound the batches that
// are between ReadWindow and Commit.
type WindowReader interface {
	// ReadWindow updates the window checks in statistics, which Inspect returned.
	ReadWindow(statistics check.Statistics)
}

// FitReference spends the accountant's whole budget on a reference for data.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) (Reference, error) {
	if data.Schema.Kind == schema.KindScan {
		return convertReference(scan.FitReference(data, accountant))
	}
	return table.FitReference(data, accountant), nil
}

// LoadReference decodes a reference that was fitted for tableSchema.
func LoadReference(tableSchema *schema.Schema, encoded []byte) (Reference, error) {
	if tableSchema.Kind == schema.KindScan {
		return convertReference(scan.LoadReference(tableSchema, encoded))
	}
	return table.LoadReference(tableSchema, encoded)
}

// convertReference keeps a nil pointer from becoming a non-nil interface.
func convertReference(reference Reference, err error) (Reference, error) {
	if err != nil {
		return nil, err
	}
	return reference, nil
}

// MaxSummarySize bounds the output of Summarize, in bytes.
const MaxSummarySize = table.MaxSummarySize

// Summarize does, once for all validators, the part of Reference.Measure that reads every row. seed
// selects its samples, so the publisher must not know it. The result does not alias b, and is nil
// if validators need the whole batch.
func Summarize(b *batch.Batch, seed [32]byte) []byte {
	if b.Schema.Kind == schema.KindScan {
		return scan.Summarize(b, seed, MaxSummarySize)
	}
	return table.Summarize(b, seed)
}

// InspectAndSummarize returns the results of inspector.Inspect and Summarize, which share work.
func InspectAndSummarize(inspector Inspector, b *batch.Batch, seed [32]byte) (check.Statistics, []byte) {
	if tableInspector, isTable := inspector.(*table.Inspector); isTable {
		return tableInspector.InspectAndSummarize(b, seed)
	}
	var statistics check.Statistics
	var summary []byte
	parallel.RunAll(func() { statistics = inspector.Inspect(b) }, func() { summary = Summarize(b, seed) })
	return statistics, summary
}

// NewInspector returns an Inspector that has seen no batch.
func NewInspector(tableSchema *schema.Schema) Inspector {
	if tableSchema.Kind == schema.KindScan {
		return scan.NewInspector()
	}
	return table.NewInspector(tableSchema)
}

// ListReferenceChecks describes the statistics of Reference.Measure.
func ListReferenceChecks(tableSchema *schema.Schema) []check.Check {
	if tableSchema.Kind == schema.KindScan {
		return scan.ListReferenceChecks(tableSchema)
	}
	return table.ListReferenceChecks()
}

// ListInspectionChecks describes the statistics of Inspector.Inspect.
func ListInspectionChecks(tableSchema *schema.Schema) []check.Check {
	if tableSchema.Kind == schema.KindScan {
		return scan.ListInspectionChecks()
	}
	return table.ListInspectionChecks()
}
