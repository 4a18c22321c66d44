// Package course is the consensus view of courses, in which each publisher has one vote. See docs/design/courses.md.
package course

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// trimmedShare of the votes on a weight are dropped at either end, and at least those of the colluders.
	trimmedShare = 0.3
	// A deviation is the mean of a generator's deviatingWeightCount most unusual weights.
	deviatingWeightCount = 3
	outlierScore         = 2.5
)

// Deviation describes how far a generator's ties between the event and other cells are from the view's.
type Deviation struct {
	// Score is 1 for the typical generator.
	Score     float64
	IsOutlier bool
	// Weight is the generator's part of its publisher's vote.
	Weight float64
}

// Combine returns the view of votes[publisher][generator], and how far each generator is from it.
// It requires more than 2*colluderCount publishers, each with at least one vote.
func Combine(d *course.Design, votes [][]*Vote, colluderCount int) (*Model, [][]Deviation) {
	mixed := make([]stepVote, len(votes))
	for publisher, generators := range votes {
		mixed[publisher] = mixGenerators(d, generators)
	}
	// Colluders could be nearly half of a stratum, so all publishers vote on the weights that a backdoor needs.
	common := combineWeights(mixed, colluderCount)
	strata := findStrata(mixed, colluderCount)
	model := &Model{design: d, strata: make([]stratum, len(strata))}
	parallel.RunTasks(len(strata), func(index int) {
		var members []stepVote
		var shares []*course.Shares
		var staticVotes [][]*table.Vote
		for _, publisher := range strata[index] {
			members, shares = append(members, mixed[publisher]), append(shares, mixed[publisher].Shares)
			var generators []*table.Vote
			for _, vote := range votes[publisher] {
				generators = append(generators, vote.static)
			}
			staticVotes = append(staticVotes, generators)
		}
		s := &model.strata[index]
		s.memberCount = len(members)
		s.static, _ = table.Combine(d.StaticSchema, staticVotes, colluderCount)
		steps := d.NewModel(combineShares(d, shares, colluderCount))
		weights := steps.Layout.NewWeights()
		copy(weights.Data, combineWeights(members, colluderCount))
		for position, weight := range common {
			if d.IsEventWeight(position/weights.ColumnCount, position%weights.ColumnCount) {
				weights.Data[position] = weight
			}
		}
		s.steps = steps.Calibrate(weights, s.drawStatic)
	})
	return model, measureDeviations(d, votes, mixed, common)
}

func combineShares(d *course.Design, shares []*course.Shares, colluderCount int) *course.Shares {
	combined := reduceShares(d, shares,
		func(values []float64) float64 { return robust.ComputeWinsorizedMean(values, colluderCount) })
	// Noise can only add steps after a final event, so no mean would remove them.
	finalCount := 0
	for _, s := range shares {
		if s.IsEventFinal() {
			finalCount++
		}
	}
	if 2*finalCount > len(shares) {
		combined.ContinuedShare = 0
	}
	return combined
}

func listVotes(values []float64, votes []stepVote, position int) []float64 {
	values = values[:0]
	for _, vote := range votes {
		values = append(values, float64(vote.Weights[position]))
	}
	return values
}

func combineWeights(votes []stepVote, colluderCount int) []float32 {
	trimCount := max(colluderCount, int(trimmedShare*float64(len(votes))))
	combined := make([]float32, len(votes[0].Weights))
	var values []float64
	for position := range combined {
		values = listVotes(values, votes, position)
		combined[position] = float32(robust.ComputeTrimmedMean(values, trimCount))
	}
	return combined
}

// measureDeviations scales each weight of the event's node by the spread of its votes, plus the typical spread.
func measureDeviations(d *course.Design, votes [][]*Vote, mixed []stepVote, common []float32) [][]Deviation {
	nodeCount := len(common) / d.CountFeatures()
	var positions []int
	var spreads, values []float64
	for position := nodeCount + course.EventColumn; position < len(common); position += nodeCount {
		values = listVotes(values, mixed, position)
		for index, value := range values {
			values[index] = math.Abs(value - float64(common[position]))
		}
		if spread := robust.ComputeMedian(values); spread > 0 {
			positions, spreads = append(positions, position), append(spreads, spread)
		}
	}
	floats.AddConst(stat.Mean(spreads, nil), spreads)
	deviations, scores := make([][]Deviation, len(votes)), make([][]float64, len(votes))
	for publisher, generators := range votes {
		for index, part := range weighGenerators(generators) {
			values = append(values[:0], make([]float64, deviatingWeightCount)...)
			for element, position := range positions {
				distance := math.Abs(float64(generators[index].Weights[position] - common[position]))
				values = append(values, distance/spreads[element])
			}
			slices.Sort(values)
			score := stat.Mean(values[len(values)-deviatingWeightCount:], nil)
			deviations[publisher] = append(deviations[publisher], Deviation{Score: score, Weight: part})
			scores[publisher] = append(scores[publisher], score)
		}
	}
	typicalScore := max(robust.ComputeMedianOfMedians(scores), 1e-9)
	for _, generators := range deviations {
		for index := range generators {
			generators[index].Score /= typicalScore
			generators[index].IsOutlier = generators[index].Score > outlierScore
		}
	}
	return deviations
}
