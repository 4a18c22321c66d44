package table

import (
	"math"
	"slices"
)

const (
	// maxExtensionWidth is the number of adjacent bins that a further condition may span.
	maxExtensionWidth = 3
	// The evidence, in nats, that a further condition must have in the sample.
	minSampledEvidence = 2
	// backgroundShare sets the number of imaginary misses that dilute a subgroup, as a share of
	// those that would explain all its hits. They follow each column's overall distribution, so even
	// a pure fragment of a trigger reveals the other columns in which its hits agree.
	backgroundShare = 0.5
)

// extension is a further condition, with the evidence that it raises the odds ratio.
type extension struct {
	bins  binRange
	score float64
}

// computeChoiceEvidence returns the evidence, in nats, that offsets the choice of one bin among binCount.
func computeChoiceEvidence(binCount int) float64 { return math.Log(float64(binCount)) }

// findExtension returns the bins that best concentrate the hits of inside, or an empty range. It
// tallies all rows for the two features that are best in the sample.
func (s *subgroupSearch) findExtension(conditions []condition, inside tally) binRange {
	s.selectSubgroup(conditions, -1)
	best := extension{score: s.choiceEvidence}
	for _, candidate := range s.findSampledExtensions(conditions) {
		if candidate.bins.getWidth() > 0 {
			feature := &s.features[s.featureOfSet[candidate.bins.start]]
			s.tallyBins(s.tallies[feature.start:feature.end], feature.start, s.mask, s.allRows)
			best = s.improveExtension(best, feature, inside)
		}
	}
	return best.bins
}

func (s *subgroupSearch) findSampledExtensions(conditions []condition) [2]extension {
	s.tallyBins(s.tallies, 0, s.mask, s.sample)
	sampled := unpackTally(sumTallies(s.tallies[:s.features[0].end]), s.direction)
	best := [2]extension{{score: minSampledEvidence}, {score: minSampledEvidence}}
	for feature := range s.features {
		if sampled.hits == 0 ||
			slices.ContainsFunc(conditions, func(c condition) bool { return c.feature == feature }) {
			continue
		}
		best[1] = s.improveExtension(best[1], &s.features[feature], sampled)
		if best[1].score > best[0].score {
			best[0], best[1] = best[1], best[0]
		}
	}
	return best
}

// improveExtension returns the better of best and the feature's best bin range, by half of the
// chi-squared statistic. The feature's part of tallies must sum to inside.
func (s *subgroupSearch) improveExtension(best extension, feature *indexedFeature, inside tally) extension {
	expectedRate := inside.expected / inside.rows
	backgroundCount := backgroundShare * inside.hits * (1 - expectedRate) / expectedRate
	rowShare := 1 / (inside.rows + backgroundCount)
	backgroundPerRow := backgroundCount / s.rowCount
	rate := inside.hits * rowShare
	// riskSlope is the number of hits that one more expected hit explains.
	riskSlope := min(rate*(1-rate)/(expectedRate*(1-expectedRate)), 1)
	var rowCounts, surpluses [categoryBinCount + 2]float64
	for bin, packed := range s.tallies[feature.start:feature.end] {
		t := unpackTally(packed, s.direction)
		rowCount := t.rows + backgroundPerRow*float64(int64(s.marginals[feature.start+bin]&countMask))
		rowCounts[bin+1] = rowCounts[bin] + rowCount
		surpluses[bin+1] = surpluses[bin] + t.hits - rate*rowCount - riskSlope*(t.expected-expectedRate*t.rows)
		firstBin := max(bin+1-maxExtensionWidth, 0)
		if !s.isOrdered(binRange{feature.start + firstBin, feature.start + bin + 1}) {
			firstBin = bin
		}
		for ; firstBin <= bin; firstBin++ {
			rowCount := rowCounts[bin+1] - rowCounts[firstBin]
			surplus := surpluses[bin+1] - surpluses[firstBin]
			variance := rate*(1-rate)*rowCount*(1-rowCount*rowShare) + 1
			if surplus*math.Abs(surplus) > 2*best.score*variance {
				best = extension{
					binRange{feature.start + firstBin, feature.start + bin + 1},
					surplus * surplus / (2 * variance),
				}
			}
		}
	}
	return best
}
