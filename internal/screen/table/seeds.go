package table

import "slices"

var (
	// seedCounts is the number of pairs that are refined in each direction.
	seedCounts = [2]int{excess: 32, deficit: 4}
	// maxMainEffect bounds the part of a pair's odds ratio that is attributed to one of its bins.
	// Without the bound, a trigger that fills a rare bin would explain itself.
	maxMainEffect = 3.0
	seedTolerance = 1.0
)

// seedPair is a pair of bins with more hits than the two bins explain separately.
type seedPair struct {
	features, sets [2]int
	score          float64
}

// seedList keeps the best pairs in decreasing order, at most one for each pair of features.
type seedList struct {
	pairs []seedPair
	// minScore is the score that a new pair must exceed.
	minScore float64
}

// findSeeds tallies every pair of bins, and returns the best in each direction.
func (s *subgroupSearch) findSeeds() [2]seedList {
	s.tallySets(s.tallies, s.occupied, 0)
	effects := make([][2]float64, len(s.tallies))
	for set, packed := range s.tallies {
		for d := range effects[set] {
			effects[set][d] = min(max(unpackTally(packed, direction(d)).estimateOddsRatio(), 0.8), maxMainEffect)
		}
	}
	lists := [2]seedList{{minScore: 1}, {minScore: 1}}
	for first, feature := range s.featureOfSet {
		start := s.features[feature].end
		intersectSets(s.mask, s.occupied, s.getSet(first))
		s.tallySets(s.tallies[start:], s.mask, start)
		for second := start; second < len(s.tallies); second++ {
			for d := range lists {
				list, oddsRatio := &lists[d], seedTolerance*effects[first][d]*effects[second][d]
				if score := unpackTally(s.tallies[second], direction(d)).scoreExcess(oddsRatio, list.minScore); score > list.minScore {
					list.insertPair(seedPair{[2]int{feature, s.featureOfSet[second]}, [2]int{first, second}, score}, seedCounts[d])
				}
			}
		}
	}
	return lists
}

func (l *seedList) insertPair(pair seedPair, maxCount int) {
	if index := slices.IndexFunc(l.pairs, func(other seedPair) bool { return other.features == pair.features }); index >= 0 {
		if l.pairs[index].score >= pair.score {
			return
		}
		l.pairs = slices.Delete(l.pairs, index, index+1)
	}
	position := 0
	for position < len(l.pairs) && l.pairs[position].score >= pair.score {
		position++
	}
	if l.pairs = slices.Insert(l.pairs, position, pair); len(l.pairs) >= maxCount {
		l.pairs, l.minScore = l.pairs[:maxCount], l.pairs[maxCount-1].score
	}
}
