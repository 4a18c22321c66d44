// Package robust holds means that a few arbitrary values cannot move outside the range of the others.
// Each function sorts its values.
package robust

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

// ComputeTrimmedMean drops the trimCount largest and smallest values.
func ComputeTrimmedMean(values []float64, trimCount int) float64 {
	kept := trimValues(values, trimCount)
	return floats.Sum(kept) / float64(len(kept))
}

// ComputeMedian averages the two middle values of an even count.
func ComputeMedian(values []float64) float64 { return ComputeTrimmedMean(values, (len(values)-1)/2) }

// ComputeWinsorizedMean replaces the trimCount largest and smallest values with the nearest
// remaining ones. Unlike the trimmed mean, it keeps the full share of anything that more than
// trimCount publishers hold alike.
func ComputeWinsorizedMean(values []float64, trimCount int) float64 {
	kept := trimValues(values, trimCount)
	return (floats.Sum(kept) + float64(trimCount)*(kept[0]+kept[len(kept)-1])) / float64(len(values))
}

func trimValues(values []float64, trimCount int) []float64 {
	slices.Sort(values)
	return values[trimCount : len(values)-trimCount]
}
