package kind

import (
	"fmt"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
)

// FitGenerator spends the remaining budget of accountant on a generator for data.
func FitGenerator(data *dataset.Dataset, accountant *dp.Accountant) (generator.Generator, error) {
	return Get(data.Schema).FitGenerator(data, accountant)
}

// LoadGenerator decodes a generator that was fitted for tableSchema.
func LoadGenerator(tableSchema *schema.Schema, encoded []byte) (generator.Generator, error) {
	return Get(tableSchema).LoadGenerator(tableSchema, encoded)
}

// FitReference spends the remaining budget of accountant on a reference for data.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) (screen.Reference, error) {
	return Get(data.Schema).FitReference(data, accountant)
}

// LoadReference decodes a reference that was fitted for tableSchema.
func LoadReference(tableSchema *schema.Schema, encoded []byte) (screen.Reference, error) {
	return Get(tableSchema).LoadReference(tableSchema, encoded)
}

// ListReferenceChecks describes the statistics of Reference.Measure.
func ListReferenceChecks(tableSchema *schema.Schema) []check.Check {
	return Get(tableSchema).ListReferenceChecks(tableSchema)
}

// ListInspectionChecks describes the statistics of Inspector.Inspect.
func ListInspectionChecks(tableSchema *schema.Schema) []check.Check {
	return Get(tableSchema).ListInspectionChecks(tableSchema)
}

// NewInspector returns an Inspector that has seen no batch.
func NewInspector(tableSchema *schema.Schema) screen.Inspector {
	return Get(tableSchema).NewInspector(tableSchema)
}

// Summarize does, once for all validators, the part of Reference.Measure that reads every row. seed
// selects its samples, so the publisher must not know it. The result does not alias b, and is nil
// if validators need the whole batch.
func Summarize(b *batch.Batch, seed [32]byte) []byte {
	return Get(b.Schema).Summarize(b, seed)
}

// InspectAndSummarize returns the results of inspector.Inspect and Summarize, which share work.
func InspectAndSummarize(inspector screen.Inspector, b *batch.Batch, seed [32]byte) (check.Statistics, []byte) {
	if combined, isCombined := inspector.(screen.SummarizingInspector); isCombined {
		return combined.InspectAndSummarize(b, seed)
	}
	var statistics check.Statistics
	var summary []byte
	parallel.RunAll(func() { statistics = inspector.Inspect(b) }, func() { summary = Summarize(b, seed) })
	return statistics, summary
}

// ListEffects returns the effects of a calibration batch, from which check.FindSharedEffects derives exemptions.
func ListEffects(b *batch.Batch, hasVersion5Rules bool) []check.Effect {
	if lister, hasEffects := Get(b.Schema).(EffectLister); hasEffects {
		return lister.ListEffects(b, hasVersion5Rules)
	}
	return nil
}

// LoadModel decodes a consensus model that was fitted for tableSchema.
func LoadModel(tableSchema *schema.Schema, encoded []byte) (aggregate.Model, error) {
	return Get(tableSchema).LoadModel(tableSchema, encoded)
}

// FitView fits the consensus model that gives each publisher one vote, however many batches it has, and
// tolerates the pool's ColluderCount dishonest ones. It returns a *aggregate.RefusalError if the rows allow no model.
func FitView(pool *aggregate.Pool) (*aggregate.Result, error) {
	if pool.ColluderCount < 0 {
		return nil, fmt.Errorf("colluder count is %d; expected 0 or more", pool.ColluderCount)
	}
	if len(pool.Publishers)-pool.ColluderCount <= pool.ColluderCount {
		return nil, fmt.Errorf("%w: table %q has %d, and tolerating %d colluders requires more than twice as many; "+
			"read the published view until more sites publish",
			aggregate.ErrTooFewPublishers, pool.Schema.Name, len(pool.Publishers), pool.ColluderCount)
	}
	result, err := Get(pool.Schema).FitView(pool)
	if err != nil {
		return nil, err
	}
	if result.Refusal != "" {
		return nil, &aggregate.RefusalError{Result: result}
	}
	if err := checkValidShare(pool.Schema, result.Model); err != nil {
		return nil, err
	}
	result.AbridgeDeviations()
	result.Model, err = aggregate.AddFitVersion(result.Model, aggregate.FitVersion)
	return result, err
}

// checkValidShare keeps a model from being registered if a read of its pinned view could fail.
func checkValidShare(tableSchema *schema.Schema, encoded []byte) error {
	if len(tableSchema.Constraints) == 0 {
		return nil
	}
	model, err := LoadModel(tableSchema, encoded)
	if err != nil {
		return err
	}
	rows, _ := model.Render(nil, [32]byte{}, batch.DefaultRowCount)
	return rows.CheckValidShare()
}
