package worker

import (
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/protocol"
)

// voteReadWindowSize keeps a slow peer from adding its round trips once for each of a vote's ten files.
const voteReadWindowSize = 5

func (f *fit) fitTable() (*Result, error) {
	votes, err := mapGenerators(f.Publishers, f.loadVote)
	if err != nil {
		return nil, err
	}
	for publisherIndex, publisher := range f.Publishers {
		for index, generator := range publisher.Generators {
			votes[publisherIndex][index] = votes[publisherIndex][index].WithEpsilon(generator.Epsilon)
		}
	}
	model, deviations := table.Combine(f.schema, votes, f.ColluderCount)
	result := &Result{Model: model.Marshal()}
	for _, bound := range model.GetShiftBounds() {
		result.ShiftBounds = append(
			result.ShiftBounds,
			protocol.ShiftBound{ValueCount: bound.ValueCount, LogOdds: bound.LogOdds},
		)
	}
	for publisherIndex, publisher := range f.Publishers {
		for generatorIndex, deviation := range deviations[publisherIndex] {
			reported := protocol.GeneratorDeviation{
				Site: publisher.Site, GeneratorID: publisher.Generators[generatorIndex].ID,
				Score: deviation.Score, IsOutlier: deviation.IsOutlier, Weight: deviation.Weight,
			}
			for _, value := range deviation.Values {
				reported.Values = append(reported.Values, protocol.DeviatingValue(value))
			}
			result.Deviations = append(result.Deviations, reported)
		}
	}
	return result, nil
}

func (f *fit) loadVote(_ Publisher, generator Generator) (*table.Vote, error) {
	if vote, err := table.LoadVote(f.schema, f.cache.load(generator)); err == nil {
		return vote, nil
	}
	batches, err := f.readBatches(generator, generator.RowCount, voteReadWindowSize)
	if err != nil {
		return nil, err
	}
	encoded := table.ComputeVote(f.schema, batches).Marshal()
	f.cache.store(generator, encoded)
	// Decoding makes the model the same whether or not the vote was cached.
	return table.LoadVote(f.schema, encoded)
}
