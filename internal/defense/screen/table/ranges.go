package table

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// codeTallies holds prefix sums: entry i is the packed tally of the codes below i.
type codeTallies [257]uint64

// tallyCodes tallies the rows of mask by their code of one feature.
func (x *rowIndex) tallyCodes(prefixes *codeTallies, mask []uint64, feature int) {
	*prefixes = codeTallies{}
	bitset.SumByCode((*[256]uint64)(prefixes[1:]), x.getSortedCodes(feature), mask[:x.allRows.end], x.weights)
	var sum uint64
	for code, packed := range prefixes {
		sum += packed
		prefixes[code] = sum
	}
}

// approximateFeature tallies all rows by code without reading them: the counts are exact, and each
// row gets the mean probability of its bin.
func (p *codeTallies) approximateFeature(
	feature *indexedFeature, setTallies []uint64, hits *codeCounts, totals *binning.Histogram,
) {
	var rowTallies [256]uint64
	for bin, packed := range setTallies[feature.start:feature.end] {
		rowTallies[bin] = 1 | packed%hitUnit>>countBits/max(packed&countMask, 1)<<countBits
	}
	for code, bin := range &feature.bins.OfCode {
		p[code+1] = p[code] + uint64(totals[code])*rowTallies[bin] + uint64(hits[code])*hitUnit
	}
}

// findRange returns the levels [start, end) with the most evidence of an odds ratio above
// oddsRatio, or an empty range if none has more than minScore. It tries one range for each of the
// increasing purities: a break-even label rate, as a fraction of the way from the mean rate to 1.
func findRange(prefixes []uint64, d direction, purities []float64, oddsRatio, minScore float64) (start, end int) {
	rate := unpackTally(prefixes[len(prefixes)-1]-prefixes[0], d).estimateRate()
	for _, purity := range purities {
		low, high := maximizeSurplus(prefixes, d, rate+(1-rate)*purity)
		if low >= high {
			break
		}
		if score := unpackTally(prefixes[high]-prefixes[low], d).scoreExcess(oddsRatio, minScore); score > minScore {
			start = low
			end = high
			minScore = score
		}
	}
	return start, end
}

// maximizeSurplus returns the levels [start, end) whose hits most exceed rate times their rows.
func maximizeSurplus(prefixes []uint64, d direction, rate float64) (start, end int) {
	const unit = 1 << 16
	hitWeight := int64(unit)
	rowWeight := -int64(rate * unit)
	if d == deficit {
		hitWeight = -hitWeight
		rowWeight = rowWeight + unit
	}
	// The low bits of a surplus hold its level, which avoids unpredictable branches.
	const levelBits, levelMask = 9, 1<<9 - 1
	hitWeight, rowWeight = hitWeight<<(2*levelBits), rowWeight<<(2*levelBits)
	var lowest, best, endBits int64 = math.MaxInt64, 0, levelMask << levelBits
	for level, packed := range prefixes {
		surplus := hitWeight*int64(countHits(packed)) + rowWeight*int64(packed&countMask)
		lowest = min(lowest, surplus-int64(level))
		best = max(best, surplus+endBits-lowest)
		endBits -= 1 << levelBits
	}
	return int(best & levelMask), levelMask - int(best>>levelBits&levelMask)
}
