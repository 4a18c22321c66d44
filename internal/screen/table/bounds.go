package table

import "math"

// computeDivergence returns the log-likelihood ratio, in nats, of hitCount hits in rowCount rows
// at their own rate against rate, which must be in (0, 1).
func computeDivergence(hitCount, rowCount, rate float64) float64 {
	divergence := 0.0
	if hitCount > 0 {
		divergence += hitCount * math.Log(hitCount/(rowCount*rate))
	}
	if missCount := rowCount - hitCount; missCount > 0 {
		divergence += missCount * math.Log(missCount/(rowCount*(1-rate)))
	}
	return divergence
}

// computeLowerOdds returns the lowest odds of a hit that the counts do not contradict by more
// than evidence nats. The true odds are lower with probability at most exp(-evidence).
func computeLowerOdds(hitCount, rowCount, evidence float64) float64 {
	if hitCount <= 0 {
		return 0
	}
	low, high := 0.0, hitCount/rowCount
	for range 16 {
		if middle := (low + high) / 2; computeDivergence(hitCount, rowCount, middle) > evidence {
			low = middle
		} else {
			high = middle
		}
	}
	return low / (1 - low)
}
