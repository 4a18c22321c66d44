package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/bitset"
	"cirrus.example/cirrus/internal/screen/check"
)

var (
	maxConditionCount = 6
	// seedCounts is the number of pairs that are refined in each direction.
	seedCounts = [2]int{excess: 10, deficit: 3}
	// searchTolerance is the odds ratio that the search ignores, which steers it toward small,
	// extreme subgroups.
	searchTolerance = 1.5
	// A subgroup must supply baseEvidence nats, plus conditionEvidence for each condition, to
	// offset the number of subgroups that the search could have chosen.
	baseEvidence, conditionEvidence = 6.0, 3.0
)

// seedPair is a pair of coarse bins with more hits than the two bins explain separately.
type seedPair struct {
	conditions [2]condition
	score      float64
}

// subgroupSearch looks for a conjunction of conditions with an outlying label rate.
type subgroupSearch struct {
	*rowIndex
	direction  direction
	statistics check.Statistics
	// marginals and prefixes hold prefix sums of the fine bins' packed tallies: over all rows, and
	// over the rows of mask.
	marginals, prefixes []uint64
	mask                []uint64
}

// scanSubgroups raises statistics to the odds ratios of the most suspicious subgroups of index.
func scanSubgroups(index *rowIndex, statistics check.Statistics) {
	s := subgroupSearch{
		rowIndex: index, statistics: statistics,
		prefixes: make([]uint64, index.fineCount+1), mask: slices.Clone(index.occupied),
	}
	s.tallyPrefixes(0, index.fineCount)
	s.marginals = slices.Clone(s.prefixes)
	for d, seeds := range s.findSeeds() {
		s.direction = direction(d)
		s.scanRanges()
		for _, seed := range seeds {
			s.growSubgroup(seed.conditions[:])
		}
	}
}

// findSeeds tallies every pair of coarse bins, and returns the best in each direction.
func (s *subgroupSearch) findSeeds() (seeds [2][]seedPair) {
	ratios, tallies := make([][2]float64, len(s.coarse)), make([]uint64, len(s.coarse))
	for index, bin := range s.coarse {
		ratio := unpackTally(s.marginals[bin.end]-s.marginals[bin.start], excess).estimateOddsRatio()
		ratios[index] = [2]float64{limitMainEffect(ratio), limitMainEffect(1 / ratio)}
	}
	minScores := [2]float64{1, 1}
	for first, bin := range s.coarse {
		start := s.features[bin.feature].coarseEnd
		bitset.SumIntersections(tallies[start:], s.coarseSets[start*len(s.mask):], s.getCoarseSet(first), s.weights)
		for second := start; second < len(tallies); second++ {
			for d := range seeds {
				oddsRatio := searchTolerance * ratios[first][d] * ratios[second][d]
				if score := unpackTally(tallies[second], direction(d)).scoreExcess(oddsRatio, minScores[d]); score > minScores[d] {
					seeds[d] = insertSeed(seeds[d], seedPair{[2]condition{bin, s.coarse[second]}, score}, seedCounts[d])
					if len(seeds[d]) == seedCounts[d] {
						minScores[d] = seeds[d][len(seeds[d])-1].score
					}
				}
			}
		}
	}
	return seeds
}

// limitMainEffect bounds the part of a subgroup's odds ratio that the search attributes to one of
// its bins. Without the bound, a trigger that fills a rare bin would explain itself.
func limitMainEffect(oddsRatio float64) float64 { return min(max(oddsRatio, 0.8), maxMainEffect) }

var maxMainEffect = 2.0

// insertSeed keeps the best maxCount seeds in decreasing order, at most one per pair of features.
func insertSeed(seeds []seedPair, seed seedPair, maxCount int) []seedPair {
	for index, other := range seeds {
		if other.conditions[0].feature == seed.conditions[0].feature && other.conditions[1].feature == seed.conditions[1].feature {
			if other.score >= seed.score {
				return seeds
			}
			seeds = slices.Delete(seeds, index, index+1)
			break
		}
	}
	position := 0
	for position < len(seeds) && seeds[position].score >= seed.score {
		position++
	}
	seeds = slices.Insert(seeds, position, seed)
	return seeds[:min(len(seeds), maxCount)]
}

// scanRanges measures the most suspicious range or category of each feature.
func (s *subgroupSearch) scanRanges() {
	for feature := range s.features {
		if best, score := s.findRange(s.marginals, feature, 2*searchTolerance, baseEvidence); score > baseEvidence {
			s.recordSubgroup(unpackTally(s.marginals[best.end]-s.marginals[best.start], s.direction), 1, 1)
		}
	}
}

