package table

import (
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// A packed tally holds three sums over rows in one uint64, so that tallies add and subtract as
// integers: the row count, the fixed-point probability of the scanned class, and the count in that
// class. A row outside the class thus fits in 32 bits, which halves the multiplications of AVX2.
const (
	countBits       = 17
	countMask       = 1<<countBits - 1
	probabilityUnit = 1 << 12
	// hitUnit is not a power of two, because none satisfies both bounds below.
	hitFactor, hitShift = 7, 43
	hitUnit             = hitFactor << hitShift
	hitMultiplier       = 1<<32/hitFactor + 1
	// These constants overflow, and compilation fails, if a batch can exceed a field.
	_ = uint(countMask - batch.MaxRowCount)
	_ = uint64(hitUnit - (batch.MaxRowCount*probabilityUnit+1)<<countBits)
	_ = uint64(bitset.MaxWeight - hitUnit - probabilityUnit<<countBits)
)

// packRow returns the tally of one row. side is 1 if the row is in the scanned class, and else 0.
func packRow(side int, probability float64) uint64 {
	units := min(max(math.Round(probability*probabilityUnit), 2), probabilityUnit-2)
	return 1 + uint64(units)<<countBits + uint64(side)*hitUnit
}

// countHits is packed / hitUnit, with a cheaper multiplication than the compiler's.
func countHits(packed uint64) uint64 { return packed >> hitShift * hitMultiplier >> 32 }

func sumTallies(tallies []uint64) (sum uint64) {
	for _, packed := range tallies {
		sum += packed
	}
	return sum
}

// direction selects which rows count as hits.
type direction int

const (
	excess  direction = iota // the rows of the scanned class
	deficit                  // all other rows
)

// tally compares the hits in a set of rows with the number that the reference expects.
type tally struct{ rows, hits, expected float64 }

func unpackTally(packed uint64, d direction) tally {
	t := tally{
		rows:     float64(int64(packed & countMask)),
		hits:     float64(int64(countHits(packed))),
		expected: float64(int64((packed-countHits(packed)*hitUnit)>>countBits)) / probabilityUnit,
	}
	return t.orientTally(d)
}

// orientTally converts a tally of the scanned class to direction d.
func (t tally) orientTally(d direction) tally {
	if d == deficit {
		t.hits = t.rows - t.hits
		t.expected = t.rows - t.expected
	}
	return t
}

func (t tally) addTally(other tally) tally {
	return tally{t.rows + other.rows, t.hits + other.hits, t.expected + other.expected}
}

// estimateRate returns the share of hits, which is below 1 and defined without rows.
func (t tally) estimateRate() float64 { return t.hits / (t.rows + 1) }

// estimateOddsRatio returns the observed over the expected odds, shrunk toward 1 for few rows.
func (t tally) estimateOddsRatio() float64 {
	const prior = 2
	return (t.hits + prior) * (t.rows - t.expected + prior) / ((t.expected + prior) * (t.rows - t.hits + prior))
}

// scoreExcess returns the evidence, in nats, that the odds of a hit exceed oddsRatio times the
// expected odds. It may return 0 in place of any result below minScore.
func (t tally) scoreExcess(oddsRatio, minScore float64) float64 {
	if !t.mayExceed(oddsRatio, minScore) {
		return 0
	}
	hitWeight := oddsRatio * t.expected
	return computeDivergence(t.hits, t.rows, hitWeight/(hitWeight+t.rows-t.expected))
}

// mayExceed bounds scoreExcess by the chi-squared statistic, which needs no logarithm or division.
func (t tally) mayExceed(oddsRatio, minScore float64) bool {
	hitWeight := oddsRatio * t.expected
	missWeight := t.rows - t.expected
	surplus := t.hits*missWeight - (t.rows-t.hits)*hitWeight
	return surplus*math.Abs(surplus) > minScore*t.rows*hitWeight*missWeight
}
