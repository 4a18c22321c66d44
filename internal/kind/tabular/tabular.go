// Package tabular is the kind of table whose rows are independent numbers and categories.
package tabular

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/defense/screen/outcomes"
	tablescreen "cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	tablegenerator "cirrus.example/cirrus/internal/privacy/generator/table"
	"cirrus.example/cirrus/internal/protocol"
)

// Kind implements kind.Kind.
type Kind struct{}

// ValidateSchema implements kind.Layout.
func (Kind) ValidateSchema(tableSchema *schema.Schema) error {
	if tableSchema.HasImages() {
		return errors.New("an image column requires kind scan")
	}
	if len(tableSchema.Outcomes()) == 0 && len(tableSchema.Columns) == schema.MaxColumnCount {
		return fmt.Errorf("a table without outcomes may have at most %d columns", schema.MaxColumnCount-1)
	}
	return nil
}

// FitGenerator implements kind.Trainer.
func (Kind) FitGenerator(data *dataset.Dataset, accountant *dp.Accountant) (generator.Generator, error) {
	return tablegenerator.Fit(data, accountant), nil
}

// LoadGenerator implements kind.Trainer.
func (Kind) LoadGenerator(tableSchema *schema.Schema, encoded []byte) (generator.Generator, error) {
	return tablegenerator.Load(tableSchema, encoded)
}

// FitReference implements kind.Trainer.
func (Kind) FitReference(data *dataset.Dataset, accountant *dp.Accountant) (screen.Reference, error) {
	if data.Schema.Label == "" {
		return outcomes.FitReference(data, accountant), nil
	}
	return tablescreen.FitReference(data, accountant), nil
}

// LoadReference implements kind.Trainer.
func (Kind) LoadReference(tableSchema *schema.Schema, encoded []byte) (screen.Reference, error) {
	if tableSchema.Label == "" {
		return outcomes.LoadReference(tableSchema, encoded)
	}
	return tablescreen.LoadReference(tableSchema, encoded)
}

// ListReferenceChecks implements kind.Defense.
func (Kind) ListReferenceChecks(*schema.Schema) []check.Check {
	return tablescreen.ListReferenceChecks()
}

// ListInspectionChecks implements kind.Defense.
func (Kind) ListInspectionChecks(*schema.Schema) []check.Check {
	return tablescreen.ListInspectionChecks()
}

// NewInspector implements kind.Defense.
func (Kind) NewInspector(tableSchema *schema.Schema) screen.Inspector {
	if tableSchema.Label == "" {
		return outcomes.NewInspector(tableSchema)
	}
	return tablescreen.NewInspector(tableSchema)
}

// Summarize implements kind.Defense.
func (Kind) Summarize(b *batch.Batch, seed [32]byte) []byte {
	if b.Schema.Label == "" {
		return outcomes.Summarize(b, seed)
	}
	return tablescreen.Summarize(b, seed)
}

// ListEffects implements kind.EffectLister.
func (Kind) ListEffects(b *batch.Batch, hasVersion5Rules bool) []check.Effect {
	if b.Schema.Label == "" {
		return outcomes.ListEffects(b, hasVersion5Rules)
	}
	return tablescreen.ListEffects(b, hasVersion5Rules)
}

// GetVoteRowCount implements kind.Defense.
func (Kind) GetVoteRowCount() int {
	return table.MaxVoteRowCount
}

// NeedsNewVote implements kind.Defense.
func (Kind) NeedsNewVote(votedRowCount, availableRowCount int) bool {
	return table.NeedsNewVote(votedRowCount, availableRowCount)
}

// GetFitClusterVersion implements kind.Defense.
func (Kind) GetFitClusterVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion6
}

// LoadModel implements kind.Defense.
func (Kind) LoadModel(tableSchema *schema.Schema, encoded []byte) (aggregate.Model, error) {
	return table.Load(tableSchema, encoded)
}
