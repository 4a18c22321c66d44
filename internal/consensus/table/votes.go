package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/consensus/robust"
)

const (
	// minRelativeCurvature is the curvature below which a publisher abstains, as a fraction of the
	// largest curvature that an honest publisher is sure to have.
	minRelativeCurvature = 0.1
	// maxCurvatureShare caps a cell's share of its publisher's curvature, so that a few publishers with
	// most of their rows in one cell do not make all others abstain.
	maxCurvatureShare = 0.05
	// holderMargin is the logit by which the holders of a cell must differ from all publishers to count.
	holderMargin = 0.1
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

// combineFits returns the consensus of the publishers' logits.
//
// Few publishers may hold rows in a cell, and colluders are then a large share of them. So everybody
// votes, and the holders alone prevail only as far as they differ by more than holderMargin.
func (t *term) combineFits(fits []blockFit, colluderCount int) (logits []float64) {
	allVotes, holderVotes := make([]vote, len(fits)), make([]vote, len(fits))
	for cell := range t.shares {
		for publisher, fit := range fits {
			allVotes[publisher] = vote{fit.logits[cell], 1}
			holderVotes[publisher] = vote{fit.logits[cell], t.measureSupport(fit.curvatures, cell)}
		}
		holderLogit := combineVotes(holderVotes, colluderCount)
		logits = append(logits, min(max(combineVotes(allVotes, colluderCount), holderLogit-holderMargin), holderLogit+holderMargin))
	}
	return logits
}

// measureSupport returns the curvature on which a publisher's logit in cell depends.
func (t *term) measureSupport(curvatures []float64, cell int) float64 {
	support, total := curvatures[cell], floats.Sum(curvatures)
	if ordered := curvatures[:t.orderedCount]; cell < len(ordered) {
		// A curve bridges empty bins between its rows, unless the publisher hardly measures the column.
		support = min(floats.Sum(ordered[:cell+1]), floats.Sum(ordered[cell:])) * floats.Sum(ordered) / total
	}
	return min(support, maxCurvatureShare*total)
}

// selectVotes returns votes[publisher][index] for every publisher.
func selectVotes(votes [][]vote, index int) []vote {
	selected := make([]vote, len(votes))
	for publisher := range votes {
		selected[publisher] = votes[publisher][index]
	}
	return selected
}

// combineVotes returns a value between zero and some honest publisher's vote. It reorders votes.
//
// Publishers without rows in a cell abstain, so they do not dilute what a few hospitals know.
func combineVotes(votes []vote, colluderCount int) float64 {
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(b.curvature, a.curvature) })
	values := make([]float64, 0, len(votes))
	for _, v := range votes {
		if v.curvature > max(minRelativeCurvature*votes[colluderCount].curvature, minWeight) && !math.IsNaN(v.value) {
			values = append(values, v.value)
		}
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
	return min(max(robust.ComputeTrimmedMean(values, int(trimFraction*float64(len(values)))), low), high)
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
