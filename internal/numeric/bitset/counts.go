package bitset

// AddCounts sets each sums[i] to first[i] + second[i].
func AddCounts(sums, first, second []uint16) {
	first, second = first[:len(sums)], second[:len(sums)]
	for index := addCountsVector(sums, first, second); index < len(sums); index++ {
		sums[index] = first[index] + second[index]
	}
}

// FindExcess returns the first index from start on at which hits/misses exceeds scale times odds with
// a chi-squared statistic above limit, or else len(hits). Odds of NaN are never exceeded.
func FindExcess(hits, misses []uint16, odds []float32, scale, limit float32, start int) int {
	misses, odds = misses[:len(hits)], odds[:len(hits)]
	for index := start + skipToExcessVector(hits[start:], misses[start:], odds[start:], scale, limit); index < len(hits); index++ {
		hitCount, missCount, expectedOdds := float32(hits[index]), float32(misses[index]), scale*odds[index]
		if surplus := hitCount - float32(expectedOdds*missCount); surplus*surplus > (hitCount+missCount)*expectedOdds*limit && surplus > 0 {
			return index
		}
	}
	return len(hits)
}
