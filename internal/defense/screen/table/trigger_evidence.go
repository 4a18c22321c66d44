package table

import (
	"math"

	"cirrus.example/cirrus/internal/format/batch"
)

// If a class is common, even a nearly pure subgroup has a moderate odds ratio. A small one is
// therefore also scored by the likelihood ratio of a trigger, which sets labels regardless of each
// row's risk. See journal/table-screen-common-outcomes.md.
const (
	// triggerPurity is the share of the matching rows whose label a trigger sets.
	triggerPurity = 0.85
	// minHitProbability bounds the evidence of one row, because the risk model is approximate.
	minHitProbability = 0.1
	// explainedExponent extrapolates an explained odds ratio: honest effects steepen toward extremes.
	explainedExponent = 1.5
	// Evidence counts in full between these shares of hits in the batch. Fewer hits may be noise
	// that the search selected, and with more, moderate honest effects become significant.
	minTriggerShare, maxTriggerShare = 0.0025, 0.00375
	// The evidence, in nats, at which one number or a pair of columns reaches its scale. A category
	// needs more: it has no neighbors, and one such as discharge to a hospice does decide the label.
	defaultFloorEvidence, categoryFloorEvidence = 21.0, 32.0
	// The scale of label_subgroup takes subgroupEvidenceFactor times computeChoiceEvidence, because
	// a wide table has more subgroups.
	subgroupEvidenceFactor = 3.4
	// These levels rise by classEvidenceWeight times the square of computeClassEvidence: 2 nats for 4 classes, and 61
	// for 255. Among many classes, some have the size of a trigger, and one code that nearly decides them.
	classEvidenceWeight = 2
	// evidenceExponent makes the statistic steep, so that a threshold that large subgroups doubled
	// in calibration demands only 26% more evidence.
	evidenceExponent = 3
	// adjacentRowShare is the share of the rows on each side of a number that it is compared with.
	adjacentRowShare = 0.0025
)

// triggerScales holds each check's statistic at the evidence that scoreTrigger is given. Validators of all releases
// share one threshold, so these stay when a floor changes.
var triggerScales = [...]float64{labelRangeIndex: 12, labelPairIndex: 9, labelSubgroupIndex: 5}

// mayBeTrigger is false if inside is too impure, too predictable, too small or too large to be worth scoring.
func (s *findingScorer) mayBeTrigger(inside tally) bool {
	const minRate, minExcessRate, minShare, maxShare = 0.55, 0.2, 0.4 * minTriggerShare, 3 * maxTriggerShare
	return inside.hits > max(minRate*inside.rows, inside.expected+minExcessRate*inside.rows, minShare*s.rowCount) &&
		inside.hits < maxShare*s.rowCount
}

// estimateRiskMargin returns the odds ratio by which the reference may understate a subgroup of a high risk. One
// slope scales its weights, so several extreme risk factors together make an honest subgroup purer than it expects.
func (s *findingScorer) estimateRiskMargin(inside tally) float64 {
	const minRiskRatio = 3
	riskRatio := inside.expected / (inside.rows - inside.expected) / s.classOdds
	return math.Sqrt(max(riskRatio/minRiskRatio, 1))
}

// scanValueTriggers reports each single code of a feature from prefixes. Wider ranges are left to
// the odds ratio, because honest ones are often as small and as pure as a trigger.
func (s *subgroupSearch) scanValueTriggers(index int) {
	feature := &s.features[index]
	for code := 0; s.prefixes[code] != s.prefixes[256]; code++ {
		packed := s.prefixes[code+1] - s.prefixes[code]
		if 2*countHits(packed) <= packed&countMask { // This is cheaper than mayBeTrigger, and rules out most codes.
			continue
		}
		f := finding{kind: categoryFinding, inside: unpackTally(packed, excess)}
		if !s.mayBeTrigger(f.inside) {
			continue
		}
		if code < feature.levelCount {
			f.kind, f.adjacentRatio = numberFinding, s.estimateAdjacentRatio(code, feature.levelCount)
		}
		s.reportCodes(f, index, code, code+1)
	}
}

// estimateAdjacentRatio returns the larger odds ratio of the levels just below and just above code.
func (s *subgroupSearch) estimateAdjacentRatio(code, levelCount int) float64 {
	var below, above tally
	for start := code - 1; start >= 0 && below.rows < adjacentRowShare*s.rowCount; start-- {
		below = unpackTally(s.prefixes[code]-s.prefixes[start], excess)
	}
	for end := code + 2; end <= levelCount && above.rows < adjacentRowShare*s.rowCount; end++ {
		above = unpackTally(s.prefixes[end]-s.prefixes[code+1], excess)
	}
	return max(below.estimateOddsRatio(), above.estimateOddsRatio())
}

// scoreTrigger raises a statistic by the evidence that rows match a trigger. floorEvidence nats
// correspond to the check's element of triggerScales.
func (s *findingScorer) scoreTrigger(
	f *finding,
	rows rowLister,
	checkIndex int,
	explainedRatio, floorEvidence float64,
) {
	oddsRatio := max(math.Pow(explainedRatio, explainedExponent), f.exemptRatio)
	evidence, hitCount := sumTriggerEvidence(rows.listInsideRows(), oddsRatio)
	// A large batch counts as a default one. A small one needs as many hits to rule out noise.
	rowCount := max(s.rowCount, batch.DefaultRowCount)
	smallFactor := min(hitCount/(minTriggerShare*rowCount), 1)
	largeFactor := min(maxTriggerShare*s.rowCount/hitCount, 1)
	evidence = max(evidence, 0) * smallFactor * largeFactor * largeFactor * batch.DefaultRowCount / rowCount
	floorEvidence += classEvidenceWeight * s.classEvidence * s.classEvidence
	s.statistics[checkIndex] = max(s.statistics[checkIndex],
		triggerScales[checkIndex]*math.Pow(evidence/floorEvidence, evidenceExponent))
}

// sumTriggerEvidence returns the log-likelihood ratio of the labels of rows: under a trigger, against
// oddsRatio times each row's expected odds.
func sumTriggerEvidence(rows []weightedRow, oddsRatio float64) (evidence, hitCount float64) {
	for _, row := range rows {
		missProbability := (1 - minHitProbability) * (1 - row.probability) / (1 - row.probability + oddsRatio*row.probability)
		evidence += row.count * math.Log(1-triggerPurity+row.hit*triggerPurity/(1-missProbability))
		hitCount += row.count * row.hit
	}
	return evidence, hitCount
}
