package table

import (
	"math"
	"slices"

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
	// removalEvidence is the evidence, in nats, that the removal of a condition may lose.
	removalEvidence = 4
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

// subgroupKey identifies a subgroup that the search has measured.
type subgroupKey struct {
	inside         tally
	conditionCount int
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
	visited                     []subgroupKey
	seeds                       seedSearch
	mask, adjacentRows, tallies []uint64
	conditionSets               [maxConditionCount][]uint64
	relaxed                     [maxConditionCount]tally
	prefixes                    codeTallies
}

// scanSubgroups raises statistics to the odds ratios of the most suspicious indexed subgroups.
func (s *subgroupSearch) scanSubgroups(rows *countedRows, class int, statistics check.Statistics) {
	s.statistics, s.rowCount = statistics, float64(rows.rowCount)
	s.resizeBuffers()
	s.tallyBins(s.marginals, 0, s.occupied, s.allRows)
	for feature, column := range rows.features {
		s.prefixes.approximateFeature(&s.features[feature], s.marginals, rows.getCounts(column, class), &rows.totals[column])
		s.scanFeature(feature)
	}
	s.seeds.countPairs(&s.rowIndex)
	conditions := make([]condition, 0, maxConditionCount)
	for _, s.direction = range []direction{excess, deficit} {
		s.visited = s.visited[:0]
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
		if inside := unpackTally(s.prefixes[end]-s.prefixes[start], s.direction); inside.rows > 0 {
			s.recordSubgroup(labelRangeIndex, inside, 1, s.computeAllowance(s.features[feature].findBins(start, end)))
		}
	}
	s.direction = excess
	s.scanValueTriggers(feature)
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

// removeCondition moves the last condition, and its buffer, to index.
func (s *subgroupSearch) removeCondition(conditions []condition, index int) []condition {
	last := len(conditions) - 1
	conditions[index] = conditions[last]
	s.conditionSets[index], s.conditionSets[last] = s.conditionSets[last], s.conditionSets[index]
	return conditions[:last]
}

// findRedundantCondition returns the index of an earlier condition that the newest one has made
// unnecessary, or -1.
func findRedundantCondition(inside tally, relaxed []tally) int {
	if len(relaxed) <= 2 {
		return -1
	}
	bestIndex, bestScore := -1, max(inside.scoreExcess(refineTolerance, 0)-removalEvidence, relaxed[len(relaxed)-1].scoreExcess(refineTolerance, 0))
	for index, t := range relaxed[:len(relaxed)-1] {
		if score := t.scoreExcess(refineTolerance, bestScore); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// growSubgroup alternately refines the ranges of conditions and adds the best further condition.
// Once, it may remove a condition: a seed often joins one column of a trigger to an unrelated one.
func (s *subgroupSearch) growSubgroup(conditions []condition) {
	for hasRemoved := false; ; {
		s.refineRanges(conditions)
		inside, relaxed := s.tallySubgroup(conditions)
		// Many seeds converge on one subgroup, which its tally identifies.
		key := subgroupKey{inside, len(conditions)}
		if slices.Contains(s.visited, key) {
			return
		}
		s.visited = append(s.visited, key)
		s.measureSubgroup(conditions, inside, relaxed)
		if index := findRedundantCondition(inside, relaxed); index >= 0 && !hasRemoved {
			conditions, hasRemoved = s.removeCondition(conditions, index), true
			continue
		}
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

// tallySubgroup returns the tally of the subgroup, and its tally without each condition. The second
// result is valid until the next call.
func (s *subgroupSearch) tallySubgroup(conditions []condition) (inside tally, relaxed []tally) {
	tallyWithout := func(index int) tally {
		s.selectSubgroup(conditions, index)
		return unpackTally(s.tallyIntersection(s.mask, s.mask), s.direction)
	}
	for index := range conditions {
		s.relaxed[index] = tallyWithout(index)
	}
	return tallyWithout(-1), s.relaxed[:len(conditions)]
}

// measureSubgroup compares the subgroup with its neighbors: the rows that fail exactly one
// condition. An honest risk factor raises their label rate too, and a trigger does not.
func (s *subgroupSearch) measureSubgroup(conditions []condition, inside tally, relaxed []tally) {
	product, largest, allowance, essentialCount := 1.0, 1.0, 1.0, 0
	for index, t := range relaxed {
		neighbors := tally{t.rows - inside.rows, t.hits - inside.hits, t.expected - inside.expected}
		ratio, gain := neighbors.estimateOddsRatio(), inside.estimateOddsRatio()/t.estimateOddsRatio()
		product, largest, allowance = product*ratio, max(largest, ratio), max(allowance, s.computeAllowance(conditions[index].bins))
		if gain > minEssentialGain && neighbors.rows-neighbors.hits >= minEssentialMissCount {
			essentialCount++
		}
	}
	if essentialCount <= 1 && s.direction == excess {
		return
	}
	// If the conditions' effects add up in log-odds, each appears in all but one of the neighbors.
	explainedRatio := max(largest, math.Pow(product, 1/float64(len(conditions)-1)))
	checkIndex := min(labelRangeIndex+essentialCount-1, labelSubgroupIndex)
	s.recordSubgroup(checkIndex, inside, len(conditions), max(explainedRatio, allowance))
	if s.direction == excess && s.mayBeTrigger(inside) {
		s.measureSubgroupTrigger(conditions, checkIndex, explainedRatio)
	}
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
