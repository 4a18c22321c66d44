package table

import (
	"cmp"
	"math"
	"slices"
)

const (
	// minRelativeSupport is the support below which a publisher abstains, as a fraction of the
	// largest support that an honest publisher is sure to have.
	minRelativeSupport = 0.2
	// responsePrior limits how far the shrinkage of weakly supported votes is undone.
	responsePrior = 0.3
	// outlierCutoff and deadZone are in robust standard deviations of the votes. A tenth of the
	// votes can move the median of a normal distribution by 0.14, so the dead zone keeps colluders
	// from creating an effect where honest publishers see none.
	outlierCutoff, deadZone = 2.25, 0.15
	// trimFraction is dropped from each end of the votes that are not outliers.
	trimFraction = 0.4
	// normalMADScale converts a median absolute deviation to a standard deviation.
	normalMADScale = 1.4826
)

// vote is one publisher's fit of one cell.
type vote struct {
	// deviation is the publisher's logit minus the consensus, shrunk by the term's prior.
	deviation float64
	// response is the fraction of a true deviation that survives that shrinkage.
	response float64
	// support is 0 if the publisher has no rows in the cell, and near 1 if it has many.
	support float64
}

// combineVotes returns the consensus step in one cell. It reorders votes.
//
// Publishers without rows in the cell abstain, so they do not dilute what a few hospitals know.
// Votes for no change pad the rest to 2*colluderCount+1, so colluders are never a majority.
func combineVotes(votes []vote, colluderCount int) float64 {
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(b.support, a.support) })
	deviations, responses := make([]float64, len(votes)), make([]float64, len(votes))
	voterCount := 2*colluderCount + 1
	for index, v := range votes {
		if v.support > minRelativeSupport*votes[colluderCount].support {
			deviations[index], responses[index], voterCount = v.deviation, v.response, max(voterCount, index+1)
		}
	}
	response := computeTrimmedMean(responses[:voterCount], colluderCount)
	return estimateCenter(deviations[:voterCount], colluderCount) * (1 + responsePrior) / (response + responsePrior)
}

// estimateCenter overwrites values. It drops at most colluderCount outliers first, so an extreme
// vote has no influence at all. The result lies between zero and a value in the honest range.
func estimateCenter(values []float64, colluderCount int) float64 {
	median := computeTrimmedMean(values, (len(values)-1)/2)
	lastIndex := len(values) - 1 - colluderCount
	low, high := values[colluderCount], values[lastIndex]
	distances := make([]float64, len(values))
	for index, value := range values {
		distances[index] = math.Abs(value - median)
	}
	slices.Sort(distances)
	spread := normalMADScale * distances[len(distances)/2]
	maxDistance := max(outlierCutoff*spread, distances[lastIndex])
	values = slices.DeleteFunc(values, func(value float64) bool { return math.Abs(value-median) > maxDistance })
	center := min(max(computeTrimmedMean(values, int(trimFraction*float64(len(values)))), low), high)
	return math.Copysign(max(math.Abs(center)-deadZone*spread, 0), center)
}
