package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// maxSeedWidth is the number of adjacent bins that one side of a seed may span. A range of a
	// fifth of the rows is too diluted in any single bin.
	maxSeedWidth = 2
	// maxMainEffect bounds the part of a pair's odds ratio that is attributed to one of its bins.
	// Without the bound, a trigger that fills a rare bin would explain itself.
	minMainEffect, maxMainEffect = 0.8, 3
)

// seedPair is a pair of bin ranges with more hits than the two explain separately. It is packed so
// that pairs sort by score: 32 bits of score, then 16 bits for each range.
type seedPair uint64

func newSeedPair(first, second binRange, score float32) seedPair {
	pair := uint64(math.Float32bits(score))
	for _, bins := range [2]binRange{first, second} {
		pair = pair<<16 | uint64(bins.start*maxSeedWidth+bins.getWidth()-1)
	}
	return seedPair(pair)
}

// getScore returns the evidence of an excess, in nats.
func (p seedPair) getScore() float32 { return math.Float32frombits(uint32(p >> 32)) }

func (p seedPair) getBins() (first, second binRange) {
	unpackRange := func(packed int) binRange {
		return binRange{packed / maxSeedWidth, packed/maxSeedWidth + packed%maxSeedWidth + 1}
	}
	return unpackRange(int(uint16(p >> 16))), unpackRange(int(uint16(p)))
}

// pairQuota admits count pairs above minScore. It admits up to maxCount above strongScore, so that
// a few dozen decoys cannot displace a trigger.
type pairQuota struct {
	count, maxCount       int
	minScore, strongScore float32
}

func (q pairQuota) admitsPair(pair seedPair, rank int) bool {
	return (rank < q.count && pair.getScore() > q.minScore) || (rank < q.maxCount && pair.getScore() > q.strongScore)
}

// The quotas of pairs that are tallied over all rows, and of those that are then grown.
var (
	candidateQuotas = [2]pairQuota{excess: {count: 120, maxCount: 1024, strongScore: 6}, deficit: {count: 12}}
	seedQuotas      = [2]pairQuota{
		excess: {count: 16, minScore: 1.5, maxCount: 128, strongScore: 12}, deficit: {count: 4, minScore: 6},
	}
)

// minChiSquared is the statistic that a candidate must have in the sample.
var minChiSquared = [2]float32{excess: 6, deficit: 10}

// mainEffects holds the odds ratio of the bin range of one width that starts at each set, or NaN
// if there is no such range.
type mainEffects struct{ unbounded, bounded []float32 }

// seedSearch counts every pair of bin ranges in the sample, and tallies the best over all rows.
type seedSearch struct {
	*rowIndex
	direction  direction
	pairCounts [2]pairCounts
	effects    [maxSeedWidth]mainEffects
	// sums and unions are scratch space.
	sums       [maxSeedWidth][2][]uint16
	unions     [2][]uint64
	candidates []seedPair
	// strongSeedCount is the number of seeds of an excess that are above their quota's strongScore.
	strongSeedCount int
	// coveredCells has a bit for each pair of bins that better candidates include.
	coveredCells []uint64
}

func (s *seedSearch) countPairs(index *rowIndex) {
	s.rowIndex = index
	s.strongSeedCount = 0
	for side := range s.pairCounts {
		s.pairCounts[side].countPairs(index, side)
	}
}

// findSeeds returns the best pairs. The result is valid until the next call.
func (s *seedSearch) findSeeds(d direction) []seedPair {
	s.direction = d
	s.candidates = s.candidates[:0]
	s.estimateEffects()
	for set := s.features[0].end; set < len(s.marginals); set++ {
		for bins := (binRange{set, set + 1}); bins.getWidth() <= s.getMaxWidth() && s.isOrdered(bins); bins.end++ {
			s.scanPairs(bins)
		}
	}
	pairs := s.verifyCandidates()
	sortPairs(pairs)
	for rank, pair := range pairs {
		if !seedQuotas[d].admitsPair(pair, rank) {
			return pairs[:rank]
		}
		if d == excess && pair.getScore() > seedQuotas[d].strongScore {
			s.strongSeedCount++
		}
	}
	return pairs
}

// sortPairs sorts by decreasing score.
func sortPairs(pairs []seedPair) {
	slices.Sort(pairs)
	slices.Reverse(pairs)
}

// getMaxWidth keeps a deficit to single bins: it is only significant in a large subgroup.
func (s *seedSearch) getMaxWidth() int {
	if s.direction == deficit {
		return 1
	}
	return maxSeedWidth
}

func (s *seedSearch) estimateEffects() {
	for index := range s.getMaxWidth() {
		effects := &s.effects[index]
		effects.unbounded = resizeBuffer(effects.unbounded, len(s.marginals))
		effects.bounded = resizeBuffer(effects.bounded, len(s.marginals))
		for set := range s.marginals {
			effect := float32(math.NaN())
			if bins := (binRange{set, set + index + 1}); s.isOrdered(bins) {
				effect = float32(
					unpackTally(sumTallies(s.marginals[bins.start:bins.end]), s.direction).estimateOddsRatio(),
				)
			}
			effects.unbounded[set] = effect
			effects.bounded[set] = min(max(effect, minMainEffect), maxMainEffect)
		}
	}
}

