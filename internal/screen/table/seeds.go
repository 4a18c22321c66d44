package table

import "slices"

const (
	// minSeedScore is the least evidence, in nats, for which a pair is refined.
	minSeedScore = 3
	// maxMainEffect bounds the part of a pair's odds ratio that is attributed to one of its bins.
	// Without the bound, a trigger that fills a rare bin would explain itself.
	minMainEffect, maxMainEffect = 0.8, 3
)

// seedCounts is the number of pairs that are refined in each direction.
var seedCounts = [2]int{excess: 32, deficit: 4}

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

// findSeeds tallies every pair of bins, and returns the best in each direction. On entry, tallies
// must hold the tally of each bin.
func (s *subgroupSearch) findSeeds() [2]seedList {
	marginals, effects := slices.Clone(s.tallies), make([][2]float64, len(s.tallies))
	for set, packed := range s.tallies {
		for d := range effects[set] {
			effects[set][d] = min(max(unpackTally(packed, direction(d)).estimateOddsRatio(), minMainEffect), maxMainEffect)
		}
	}
	lists := [2]seedList{{minScore: minSeedScore}, {minScore: minSeedScore}}
	for feature := range s.features {
		s.scanPairs(feature, marginals, effects, &lists)
	}
	return lists
}

// scanPairs offers lists the pairs of feature's bins with all earlier bins. The feature's sets stay
// in the first-level cache while the others stream past. The last bin of either feature is
// tallied by subtraction from the marginals.
func (s *subgroupSearch) scanPairs(feature int, marginals []uint64, effects [][2]float64, lists *[2]seedList) {
	start, end := s.features[feature].start, s.features[feature].end
	tallies, remainders, last := s.tallies[start:end], slices.Clone(marginals[start:end]), end-start-1
	for first, firstFeature := range s.featureOfSet[:start] {
		if first == s.features[firstFeature].end-1 {
			copy(tallies, remainders)
			copy(remainders, marginals[start:end])
		} else {
			s.tallySets(tallies[:last], s.getSet(first), start)
			tallies[last] = marginals[first]
			for bin, packed := range tallies[:last] {
				tallies[last] -= packed
				remainders[bin] -= packed
			}
			remainders[last] -= tallies[last]
		}
		for d := range lists {
			list := &lists[d]
			for bin, packed := range tallies {
				t, oddsRatio := unpackTally(packed, direction(d)), effects[first][d]*effects[start+bin][d]
				if t.mayExceed(oddsRatio, list.minScore) {
					pair := seedPair{[2]int{firstFeature, feature}, [2]int{first, start + bin}, t.scoreExcess(oddsRatio, 0)}
					list.insertPair(pair, seedCounts[d])
				}
			}
		}
	}
}

func (l *seedList) insertPair(pair seedPair, maxCount int) {
	if pair.score <= l.minScore {
		return
	}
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
