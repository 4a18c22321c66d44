package table

import (
	"math"

	"cirrus.example/cirrus/internal/bitset"
	"cirrus.example/cirrus/internal/screen/check"
)

const (
	maxConditionCount = 6
	// rangeTolerance is the odds ratio that the search within one column ignores, which steers it
	// toward small, extreme ranges.
	rangeTolerance = 4
	// The confidence bound of a subgroup uses baseEvidence nats, plus conditionEvidence for each
	// condition, because the search had more choices.
	baseEvidence, conditionEvidence = 3, 1.5
	// A condition counts toward the choice of check only if it raises the odds ratio by minEssentialGain
	// and excludes minEssentialMissCount misses. One column's effect thus faces no lower threshold.
	minEssentialGain, minEssentialMissCount = 1.5, 12
	// expectedPrior is added to the expected hits and misses, so that a few rows whose risk the
	// reference underestimates cannot give a large ratio.
	expectedPrior = 1
	// fullHitShare is the share of the rows below which a subgroup's hits count proportionally less.
	// Privacy noise and a few unusual patients both make tiny, nearly pure subgroups.
	fullHitShare = 0.003
)

// condition restricts one feature to a range of numbers, a category or the missing code.
type condition struct {
	feature int
	set     []uint64
	// bins are those that overlap set.
	bins binRange
}

// subgroupSearch looks for a conjunction of conditions with an outlying label rate.
type subgroupSearch struct {
	rowIndex
	direction  direction
	statistics check.Statistics
	rowCount   float64
	// marginals holds the packed tally of each bin.
	marginals []uint64
	// The remaining fields are scratch space.
	seeds                       seedSearch
	mask, adjacentRows, tallies []uint64
	conditionSets               [maxConditionCount][]uint64
	prefixes                    codeTallies
}

// scanSubgroups raises statistics to the odds ratios of the most suspicious indexed subgroups.
func (s *subgroupSearch) scanSubgroups(rows *countedRows, class int, statistics check.Statistics) {
	s.statistics, s.rowCount = statistics, float64(len(rows.labels))
	s.resizeBuffers()
	s.tallyBins(s.marginals, 0, s.occupied, s.allRows)
	for feature, column := range rows.features {
		s.prefixes.approximateFeature(&s.features[feature], s.marginals, rows.getCounts(column, class), &rows.totals[column])
		s.scanFeature(feature)
	}
	s.seeds.countPairs(&s.rowIndex)
	conditions := make([]condition, 0, maxConditionCount)
	for _, s.direction = range []direction{excess, deficit} {
		for _, seed := range s.seeds.findSeeds(s.direction, s.marginals) {
			first, second := seed.getBins()
			s.growSubgroup(s.appendCondition(s.appendCondition(conditions, first), second))
		}
	}
}

func (s *subgroupSearch) resizeBuffers() {
	s.marginals, s.tallies = resizeBuffer(s.marginals, len(s.featureOfSet)), resizeBuffer(s.tallies, len(s.featureOfSet))
	s.mask, s.adjacentRows = resizeBuffer(s.mask, len(s.occupied)), resizeBuffer(s.adjacentRows, len(s.occupied))
	for index, set := range s.conditionSets {
		s.conditionSets[index] = resizeBuffer(set, len(s.occupied))
	}
}

// scanFeature measures the most suspicious range of a feature, and each of its unordered codes,
// from prefixes.
func (s *subgroupSearch) scanFeature(feature int) {
	levelCount := s.features[feature].levelCount
	recordCodes := func(start, end int) {
		s.recordSubgroup(labelRangeIndex, unpackTally(s.prefixes[end]-s.prefixes[start], s.direction), 1, 1)
	}
	for _, s.direction = range []direction{excess, deficit} {
		recordCodes(findRange(s.prefixes[:levelCount+1], s.direction, []float64{0.08, 0.25, 0.55}, rangeTolerance, baseEvidence))
		for code := levelCount; s.prefixes[code] != s.prefixes[256]; code++ {
			recordCodes(code, code+1)
		}
	}
}

func (s *subgroupSearch) appendCondition(conditions []condition, bins binRange) []condition {
	return append(conditions, condition{s.featureOfSet[bins.start], s.selectBins(s.conditionSets[len(conditions)], bins), bins})
}

// growSubgroup alternately refines the ranges of conditions and adds the best further condition.
func (s *subgroupSearch) growSubgroup(conditions []condition) {
	for {
		s.refineRanges(conditions)
		inside := s.measureSubgroup(conditions)
		if len(conditions) == maxConditionCount {
			return
		}
		bins := s.findExtension(conditions, inside)
		if bins.getWidth() == 0 {
			return
		}
		conditions = s.appendCondition(conditions, bins)
	}
}

// measureSubgroup compares the subgroup with its neighbors: the rows that fail exactly one
// condition. An honest risk factor raises their label rate too, and a trigger does not.
func (s *subgroupSearch) measureSubgroup(conditions []condition) tally {
	s.selectSubgroup(conditions, -1)
	packed := s.tallyIntersection(s.mask, s.mask)
	inside, product, largest, essentialCount := unpackTally(packed, s.direction), 1.0, 1.0, 0
	for index := range conditions {
		s.selectSubgroup(conditions, index)
		relaxed := s.tallyIntersection(s.mask, s.mask)
		neighbors := unpackTally(relaxed-packed, s.direction)
		ratio, gain := neighbors.estimateOddsRatio(), inside.estimateOddsRatio()/unpackTally(relaxed, s.direction).estimateOddsRatio()
		product, largest = product*ratio, max(largest, ratio)
		if gain > minEssentialGain && neighbors.rows-neighbors.hits >= minEssentialMissCount {
			essentialCount++
		}
	}
	if essentialCount > 1 || s.direction == deficit {
		// If the conditions' effects add up in log-odds, each appears in all but one of the neighbors.
		additiveRatio := math.Pow(product, 1/float64(len(conditions)-1))
		s.recordSubgroup(min(labelRangeIndex+essentialCount-1, labelSubgroupIndex), inside, len(conditions), max(largest, additiveRatio))
	}
	return inside
}

// recordSubgroup raises a statistic to the part of inside's odds ratio beyond explainedRatio.
// checkIndex applies only to an excess.
func (s *subgroupSearch) recordSubgroup(checkIndex int, inside tally, conditionCount int, explainedRatio float64) {
	expectedOdds := explainedRatio * (inside.expected + expectedPrior) / (inside.rows - inside.expected + expectedPrior)
	if s.direction == deficit {
		checkIndex = labelDeficitIndex
	} else if conditionCount > 1 { // One column's rare values form honest clusters.
		ratio := estimateClusterRatio(inside.hits, inside.rows, expectedOdds, float64(conditionCount), s.rowCount)
		s.statistics[checkIndex] = max(s.statistics[checkIndex], ratio)
	}
	expectedOdds *= max(fullHitShare*s.rowCount/max(inside.hits, 1), 1)
	evidence := baseEvidence + conditionEvidence*float64(conditionCount)
	s.statistics[checkIndex] = raiseOddsRatio(s.statistics[checkIndex], inside.hits, inside.rows, expectedOdds, evidence)
}

// selectSubgroup sets mask to the rows that satisfy all conditions but conditions[skippedIndex].
func (s *subgroupSearch) selectSubgroup(conditions []condition, skippedIndex int) {
	selected := s.occupied
	for index, c := range conditions {
		if index != skippedIndex {
			bitset.Intersect(s.mask, selected, c.set)
			selected = s.mask
		}
	}
}
