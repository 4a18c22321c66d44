package table

import (
	"math/bits"

	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/bitset"
)

// codeTallies holds prefix sums: entry i is the packed tally of the codes below i.
type codeTallies [257]uint64

// tallyCodes tallies the rows of mask by their code of one feature.
func (x *rowIndex) tallyCodes(prefixes *codeTallies, mask []uint64, feature int) {
	*prefixes = codeTallies{}
	codes := x.getSortedCodes(feature)
	for word, remaining := range mask {
		for ; remaining != 0; remaining &= remaining - 1 {
			prefixes[int(codes[word*bitset.WordSize+bits.TrailingZeros64(remaining)])+1] += x.weights[word]
		}
	}
	for code := range 256 {
		prefixes[code+1] += prefixes[code]
	}
}

// approximateFeature tallies all rows by code without reading them: the counts are exact, and each
// row gets the mean probability of its bin.
func (p *codeTallies) approximateFeature(feature *indexedFeature, setTallies []uint64, hits *codeCounts, totals *binning.Histogram) {
	var rowTallies [256]uint64
	for bin, packed := range setTallies[feature.start:feature.end] {
		rowTallies[bin] = 1 | packed%hitUnit>>countBits/max(packed&countMask, 1)<<countBits
	}
	for code, bin := range &feature.bins.OfCode {
		p[code+1] = p[code] + uint64(totals[code])*rowTallies[bin] + uint64(hits[code])*hitUnit
	}
}

// findRange returns the levels [start, end) with the most evidence of an odds ratio above
// oddsRatio, or an empty range if none has more than minScore.
func (p *codeTallies) findRange(levelCount int, d direction, oddsRatio, minScore float64) (start, end int) {
	total := unpackTally(p[levelCount], d)
	rate := total.hits / (total.rows + 1)
	// Each purity is a break-even label rate, as a fraction of the way from the mean rate to 1.
	for _, purity := range []float64{0.08, 0.25, 0.55} {
		low, high := p.maximizeSurplus(levelCount, d, rate+(1-rate)*purity)
		if score := unpackTally(p[high]-p[low], d).scoreExcess(oddsRatio, minScore); score > minScore {
			start, end, minScore = low, high, score
		}
	}
	return start, end
}

// maximizeSurplus returns the levels [start, end) whose hits most exceed rate times their rows.
func (p *codeTallies) maximizeSurplus(levelCount int, d direction, rate float64) (start, end int) {
	const unit = 1 << 16
	hitWeight, rowWeight := int64(unit), -int64(rate*unit)
	if d == deficit {
		hitWeight, rowWeight = -hitWeight, rowWeight+unit
	}
	var lowest, best int64
	lowestLevel := 0
	for level, packed := range p[:levelCount+1] {
		surplus := hitWeight*int64(packed/hitUnit) + rowWeight*int64(packed&countMask)
		if surplus <= lowest {
			lowest, lowestLevel = surplus, level
		} else if surplus-lowest > best {
			best, start, end = surplus-lowest, lowestLevel, level
		}
	}
	return start, end
}

// selectRange writes the set of rows with a code in [start, end) to the first half of buffer,
// which must have room for two sets, and returns it.
func (x *rowIndex) selectRange(buffer []uint64, feature, start, end int) []uint64 {
	var isOutside [256]byte
	for code := range isOutside {
		if code < start || code >= end {
			isOutside[code] = 1
		}
	}
	bitset.Partition(buffer, x.getSortedCodes(feature), &isOutside)
	return buffer[:len(buffer)/2]
}
