package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/consensus/robust"
)

const (
	// minRelativeCurvature is the curvature below which a publisher abstains, as a fraction of the
	// largest curvature that an honest publisher is sure to have.
	minRelativeCurvature = 0.1
	// outlierCutoff is in median absolute deviations: 3 standard deviations of a normal sample.
	outlierCutoff = 4.45
	// trimFraction is dropped from each end of the votes. A median would jump between two kinds of hospital.
	trimFraction = 0.28
)

// vote is one publisher's estimate of one parameter.
type vote struct {
	value float64
	// curvature is about proportional to the number of rows on which value depends.
	curvature float64
}

// selectVotes returns votes[publisher][index] for every publisher.
func selectVotes(votes [][]vote, index int) []vote {
	selected := make([]vote, len(votes))
	for publisher := range votes {
		selected[publisher] = votes[publisher][index]
	}
	return selected
}

// dropAbstentions removes the votes that are NaN or depend on almost no rows, and orders the others by falling curvature.
func dropAbstentions(votes []vote, colluderCount int) []vote {
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(b.curvature, a.curvature) })
	minCurvature := max(minRelativeCurvature*votes[colluderCount].curvature, minWeight)
	return slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return v.curvature <= minCurvature || math.IsNaN(v.value+v.curvature) })
}

// combineVotes returns a value between zero and some honest publisher's vote. It reorders votes.
func combineVotes(votes []vote, colluderCount int) float64 {
	values := make([]float64, 0, len(votes))
	for _, v := range dropAbstentions(votes, colluderCount) {
		values = append(values, v.value)
	}
	voterCount := len(values)
	if voterCount <= colluderCount {
		return 0
	}
	// These bounds matter when so many publishers abstain that colluders could be half of the rest.
	slices.Sort(values)
	low, high := min(values[colluderCount], 0), max(values[voterCount-1-colluderCount], 0)
	// Dropping an extreme vote removes all of its influence, whereas a median still counts its rank.
	values = dropOutliers(values, min(max(voterCount-2*colluderCount-1, 0), colluderCount))
	trimCount := max(int(trimFraction*float64(len(values))), colluderCount-(voterCount-len(values)))
	return min(max(robust.ComputeTrimmedMean(values, min(trimCount, (len(values)-1)/2)), low), high)
}

// dropOutliers sorts values, and removes at most maxCount of those far from their median.
func dropOutliers(values []float64, maxCount int) []float64 {
	median, distances := robust.ComputeMedian(values), make([]float64, len(values))
	for index, value := range values {
		distances[index] = math.Abs(value - median)
	}
	slices.Sort(distances)
	maxDistance := max(outlierCutoff*distances[len(distances)/2], distances[len(distances)-1-maxCount])
	return slices.DeleteFunc(values, func(value float64) bool { return math.Abs(value-median) > maxDistance })
}
