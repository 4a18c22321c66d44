package bitset

import "math/bits"

// CountBlockSize is the number of counts in a vector. Multiples of it are the fastest lengths.
const CountBlockSize = 16

// AddCounts sets each sums[i] to first[i] + second[i].
func AddCounts(sums, first, second []uint16) {
	first, second = first[:len(sums)], second[:len(sums)]
	for index := combineCountsVector(sums, first, second, false); index < len(sums); index++ {
		sums[index] = first[index] + second[index]
	}
}

// SubtractCounts subtracts each subtrahends[i] from counts[i].
func SubtractCounts(counts, subtrahends []uint16) {
	subtrahends = subtrahends[:len(counts)]
	for index := combineCountsVector(counts, counts, subtrahends, true); index < len(counts); index++ {
		counts[index] -= subtrahends[index]
	}
}

// FindExcess returns the first index from start on at which hits/misses exceeds scale times odds with
// a chi-squared statistic above limit, or else len(hits). Odds of NaN are never exceeded.
func FindExcess(hits, misses []uint16, odds []float32, scale, limit float32, start int) int {
	misses = misses[:len(hits)]
	odds = odds[:len(hits)]
	start += skipToExcessVector(hits[start:], misses[start:], odds[start:], scale, limit)
	for index := start; index < len(hits); index++ {
		hitCount := float32(hits[index])
		missCount := float32(misses[index])
		expectedOdds := scale * odds[index]
		surplus := hitCount - float32(expectedOdds*missCount)
		if surplus*surplus > (hitCount+missCount)*expectedOdds*limit && surplus > 0 {
			return index
		}
	}
	return len(hits)
}

// ShareUnit is the fixed-point value of a share of 1.
const ShareUnit = 1 << 16

// LargeShare is a count that DrainLargeShares found, and its index.
type LargeShare struct {
	Index int
	Count uint16
}

// DrainLargeShares sets the counts from firstColumn on to zero, and appends to found each that exceeded share of
// its total by more than margin.
func DrainLargeShares(
	found []LargeShare, counts, totals *[TileSize * 256]uint16, firstColumn int, share, margin uint16,
) []LargeShare {
	for start := 256 * firstColumn; start < len(counts); start += WordSize {
		skippedCount, isLarge := clearSmallShares(counts[start:], totals[start:], share, margin)
		start += skippedCount
		if isLarge == 0 {
			break
		}
		for ; isLarge != 0; isLarge &= isLarge - 1 {
			index := start + bits.TrailingZeros64(isLarge)
			found = append(found, LargeShare{index, counts[index]})
		}
		clear(counts[start:][:WordSize])
	}
	return found
}

// clearSmallShares zeroes blocks of WordSize counts, up to the first that has a count above its limit.
// It returns that block's start and one bit for each such count, or else len(counts) and zero.
func clearSmallShares(counts, totals []uint16, share, margin uint16) (start int, isLarge uint64) {
	if start, isLarge, isDone := clearSmallSharesVector(counts, totals, share, margin); isDone {
		return start, isLarge
	}
	for ; start < len(counts); start += WordSize {
		block := counts[start:][:WordSize]
		for offset, count := range block {
			if uint32(count) > uint32(totals[start+offset])*uint32(share)/ShareUnit+uint32(margin) {
				isLarge |= 1 << offset
			}
		}
		if isLarge != 0 {
			break
		}
		clear(block)
	}
	return start, isLarge
}
