// Package kind is the only seam between the kinds of table and the rest of Cirrus. A new kind is a package
// that implements Kind, and an entry in the registry. Other code reads column types, never Schema.Kind.
package kind

import (
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
)

// Kind is everything that depends on a schema's kind. A result that comes with an error must not be used.
type Kind interface {
	Layout
	Defense
	Trainer
}

// Layout defines which columns a table has. Their types determine batches, Parquet files and arrays.
type Layout interface {
	// ValidateSchema refuses a schema that the other methods cannot handle.
	ValidateSchema(tableSchema *schema.Schema) error
}

// Defense is what the exchange and the readers compute from published rows.
type Defense interface {
	ListReferenceChecks(tableSchema *schema.Schema) []check.Check
	ListInspectionChecks(tableSchema *schema.Schema) []check.Check
	NewInspector(tableSchema *schema.Schema) screen.Inspector
	Summarize(b *batch.Batch, seed [32]byte) []byte
	// GetVoteRowCount returns the number of one generator's rows beyond which FitView gains nothing.
	GetVoteRowCount() int
	// NeedsNewVote reports whether a generator has published enough further rows to justify a fit.
	NeedsNewVote(votedRowCount, availableRowCount int) bool
	// GetFitClusterVersion returns the first cluster version at which every node can load the models of FitView.
	// Below it, nodes fit nothing.
	GetFitClusterVersion() protocol.ClusterVersion
	// FitView takes a pool with more than twice as many publishers as colluders.
	FitView(pool *aggregate.Pool) (*aggregate.Result, error)
	LoadModel(tableSchema *schema.Schema, encoded []byte) (aggregate.Model, error)
}

// EffectLister is a Kind whose references implement screen.ExemptingReference.
type EffectLister interface {
	// ListEffects returns the effects of values in a calibration batch, which check.ValidateEffects accepts.
	ListEffects(b *batch.Batch, hasVersion5Rules bool) []check.Effect
}

// Trainer is what a site derives from its records. Each fit spends the accountant's remaining budget.
type Trainer interface {
	FitGenerator(data *dataset.Dataset, accountant *dp.Accountant) (generator.Generator, error)
	LoadGenerator(tableSchema *schema.Schema, encoded []byte) (generator.Generator, error)
	FitReference(data *dataset.Dataset, accountant *dp.Accountant) (screen.Reference, error)
	LoadReference(tableSchema *schema.Schema, encoded []byte) (screen.Reference, error)
}
