package tabular

import (
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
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

func loadVote(pool *aggregate.Pool, _ aggregate.Publisher, generator aggregate.Generator) (*table.Vote, error) {
	if vote, err := table.LoadVote(pool.Schema, pool.Store.ReadCache(generator)); err == nil {
		return vote, nil
	}
	batches, err := pool.ReadBatches(generator, generator.RowCount, voteReadWindowSize)
	if err != nil {
		return nil, err
	}
	encoded := table.ComputeVote(pool.Schema, batches).Marshal()
	pool.Store.WriteCache(generator, encoded)
	// Decoding makes the model the same whether or not the vote was cached.
	return table.LoadVote(pool.Schema, encoded)
}
