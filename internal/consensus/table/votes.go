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
	// outlierCutoff is in median absolute deviations: 2.25 standard deviations of a normal sample.
	outlierCutoff = 3.34
	// trimFraction is dropped from each end of the votes, for a median that varies smoothly.
	trimFraction = 0.4
	// sparseCellMargin is the further share of the votes that is distrusted in a cell with no
	// support. Rare values matter little to accuracy, and much to an attacker.
	sparseCellMargin = 0.2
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
func combineVotes(votes []vote, colluderCount int) float64 {
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(b.support, a.support) })
	deviations, responses := make([]float64, 0, len(votes)), make([]float64, 0, len(votes))
	for _, v := range votes {
		if v.support > minRelativeSupport*votes[colluderCount].support && !math.IsNaN(v.deviation+v.response) {
			deviations, responses = append(deviations, v.deviation), append(responses, v.response)
		}
	}
	voterCount := len(deviations)
	if voterCount <= colluderCount {
		return 0
	}
	// Dropping an extreme vote removes all of its influence, whereas a median still counts its rank.
	deviations = dropOutliers(deviations, min(max(voterCount-2*colluderCount-1, 0), colluderCount))
	margin := sparseCellMargin * (1 - votes[(voterCount-1)/2].support) * float64(len(deviations)-colluderCount)
	step := findSmallestCenter(deviations, colluderCount+int(margin))
	return step * (1 + responsePrior) / (computeMedian(responses) + responsePrior)
}

// dropOutliers sorts values, and removes at most maxCount of those far from their median.
func dropOutliers(values []float64, maxCount int) []float64 {
	median, distances := computeMedian(values), make([]float64, len(values))
	for index, value := range values {
		distances[index] = math.Abs(value - median)
	}
	slices.Sort(distances)
	maxDistance := max(outlierCutoff*distances[len(distances)/2], distances[len(distances)-1-maxCount])
	return slices.DeleteFunc(values, func(value float64) bool { return math.Abs(value-median) > maxDistance })
}

// findSmallestCenter returns the center nearest to zero that sorted could have without any
// distrustedCount of its values. Those values can thus shorten a step, but never lengthen it.
func findSmallestCenter(sorted []float64, distrustedCount int) float64 {
	keptCount := len(sorted) - distrustedCount
	trimCount := int(trimFraction * float64(keptCount))
	lowest, highest := computeTrimmedMean(sorted[:keptCount], trimCount), computeTrimmedMean(sorted[distrustedCount:], trimCount)
	return min(max(lowest, 0), highest)
}
