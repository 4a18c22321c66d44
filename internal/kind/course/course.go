// Package course is the kind of table whose rows are the steps of patients' courses over time.
package course

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/defense/aggregate"
	courseview "cirrus.example/cirrus/internal/defense/aggregate/course"
	"cirrus.example/cirrus/internal/defense/screen"
	coursescreen "cirrus.example/cirrus/internal/defense/screen/course"
	tablescreen "cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	coursegenerator "cirrus.example/cirrus/internal/privacy/generator/course"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// These keep a vote within the memory that a storage node allows each processor.
	maxChannelCount, maxFeatureCount = 64, 1280
	// revoteGrowthFactor limits a generator that publishes default batches to three votes.
	revoteGrowthFactor = 5
	voteReadWindowSize = 5
)

// Kind implements kind.Kind.
type Kind struct{}

// ValidateSchema implements kind.Layout.
func (Kind) ValidateSchema(tableSchema *schema.Schema) error {
	roles := tableSchema.Course()
	if tableSchema.HasImages() {
		return errors.New("an image column requires kind scan")
	} else if len(roles.StaticIndexes)+len(roles.MeasurementIndexes) == 0 {
		return errors.New("kind course requires a column besides the event")
	}
	if d := course.NewDesign(tableSchema); d.CountChannels() > maxChannelCount {
		return fmt.Errorf(
			"the columns that are not static have %d series, one for each number and for each value of a "+
				"category; the limit is %d",
			d.CountChannels(),
			maxChannelCount,
		)
	} else if d.CountBaseFeatures() > maxFeatureCount {
		return fmt.Errorf("a step has %d features; the limit is %d, so remove static columns or values",
			d.CountBaseFeatures(), maxFeatureCount)
	}
	return nil
}

// FitGenerator implements kind.Trainer.
func (Kind) FitGenerator(data *dataset.Dataset, accountant *dp.Accountant) (generator.Generator, error) {
	return coursegenerator.Fit(data, accountant), nil
}

// LoadGenerator implements kind.Trainer.
func (Kind) LoadGenerator(tableSchema *schema.Schema, encoded []byte) (generator.Generator, error) {
	return coursegenerator.Load(tableSchema, encoded)
}

// FitReference implements kind.Trainer.
func (Kind) FitReference(data *dataset.Dataset, accountant *dp.Accountant) (screen.Reference, error) {
	return coursescreen.FitReference(data, accountant), nil
}

// LoadReference implements kind.Trainer.
func (Kind) LoadReference(tableSchema *schema.Schema, encoded []byte) (screen.Reference, error) {
	return coursescreen.LoadReference(tableSchema, encoded)
}

// ListReferenceChecks implements kind.Defense.
func (Kind) ListReferenceChecks(tableSchema *schema.Schema) []check.Check {
	return coursescreen.ListReferenceChecks(tableSchema)
}

// ListInspectionChecks implements kind.Defense.
func (Kind) ListInspectionChecks(*schema.Schema) []check.Check {
	return tablescreen.ListInspectionChecks()
}

// NewInspector implements kind.Defense.
func (Kind) NewInspector(tableSchema *schema.Schema) screen.Inspector {
	return coursescreen.NewInspector(tableSchema)
}

// Summarize implements kind.Defense.
func (Kind) Summarize(b *batch.Batch, seed [32]byte) []byte { return coursescreen.Summarize(b, seed) }

// GetVoteRowCount implements kind.Defense.
func (Kind) GetVoteRowCount() int { return courseview.MaxVoteRowCount }

// NeedsNewVote implements kind.Defense.
func (Kind) NeedsNewVote(votedRowCount, availableRowCount int) bool {
	return votedRowCount < courseview.MaxVoteRowCount &&
		availableRowCount >= min(max(revoteGrowthFactor*votedRowCount, 1), courseview.MaxVoteRowCount)
}

// GetFitClusterVersion implements kind.Defense.
func (Kind) GetFitClusterVersion() protocol.ClusterVersion { return protocol.ClusterVersion6 }

// LoadModel implements kind.Defense.
func (Kind) LoadModel(tableSchema *schema.Schema, encoded []byte) (aggregate.Model, error) {
	return courseview.Load(tableSchema, encoded)
}

// FitView implements kind.Defense.
func (Kind) FitView(pool *aggregate.Pool) (*aggregate.Result, error) {
	votes, err := aggregate.MapGenerators(pool, loadVote)
	if err != nil {
		return nil, err
	}
	model, deviations := courseview.Combine(course.NewDesign(pool.Schema), votes, pool.ColluderCount)
	result := &aggregate.Result{Model: model.Marshal()}
	for publisherIndex, publisher := range pool.Publishers {
		for index, deviation := range deviations[publisherIndex] {
			result.Deviations = append(result.Deviations, protocol.GeneratorDeviation{
				Site: publisher.Site, GeneratorID: publisher.Generators[index].ID,
				Score: deviation.Score, IsOutlier: deviation.IsOutlier, Weight: deviation.Weight,
			})
		}
	}
	return result, nil
}

func loadVote(pool *aggregate.Pool, publisher aggregate.Publisher, g aggregate.Generator) (*courseview.Vote, error) {
	design, cacheKey := course.NewDesign(pool.Schema), aggregate.Generator{FileDigests: g.FileDigests}
	if vote, err := courseview.LoadVote(design, pool.Store.ReadCache(cacheKey), g.Epsilon); err == nil {
		return vote, nil
	}
	batches, err := pool.ReadBatches(publisher, g, courseview.MaxVoteRowCount, voteReadWindowSize)
	if err != nil {
		return nil, err
	}
	encoded := courseview.ComputeVote(design, batches)
	pool.Store.WriteCache(cacheKey, encoded)
	return courseview.LoadVote(design, encoded, g.Epsilon)
}
