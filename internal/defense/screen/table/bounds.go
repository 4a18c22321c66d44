package table

import (
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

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

// raiseOddsRatio returns the larger of ratio and a lower confidence bound on the odds of a hit
// over expectedOdds. The bound is the lowest ratio that the counts do not contradict by more than
// evidence nats, so the true ratio is lower with probability at most exp(-evidence).
func raiseOddsRatio(ratio, hitCount, rowCount, expectedOdds, evidence float64) float64 {
	// If half of the rows are expected to be hits, a tally's odds ratio is the odds itself.
	odds := max(ratio*expectedOdds, 1e-12)
	counts := tally{rowCount, hitCount, rowCount / 2}
	if counts.scoreExcess(odds, evidence) <= evidence {
		return ratio
	}
	low := odds / (1 + odds)
	high := hitCount / rowCount
	for range 16 {
		if middle := (low + high) / 2; computeDivergence(hitCount, rowCount, middle) > evidence {
			low = middle
		} else {
			high = middle
		}
	}
	return min(low/(1-low)/expectedOdds, check.MaxStatistic)
}

// estimateClusterRatio returns the odds of a hit over expectedOdds, discounted unless a few dozen
// hits beyond expectation far outnumber the misses. A confidence bound would halve the ratio of such
// a cluster, yet sampling noise does not produce one. Larger subgroups are left to the bound.
func estimateClusterRatio(hitCount, rowCount, expectedOdds, missPrior, batchRowCount float64) float64 {
	// No discount applies between the two shares of the batch, at fullExcessOdds excess hits for each miss.
	const lowShare, highShare, fullExcessOdds = 0.00225, 0.004, 2.2
	// Beyond maxHitShare, a few misses more or less would multiply the ratio of an honest subgroup.
	const maxHitShare = 0.007
	excessCount := max(hitCount-rowCount*expectedOdds/(1+expectedOdds), 0)
	missCount := rowCount - hitCount + missPrior
	// A small batch needs as many rows as a default one to rule out noise.
	batchRowCount = max(batchRowCount, batch.DefaultRowCount)
	share := excessCount / batchRowCount
	largeFactor := maxHitShare / max(hitCount/batchRowCount, maxHitShare)
	sizeFactor := min(share*share/(lowShare*lowShare), highShare/max(share, highShare)) * largeFactor * largeFactor
	purityFactor := min(excessCount/missCount/fullExcessOdds, 1)
	return min(hitCount/missCount/expectedOdds*sizeFactor*purityFactor, check.MaxStatistic)
}
