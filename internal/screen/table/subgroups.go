package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/bitset"
	"cirrus.example/cirrus/internal/screen/check"
)

const (
	maxConditionCount = 6
	// searchTolerance is the odds ratio that the search ignores, which steers it toward small,
	// extreme subgroups.
	searchTolerance = 2
	// The evidence, in nats, that a new range or a further condition must add.
	refineEvidence, extendEvidence = 2.0, 6.0
	// The confidence bound of a subgroup uses baseEvidence nats, plus conditionEvidence for each
	// condition, because the search had more choices.
	baseEvidence, conditionEvidence = 3, 1.5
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
}

// subgroupSearch looks for a conjunction of conditions with an outlying label rate.
type subgroupSearch struct {
	rowIndex
	direction  direction
	statistics check.Statistics
	rowCount   float64
	// The remaining fields are scratch space.
	mask, tallies, rangeSets []uint64
	prefixes                 codeTallies
}

// scanSubgroups raises statistics to the odds ratios of the most suspicious indexed subgroups.
func (s *subgroupSearch) scanSubgroups(rows *countedRows, class int, statistics check.Statistics) {
	s.statistics, s.rowCount = statistics, float64(len(rows.labels))
	s.tallies = resizeBuffer(s.tallies, len(s.featureOfSet))
	s.mask, s.rangeSets = resizeBuffer(s.mask, len(s.weights)), resizeBuffer(s.rangeSets, 2*maxConditionCount*len(s.weights))
	s.tallySets(s.tallies, s.occupied, 0)
	for feature, column := range rows.features {
		s.prefixes.approximateFeature(&s.features[feature], s.tallies, rows.getCounts(column, class), &rows.totals[column])
		s.scanFeature(feature)
	}
	conditions := make([]condition, 2, maxConditionCount)
	for d, seeds := range s.findSeeds() {
		s.direction = direction(d)
		for _, seed := range seeds.pairs {
			for index, set := range seed.sets {
				conditions[index] = condition{seed.features[index], s.getSet(set)}
			}
			s.growSubgroup(conditions)
		}
	}
}

// scanFeature measures the most suspicious range of a feature, and each of its unordered codes,
// from prefixes.
func (s *subgroupSearch) scanFeature(feature int) {
	levelCount := s.features[feature].levelCount
	for _, s.direction = range []direction{excess, deficit} {
		start, end := s.prefixes.findRange(levelCount, s.direction, 2*searchTolerance, baseEvidence)
		s.recordSubgroup(unpackTally(s.prefixes[end]-s.prefixes[start], s.direction), 1, 1)
		for code := levelCount; s.prefixes[code] != s.prefixes[256]; code++ {
			s.recordSubgroup(unpackTally(s.prefixes[code+1]-s.prefixes[code], s.direction), 1, 1)
		}
	}
}

// growSubgroup alternately refines the ranges of conditions and adds the best further condition.
func (s *subgroupSearch) growSubgroup(conditions []condition) {
	for {
		if s.refineRanges(conditions) {
			s.refineRanges(conditions)
		}
		inside := s.measureSubgroup(conditions)
		if len(conditions) == maxConditionCount {
			return
		}
		s.selectSubgroup(conditions, -1)
		s.tallySets(s.tallies, s.mask, 0)
		oddsRatio := max(inside.estimateOddsRatio(), searchTolerance)
		bestSet, bestScore := -1, extendEvidence
		for set, packed := range s.tallies {
			score := unpackTally(packed, s.direction).scoreExcess(oddsRatio, bestScore)
			if score > bestScore && !slices.ContainsFunc(conditions, func(c condition) bool { return c.feature == s.featureOfSet[set] }) {
				bestSet, bestScore = set, score
			}
		}
		if bestSet < 0 {
			return
		}
		conditions = append(conditions, condition{s.featureOfSet[bestSet], s.getSet(bestSet)})
	}
}

// refineRanges optimizes each numeric condition given the others, at the resolution of single
// levels. It reports whether any changed.
func (s *subgroupSearch) refineRanges(conditions []condition) (hasChanged bool) {
	for index, c := range conditions {
		levelCount := s.features[c.feature].levelCount
		if levelCount == 0 {
			continue
		}
		s.selectSubgroup(conditions, index)
		inside := unpackTally(s.tallySet(c.set), s.direction)
		oddsRatio := max(math.Sqrt(inside.estimateOddsRatio()), searchTolerance)
		s.tallyCodes(&s.prefixes, s.mask, c.feature)
		if start, end := s.prefixes.findRange(levelCount, s.direction, oddsRatio, inside.scoreExcess(oddsRatio, 0)+refineEvidence); start < end {
			conditions[index].set = s.selectRange(s.rangeSets[2*index*len(s.mask):][:2*len(s.mask)], c.feature, start, end)
			hasChanged = true
		}
	}
	return hasChanged
}

// measureSubgroup compares the subgroup with its neighbors: the rows that fail exactly one
// condition. An honest risk factor raises their label rate too, and a trigger does not.
func (s *subgroupSearch) measureSubgroup(conditions []condition) tally {
	var packed uint64
	product, largest := 1.0, 1.0
	for index, c := range conditions {
		s.selectSubgroup(conditions, index)
		packed = s.tallySet(c.set)
		ratio := unpackTally(s.tallySet(s.mask)-packed, s.direction).estimateOddsRatio()
		product, largest = product*ratio, max(largest, ratio)
	}
	// If the conditions' effects add up in log-odds, each appears in all but one of the neighbors.
	inside, additiveRatio := unpackTally(packed, s.direction), math.Pow(product, 1/float64(len(conditions)-1))
	s.recordSubgroup(inside, len(conditions), max(largest, additiveRatio))
	return inside
}

// recordSubgroup raises a statistic to the part of inside's odds ratio beyond explainedRatio.
func (s *subgroupSearch) recordSubgroup(inside tally, conditionCount int, explainedRatio float64) {
	checkIndex := min(labelRangeIndex+conditionCount-1, labelSubgroupIndex)
	if s.direction == deficit {
		checkIndex = labelDeficitIndex
	}
	expectedOdds := explainedRatio * (inside.expected + expectedPrior) / (inside.rows - inside.expected + expectedPrior)
	expectedOdds *= max(fullHitShare*s.rowCount/max(inside.hits, 1), 1)
	evidence := baseEvidence + conditionEvidence*float64(conditionCount)
	s.statistics[checkIndex] = raiseOddsRatio(s.statistics[checkIndex], inside.hits, inside.rows, expectedOdds, evidence)
}

// selectSubgroup sets mask to the rows that satisfy all conditions but conditions[skippedIndex].
func (s *subgroupSearch) selectSubgroup(conditions []condition, skippedIndex int) {
	selected := s.occupied
	for index, c := range conditions {
		if index != skippedIndex {
			intersectSets(s.mask, selected, c.set)
			selected = s.mask
		}
	}
}

// tallySet returns the packed tally of the rows of mask in set.
func (s *subgroupSearch) tallySet(set []uint64) uint64 {
	var packed [1]uint64
	bitset.SumIntersections(packed[:], set, s.mask, s.weights)
	return packed[0]
}
