package table

import (
	"math"
	"slices"
)

var (
	minRelativeSupport = 0.2
	outlierCutoff      = 2.25
	trimFraction       = 0.4
	deadZone           = 0.15
)

// combineVotes returns the consensus step in one cell, from each publisher's deviation and support.
// It overwrites both lists.
func combineVotes(deviations, supports []float64, colluderCount int) float64 {
	publisherCount := len(deviations)
	minSupport := minRelativeSupport * slices.Sorted(slices.Values(supports))[publisherCount-1-colluderCount]
	voterCount := 0
	for publisher, support := range supports {
		if support > minSupport {
			deviations[voterCount], supports[voterCount] = deviations[publisher], support
			voterCount++
		}
	}
	clear(deviations[voterCount:])
	clear(supports[voterCount:])
	voterCount = max(voterCount, 2*colluderCount+1)
	deviations, supports = deviations[:voterCount], supports[:voterCount]
	support := computeTrimmedMean(supports, colluderCount)
	return estimateCenter(deviations, colluderCount) * (1 + supportPrior) / (support + supportPrior)
}

// estimateCenter sorts values.
func estimateCenter(values []float64, colluderCount int) float64 {
	slices.Sort(values)
	low, high := values[colluderCount], values[len(values)-1-colluderCount]
	median := computeTrimmedMean(values, (len(values)-1)/2)
	distances := make([]float64, len(values))
	for index, value := range values {
		distances[index] = math.Abs(value - median)
	}
	slices.Sort(distances)
	spread := 1.4826 * distances[len(distances)/2]
	maxDistance := max(outlierCutoff*spread, distances[len(values)-1-colluderCount])
	values = slices.DeleteFunc(values, func(value float64) bool { return math.Abs(value-median) > maxDistance })
	center := min(max(computeTrimmedMean(values, int(trimFraction*float64(len(values)))), low), high)
	return math.Copysign(max(math.Abs(center)-deadZone*spread, 0), center)
}
