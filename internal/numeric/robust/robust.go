// Package robust holds means that a few arbitrary values cannot move outside the range of the others.
// Each function reorders its values, and takes linear time on average.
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

// ComputeMedianOfMedians gives each of groups one vote, whatever its size.
func ComputeMedianOfMedians(groups [][]float64) float64 {
	medians := make([]float64, len(groups))
	for index, values := range groups {
		medians[index] = ComputeMedian(slices.Clone(values))
	}
	return ComputeMedian(medians)
}

// ComputeWinsorizedMean replaces the trimCount largest and smallest values with the nearest
// remaining ones. Unlike the trimmed mean, it keeps the full share of anything that more than
// trimCount publishers hold alike.
func ComputeWinsorizedMean(values []float64, trimCount int) float64 {
	kept := trimValues(values, trimCount)
	return (floats.Sum(kept) + float64(trimCount)*(kept[0]+kept[len(kept)-1])) / float64(len(values))
}

// FindLimits returns the values to which ComputeWinsorizedMean limits all others.
func FindLimits(values []float64, trimCount int) (lowest, highest float64) {
	kept := trimValues(values, trimCount)
	return kept[0], kept[len(kept)-1]
}

// trimValues returns the remaining values, with the smallest first and the largest last.
func trimValues(values []float64, trimCount int) []float64 {
	SelectRank(values, trimCount)
	keptCount := len(values) - 2*trimCount
	if keptCount > 1 {
		SelectRank(values[trimCount+1:], keptCount-2)
	}
	return values[trimCount:][:keptCount]
}

// SelectRank returns the value that sorting would put at rank, and partitions values around it.
// This is Hoare's quickselect; values must not hold NaN.
func SelectRank(values []float64, rank int) float64 {
	// An adversary who orders values could otherwise cause quadratic time.
	const maxPassCount = 64
	for start, end, pass := 0, len(values)-1, 0; start < end; pass++ {
		if pass == maxPassCount {
			slices.Sort(values[start : end+1])
			break
		}
		pivot := values[rank]
		left := start
		right := end
		for left <= right {
			for values[left] < pivot {
				left++
			}
			for values[right] > pivot {
				right--
			}
			if left <= right {
				values[left], values[right] = values[right], values[left]
				left++
				right--
			}
		}
		if right < rank {
			start = left
		}
		if rank < left {
			end = right
		}
	}
	return values[rank]
}