// scanPairs pairs second with the bin ranges of all earlier features.
func (s *seedSearch) scanPairs(second binRange) {
	setCount := s.features[s.featureOfSet[second.start]].start
	// addCounts reads whole blocks, even beyond the lengths of its arguments.
	addCounts := func(buffer *[]uint16, first, second []uint16) []uint16 {
		*buffer = resizeBuffer(*buffer, padToBlocks(setCount)+1)
		bitset.AddCounts((*buffer)[:padToBlocks(setCount)], first, second)
		return *buffer
	}
	var counts [2][]uint16
	for side := range counts {
		counts[side] = s.pairCounts[side].getCounts(second.start)
		for set := second.start + 1; set < second.end; set++ {
			counts[side] = addCounts(&s.sums[0][side], counts[side], s.pairCounts[side].getCounts(set))
		}
	}
	s.collectCandidates(1, second, counts[1][:setCount], counts[0])
	if s.getMaxWidth() > 1 {
		for side, narrow := range counts {
			counts[side] = addCounts(&s.sums[1][side], narrow, narrow[1:])
		}
		s.collectCandidates(maxSeedWidth, second, counts[1][:setCount-1], counts[0])
	}
}

// collectCandidates scores the pairs of second with the bin ranges of the given width. hits and misses are
// their counts inside and outside the class.
func (s *seedSearch) collectCandidates(width int, second binRange, hits, misses []uint16) {
	misses = misses[:len(hits)]
	sampleOdds := float32(s.sampleOdds)
	if s.direction == deficit {
		hits, misses, sampleOdds = misses, hits, 1/sampleOdds
	}
	effects, secondEffect := s.effects[width-1].bounded, s.effects[second.getWidth()-1].bounded[second.start]
	for set := 0; ; set++ {
		set = bitset.FindExcess(hits, misses, effects, secondEffect*sampleOdds, minChiSquared[s.direction], set)
		if set == len(hits) {
			return
		}
		// The prior lowers the chi-squared statistic of a few rows, which overstates their evidence.
		const priorRowCount = 8
		// The sample of a pure pair has little evidence against a larger ratio than maxSampledRatio,
		// which a trigger that fills a rare bin gives to that bin.
		const maxSampledRatio = 4
		first := binRange{set, set + width}
		hitCount := float32(hits[set])
		missCount := float32(misses[set])
		odds := min(s.getExplainedRatio(first, second), maxSampledRatio) * sampleOdds
		if surplus := hitCount - odds*missCount; surplus > 0 {
			s.candidates = append(s.candidates,
				newSeedPair(first, second, surplus*surplus/(2*odds*(hitCount+missCount+priorRowCount))))
		}
	}
}

// getExplainedRatio returns the odds ratio that a pair is expected to have without an interaction.
func (s *seedSearch) getExplainedRatio(first, second binRange) float32 {
	a := &s.effects[first.getWidth()-1]
	b := &s.effects[second.getWidth()-1]
	return max(a.bounded[first.start]*b.bounded[second.start], a.unbounded[first.start], b.unbounded[second.start])
}

// verifyCandidates returns the best candidates that overlap no better one, scored over all rows.
func (s *seedSearch) verifyCandidates() []seedPair {
	sortPairs(s.candidates)
	s.coveredCells = resizeBuffer(s.coveredCells, bitset.ComputeWordCount(len(s.marginals)*len(s.marginals)))
	clear(s.coveredCells)
	for index, union := range s.unions {
		s.unions[index] = resizeBuffer(union, len(s.occupied))
	}
	pairs := s.candidates[:0]
	for _, pair := range s.candidates {
		if !candidateQuotas[s.direction].admitsPair(pair, len(pairs)) {
			break
		}
		if first, second := pair.getBins(); s.coverCells(first, second) {
			score := s.tallyPair(first, second).scoreExcess(float64(s.getExplainedRatio(first, second)), 0)
			pairs = append(pairs, newSeedPair(first, second, float32(max(score, 0))))
		}
	}
	return pairs
}

// coverCells adds the pairs of bins to coveredCells, unless it holds any of them.
func (s *seedSearch) coverCells(first, second binRange) (isAdded bool) {
	cells := make([]int, 0, maxSeedWidth*maxSeedWidth)
	for set := first.start; set < first.end; set++ {
		for other := second.start; other < second.end; other++ {
			cell := set*len(s.marginals) + other
			cells = append(cells, cell)
			if s.coveredCells[cell/bitset.WordSize]>>(cell%bitset.WordSize)&1 != 0 {
				return false
			}
		}
	}
	for _, cell := range cells {
		s.coveredCells[cell/bitset.WordSize] |= 1 << (cell % bitset.WordSize)
	}
	return true
}

func (s *seedSearch) tallyPair(first, second binRange) tally {
	packed := s.tallyIntersection(s.selectBins(s.unions[0], first), s.selectBins(s.unions[1], second))
	return unpackTally(packed, s.direction)
}
