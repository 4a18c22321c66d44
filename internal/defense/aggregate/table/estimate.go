package table

import "math"

const (
	// A coefficient is the mean of the votes within windowHalfWidth of the median, by rank. A median
	// would jump between two kinds of hospital.
	windowHalfWidth = 0.2
	// A pair weight is the value nearest zero between two windows that are off center. Most pairs have
	// no effect, and a trigger of eight values involves hundreds. The offset is the part of the
	// colluders' share of the publishers above freeColluderShare, up to maxPairOffset.
	freeColluderShare = 0.075
	maxPairOffset     = 0.125
)

// estimate is the consensus of one coefficient. Whatever replaces the votes of any colluderCount
// publishers, value stays within [low, high].
type estimate struct{ value, low, high float64 }

func (e estimate) getRadius() float64 { return max(e.high-e.value, e.value-e.low) }

func estimateCell(sorted []float64, colluderCount int) estimate {
	return averageWindow(sorted, 0.5, colluderCount)
}

func estimatePair(sorted []float64, colluderCount int) estimate {
	offset := clampValue(float64(colluderCount)/float64(len(sorted))-freeColluderShare, 0, maxPairOffset)
	lower := averageWindow(sorted, 0.5-offset, colluderCount)
	upper := averageWindow(sorted, 0.5+offset, colluderCount)
	return estimate{
		value: clampValue(0, lower.value, upper.value),
		low:   clampValue(0, lower.low, upper.low),
		high:  clampValue(0, lower.high, upper.high),
	}
}

// averageWindow narrows the window if it would reach the colluderCount highest or lowest votes.
// Replacing that many votes moves each order statistic by at most as many ranks.
func averageWindow(sorted []float64, center float64, colluderCount int) estimate {
	count := float64(len(sorted))
	shift := float64(colluderCount)
	start := max((center-windowHalfWidth)*count, shift)
	end := min((center+windowHalfWidth)*count, count-shift)
	return estimate{
		value: averageRanks(sorted, start, end),
		low:   averageRanks(sorted, start-shift, end-shift),
		high:  averageRanks(sorted, start+shift, end+shift),
	}
}

// averageRanks returns the mean over [start, end), where sorted[i] covers [i, i+1).
func averageRanks(sorted []float64, start, end float64) float64 {
	sum := 0.0
	for rank := int(start); rank < min(int(math.Ceil(end)), len(sorted)); rank++ {
		sum += sorted[rank] * (min(float64(rank+1), end) - max(float64(rank), start))
	}
	return sum / (end - start)
}

// findMedianRange returns the range of the medians of sorted without any colluderCount of its values, which must be fewer.
func findMedianRange(sorted []float64, colluderCount int) (low, high float64) {
	findMedian := func(sorted []float64) float64 { return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2 }
	return findMedian(sorted[:len(sorted)-colluderCount]), findMedian(sorted[colluderCount:])
}

func estimateSpread(sorted []float64) float64 {
	const normalQuartileRange = 1.349
	return (sorted[len(sorted)-1-len(sorted)/4] - sorted[len(sorted)/4]) / normalQuartileRange
}

func clampValue(value, low, high float64) float64 { return min(max(value, low), high) }
