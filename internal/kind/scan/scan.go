// Package scan is the kind of table whose rows are labeled images.
package scan

import (
	"errors"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/defense/screen"
	scanscreen "cirrus.example/cirrus/internal/defense/screen/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	scangenerator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/internal/protocol"
)

// Kind implements kind.Kind.
type Kind struct{}

// ValidateSchema implements kind.Layout.
func (Kind) ValidateSchema(tableSchema *schema.Schema) error {
	if !tableSchema.HasImages() || len(tableSchema.Columns) != 2 || tableSchema.Label == "" {
		return errors.New("kind scan requires exactly one image column and the label")
	}
	return nil
}

// FitGenerator implements kind.Trainer.
func (Kind) FitGenerator(data *dataset.Dataset, accountant *dp.Accountant) (generator.Generator, error) {
	return scangenerator.Fit(data, accountant)
}

// ComputeMinClassSize implements kind.ClassDropper.
func (Kind) ComputeMinClassSize(tableSchema *schema.Schema, largestRowCount, rho float64) float64 {
	return scangenerator.ComputeMinClassSize(tableSchema, largestRowCount, rho)
}

// LoadGenerator implements kind.Trainer.
func (Kind) LoadGenerator(tableSchema *schema.Schema, encoded []byte) (generator.Generator, error) {
	return scangenerator.Load(tableSchema, encoded)
}

// FitReference implements kind.Trainer.
func (Kind) FitReference(data *dataset.Dataset, accountant *dp.Accountant) (screen.Reference, error) {
	return scanscreen.FitReference(data, accountant)
}

// LoadReference implements kind.Trainer.
func (Kind) LoadReference(tableSchema *schema.Schema, encoded []byte) (screen.Reference, error) {
	return scanscreen.LoadReference(tableSchema, encoded)
}

// ListReferenceChecks implements kind.Defense.
func (Kind) ListReferenceChecks(tableSchema *schema.Schema) []check.Check {
	return scanscreen.ListReferenceChecks(tableSchema)
}

// ListInspectionChecks implements kind.Defense.
func (Kind) ListInspectionChecks(*schema.Schema) []check.Check {
	return scanscreen.ListInspectionChecks()
}

// NewInspector implements kind.Defense.
func (Kind) NewInspector(*schema.Schema) screen.Inspector {
	return scanscreen.NewInspector()
}

// Summarize implements kind.Defense.
func (Kind) Summarize(b *batch.Batch, seed [32]byte) []byte {
	return scanscreen.Summarize(b, seed, screen.MaxSummarySize)
}

// GetVoteRowCount implements kind.Defense.
func (Kind) GetVoteRowCount() int {
	return scan.MaxVoterRowCount
}

// NeedsNewVote implements kind.Defense.
func (Kind) NeedsNewVote(votedRowCount, availableRowCount int) bool {
	return votedRowCount < availableRowCount
}

// GetFitClusterVersion implements kind.Defense.
func (Kind) GetFitClusterVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion6
}

// LoadModel implements kind.Defense.
func (Kind) LoadModel(tableSchema *schema.Schema, encoded []byte) (aggregate.Model, error) {
	return scan.Load(tableSchema, encoded)
}
