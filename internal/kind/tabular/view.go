package tabular

import (
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// voteReadWindowSize keeps a slow peer from adding its round trips once for each of a vote's ten files.
const voteReadWindowSize = 5

// FitView implements kind.Defense.
func (Kind) FitView(pool *aggregate.Pool) (*aggregate.Result, error) {
	votes, err := aggregate.MapGenerators(pool, loadVote)
	if err != nil {
		return nil, err
	}
	for publisherIndex, publisher := range pool.Publishers {
		for index, generator := range publisher.Generators {
			votes[publisherIndex][index] = votes[publisherIndex][index].WithEpsilon(generator.Epsilon)
		}
	}
	model, deviations := table.Combine(pool.Schema, votes, pool.ColluderCount)
	result := &aggregate.Result{Model: model.Marshal(), ColumnShifts: model.GetColumnShifts()}
	for _, bound := range model.GetShiftBounds() {
		result.ShiftBounds = append(
			result.ShiftBounds,
			protocol.ShiftBound{ValueCount: bound.ValueCount, LogOdds: bound.LogOdds},
		)
	}
	for publisherIndex, publisher := range pool.Publishers {
		for generatorIndex, deviation := range deviations[publisherIndex] {
			reported := protocol.GeneratorDeviation{
				Site:        publisher.Site,
				GeneratorID: publisher.Generators[generatorIndex].ID,
				Score:       deviation.Score,
				IsOutlier:   deviation.IsOutlier,
				Weight:      deviation.Weight,
				Column:      deviation.Column,
			}
			for _, value := range deviation.Values {
				reported.Values = append(reported.Values, protocol.DeviatingValue(value))
			}
			result.Deviations = append(result.Deviations, reported)
		}
	}
	return result, nil
}

// loadVote gives the vote of a publisher that holds all of the view's schema its votes under the earlier revisions
// of other publishers.
func loadVote(pool *aggregate.Pool, publisher aggregate.Publisher, generator aggregate.Generator) (*table.Vote, error) {
	readBatches := sync.OnceValues(func() ([]*batch.Batch, error) {
		return pool.ReadBatches(publisher, generator, generator.RowCount, voteReadWindowSize)
	})
	vote, err := loadReducedVote(pool, generator, pool.Schema, readBatches)
	if err != nil {
		return nil, err
	}
	viewIndex := slices.Index(pool.Revisions, pool.Schema)
	if publisher.RevisionIndex < viewIndex {
		return vote.WithEarlierRevision(pool.GetSchema(publisher), pool.Schema), nil
	}
	for index, earlier := range pool.Revisions[:max(viewIndex, 0)] {
		if pool.HasPublisherOfRevision(index) {
			reduced, err := loadReducedVote(pool, generator, earlier, readBatches)
			if err != nil {
				return nil, err
			}
			vote = vote.WithReducedVote(earlier, reduced)
		}
	}
	return vote, nil
}

// loadReducedVote returns the vote of the batches without what heldSchema lacks.
func loadReducedVote(
	pool *aggregate.Pool, generator aggregate.Generator, heldSchema *schema.Schema,
	readBatches func() ([]*batch.Batch, error),
) (*table.Vote, error) {
	cacheKey := aggregate.Generator{FileDigests: generator.FileDigests}
	if heldSchema != pool.Schema {
		cacheKey.FileDigests = append(slices.Clone(generator.FileDigests), heldSchema.Digest())
	}
	if vote, err := table.LoadVote(pool.Schema, pool.Store.ReadCache(cacheKey)); err == nil {
		return vote, nil
	}
	batches, err := readBatches()
	if err != nil {
		return nil, err
	}
	reduced := make([]*batch.Batch, len(batches))
	for index, rows := range batches {
		reduced[index] = aggregate.ConvertRows(aggregate.ConvertRows(rows, heldSchema), pool.Schema)
	}
	encoded := table.ComputeVote(pool.Schema, reduced).Marshal()
	pool.Store.WriteCache(cacheKey, encoded)
	// Decoding makes the model the same whether or not the vote was cached.
	return table.LoadVote(pool.Schema, encoded)
}
