package table

import (
	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// codeTallies holds prefix sums: entry i is the packed tally of the codes below i.
type codeTallies [257]uint64

// tallyCodes tallies the rows of mask by their code of one feature. Only the differences within
// prefixes[start:end+1] are valid.
func (x *rowIndex) tallyCodes(prefixes *codeTallies, mask []uint64, feature, start, end int) {
	clear(prefixes[start : end+1])
	x.listedRows = bitset.ListRows(x.listedRows, mask[:x.allRows.end])
	bitset.SumByCode((*[256]uint64)(prefixes[1:]), x.getSortedCodes(feature), x.listedRows, x.weights)
	var sum uint64
	for index, packed := range prefixes[start : end+1] {
		sum += packed
		prefixes[start+index] = sum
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
	var sum uint64
	for code, bin := range &feature.bins.OfCode {
		sum += uint64(int64(totals[code]))*rowTallies[bin] + uint64(hits[code])*hitUnit
		p[code+1] = sum
	}
}

// findRange returns the levels [start, end) with the most evidence of an odds ratio above
// oddsRatio, or an empty range if none has more than minScore. It tries one range for each of the
// increasing purities: a break-even label rate, as a fraction of the way from the mean rate to 1.
func findRange(prefixes []uint64, d direction, purities []float64, oddsRatio, minScore float64) (start, end int) {
	ranges := maximizeSurpluses(prefixes, d, purities)
	for _, levels := range ranges[:len(purities)] {
		low, high := levels.Start, levels.End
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

// maximizeSurpluses returns, for each of purities, the levels whose hits most exceed its rate times their rows.
func maximizeSurpluses(prefixes []uint64, d direction, purities []float64) [bitset.SurplusCount]bitset.Range {
	const unit = 1 << 16
	meanRate := unpackTally(prefixes[len(prefixes)-1]-prefixes[0], d).estimateRate()
	weights := bitset.SurplusWeights{OfHit: unit, RowMask: countMask, HitShift: hitShift, HitMultiplier: hitMultiplier}
	for index, purity := range purities {
		weights.OfRow[index] = -int64((meanRate + (1-meanRate)*purity) * unit)
		if d == deficit {
			weights.OfHit = -unit
			weights.OfRow[index] += unit
		}
	}
	return bitset.MaximizeSurpluses(prefixes, &weights)
}
