package table

import (
	"math"
	"slices"
)

const (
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
			s.tallyBins(s.tallies[feature.start:feature.end], feature.start, s.mask)
			best = s.improveExtension(best, feature, s.newExtensionScorer(inside))
		}
	}
	return best.bins
}

func (s *subgroupSearch) findSampledExtensions(conditions []condition) [2]extension {
	for side, counts := range s.sampledCounts {
		s.sampleMatrices[side].CountIntersections(counts[:len(s.tallies)], s.mask)
	}
	missWeight, hitWeight := s.packSampledRow(0), s.packSampledRow(1)
	for set := range s.tallies {
		s.tallies[set] = missWeight*uint64(s.sampledCounts[0][set]) + hitWeight*uint64(s.sampledCounts[1][set])
	}
	sampled := unpackTally(sumTallies(s.tallies[:s.features[0].end]), s.direction)
	scorer := s.newExtensionScorer(sampled)
	best := [2]extension{{score: minSampledEvidence}, {score: minSampledEvidence}}
	for feature := range s.features {
		if sampled.hits == 0 ||
			slices.ContainsFunc(conditions, func(c condition) bool { return c.feature == feature }) {
			continue
		}
		best[1] = s.improveExtension(best[1], &s.features[feature], scorer)
		if best[1].score > best[0].score {
			best[0], best[1] = best[1], best[0]
		}
	}
	return best
}

// extensionScorer holds what the scores of all further conditions of one subgroup have in common.
type extensionScorer struct{ expectedRate, rowShare, backgroundPerRow, rate, riskSlope float64 }

func (s *subgroupSearch) newExtensionScorer(inside tally) *extensionScorer {
	expectedRate := inside.expected / inside.rows
	backgroundCount := backgroundShare * inside.hits * (1 - expectedRate) / expectedRate
	rowShare := 1 / (inside.rows + backgroundCount)
	rate := inside.hits * rowShare
	return &extensionScorer{
		expectedRate: expectedRate, rowShare: rowShare, backgroundPerRow: backgroundCount / s.rowCount, rate: rate,
		// This is the number of hits that one more expected hit explains.
		riskSlope: min(rate*(1-rate)/(expectedRate*(1-expectedRate)), 1),
	}
}

// improveExtension returns the better of best and the feature's best bin range, by half of the
// chi-squared statistic. The feature's part of tallies must sum to the subgroup of e.
func (s *subgroupSearch) improveExtension(best extension, feature *indexedFeature, e *extensionScorer) extension {
	// sums is a prefix sum over the bins.
	type sums struct{ rowCount, surplus float64 }
	rowVariance, rowShare := e.rate*(1-e.rate), e.rowShare
	tryRange := func(start, end int, before, after sums) {
		rowCount, surplus := after.rowCount-before.rowCount, after.surplus-before.surplus
		// Few ranges pass the first test, so it is the predictable one.
		if variance := rowVariance*rowCount*(1-rowCount*rowShare) + 1; surplus*surplus > 2*best.score*variance &&
			surplus*math.Abs(surplus) > 2*best.score*variance {
			best = extension{binRange{start, end}, surplus * surplus / (2 * variance)}
		}
	}
	// A range spans up to three bins, which start at these sums.
	var third, second, first sums
	marginals := s.marginals[:feature.end]
	for set := feature.start; set < len(marginals); set++ {
		t := unpackTally(s.tallies[set], s.direction)
		rowCount := t.rows + e.backgroundPerRow*float64(int64(marginals[set]&countMask))
		after := sums{
			first.rowCount + rowCount,
			first.surplus + t.hits - e.rate*rowCount - e.riskSlope*(t.expected-e.expectedRate*t.rows),
		}
		if feature.levelCount > 0 && set+1 < len(marginals) {
			if set-2 >= feature.start {
				tryRange(set-2, set+1, third, after)
			}
			if set-1 >= feature.start {
				tryRange(set-1, set+1, second, after)
			}
		}
		tryRange(set, set+1, first, after)
		third, second, first = second, first, after
	}
	return best
}