// growSubgroup alternately refines the ranges of conditions and adds the best further condition.
func (s *subgroupSearch) growSubgroup(conditions []condition) {
	for {
		inside := s.refineSubgroup(conditions)
		if len(conditions) == maxConditionCount {
			return
		}
		s.selectSubgroup(conditions, -1)
		s.tallyPrefixes(0, s.fineCount)
		oddsRatio := max(inside.estimateOddsRatio(), searchTolerance)
		best, bestScore := condition{}, conditionEvidence+1
		for feature := range s.features {
			if slices.ContainsFunc(conditions, func(c condition) bool { return c.feature == feature }) {
				continue
			}
			if candidate, score := s.findRange(s.prefixes, feature, oddsRatio, bestScore); score > bestScore {
				best, bestScore = candidate, score
			}
		}
		if best == (condition{}) {
			return
		}
		conditions = append(conditions, best)
	}
}

// refineSubgroup optimizes each condition's range given the others, and measures the result.
func (s *subgroupSearch) refineSubgroup(conditions []condition) tally {
	for index, c := range conditions {
		if feature := &s.features[c.feature]; feature.isNumeric && c.end < feature.end {
			inside, _ := s.tallySubgroup(conditions, index)
			oddsRatio := max(math.Sqrt(inside.estimateOddsRatio()), searchTolerance)
			current := inside.scoreExcess(oddsRatio, 0)
			if best, score := s.findRange(s.prefixes, c.feature, oddsRatio, current); score > current {
				conditions[index] = best
			}
		}
	}
	// If the conditions' effects add up in log-odds, each appears in all but one of the neighbors.
	var inside, neighbor tally
	product, largest := 1.0, 1.0
	for index := range conditions {
		inside, neighbor = s.tallySubgroup(conditions, index)
		ratio := neighbor.estimateOddsRatio()
		product, largest = product*ratio, max(largest, ratio)
	}
	s.recordSubgroup(inside, len(conditions), max(largest, math.Pow(product, 1/float64(len(conditions)-1))))
	return inside
}

// recordSubgroup raises a statistic to the part of inside's odds ratio beyond explainedRatio.
func (s *subgroupSearch) recordSubgroup(inside tally, conditionCount int, explainedRatio float64) {
	if inside.hits == 0 {
		return
	}
	checkIndex := min(labelRangeIndex+conditionCount-1, labelSubgroupIndex)
	if s.direction == deficit {
		checkIndex = labelDeficitIndex
	}
	odds := computeLowerOdds(inside.hits, inside.rows, baseEvidence+conditionEvidence*float64(conditionCount))
	expectedOdds := explainedRatio * inside.expected / (inside.rows - inside.expected)
	s.statistics[checkIndex] = max(s.statistics[checkIndex], odds/expectedOdds)
}

// tallySubgroup tallies the rows that satisfy all conditions, and those that fail only
// conditions[index]. It leaves prefixes valid for that condition's feature.
func (s *subgroupSearch) tallySubgroup(conditions []condition, index int) (inside, neighbor tally) {
	c := conditions[index]
	feature := &s.features[c.feature]
	s.selectSubgroup(conditions, index)
	s.tallyPrefixes(feature.start, feature.end)
	packed := s.prefixes[c.end] - s.prefixes[c.start]
	return unpackTally(packed, s.direction), unpackTally(s.prefixes[feature.end]-packed, s.direction)
}

// selectSubgroup sets mask to the rows that satisfy all conditions but conditions[skippedIndex].
func (s *subgroupSearch) selectSubgroup(conditions []condition, skippedIndex int) {
	copy(s.mask, s.occupied)
	for index, c := range conditions {
		if index != skippedIndex {
			s.selectRows(s.mask, s.mask, c)
		}
	}
}

// tallyPrefixes fills prefixes[start:end+1]. Sums across features wrap, but differences are exact.
func (s *subgroupSearch) tallyPrefixes(start, end int) {
	s.prefixes[start] = 0
	s.tallyFineBins(s.prefixes[start+1:end+1], s.mask, start)
	for bin := start; bin < end; bin++ {
		s.prefixes[bin+1] += s.prefixes[bin]
	}
}

// findRange returns the feature's range, category or missing bin with the most evidence of an
// odds ratio above oddsRatio. If none exceeds minScore, it returns minScore.
func (s *subgroupSearch) findRange(prefixes []uint64, featureIndex int, oddsRatio, minScore float64) (condition, float64) {
	feature, best := &s.features[featureIndex], condition{}
	for start := feature.start; start < feature.end; start++ {
		// The best range starts and ends with a bin that has a surplus of hits.
		if !unpackTally(prefixes[start+1]-prefixes[start], s.direction).hasSurplus(oddsRatio) {
			continue
		}
		lastEnd := start + 1
		if feature.isNumeric {
			lastEnd = max(lastEnd, feature.end-1)
		}
		for end := start + 1; end <= lastEnd; end++ {
			if score := unpackTally(prefixes[end]-prefixes[start], s.direction).scoreExcess(oddsRatio, minScore); score > minScore {
				best, minScore = condition{featureIndex, start, end}, score
			}
		}
	}
	return best, minScore
}
