package course

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// startMapTotal is the last element of a StartMap's distribution functions.
const startMapTotal = 1 << 30

// StartMap replaces a drawn start time by the same quantile of another distribution. A table's chain loses start times
// that are rare and spread thinly. The map restores them, and keeps the order of the starts, and so their ties to the
// static columns.
type StartMap struct {
	// Drawn[time] and Expected[time] are the shares of the starts up to that time, in units of 1/startMapTotal.
	Drawn    []uint32 `json:"drawn"`
	Expected []uint32 `json:"expected"`
}

// fitStartMap returns the map from the starts of drawStatic to those of m.Shares, or nil if all courses have one start.
func (m *Model) fitStartMap(drawStatic DrawStaticFunc) *StartMap {
	const sampleSize = 200_000
	if m.IsSurvival() || m.findCommonStart() != nil {
		return nil
	}
	column := len(m.StaticIndexes)
	drawn := m.CountStaticShares(drawStatic([32]byte{}, sampleSize))[column]
	return &StartMap{accumulateShares(drawn[:m.MaxTime+1]), accumulateShares(m.Shares.Static[column][:m.MaxTime+1])}
}

// findCommonStart returns the start time that all courses have, or nil.
func (m *Model) findCommonStart() *byte {
	starts := m.Shares.Static[len(m.StaticIndexes)]
	if start := floats.MaxIdx(starts[:len(starts)-1]); !m.IsSurvival() && starts[start] > 1-tailShare {
		return new(byte(start))
	}
	return nil
}

func accumulateShares(shares []float64) (cumulative []uint32) {
	sums := floats.CumSum(make([]float64, len(shares)), shares)
	total := max(sums[len(sums)-1], math.SmallestNonzeroFloat64)
	for _, sum := range sums[:len(sums)-1] {
		cumulative = append(cumulative, uint32(sum/total*startMapTotal))
	}
	return append(cumulative, startMapTotal)
}

func (m *StartMap) isValid(d *Design) bool {
	for _, cumulative := range [][]uint32{m.Drawn, m.Expected} {
		if len(cumulative) != d.MaxTime+1 || !slices.IsSorted(cumulative) || cumulative[d.MaxTime] != startMapTotal {
			return false
		}
	}
	return !d.IsSurvival()
}

// replaceStarts maps starts, of which none is missing, in place.
func (m *StartMap) replaceStarts(starts []byte, random *rand.ChaCha8) {
	for row, start := range starts {
		low := uint32(0)
		if start > 0 {
			low = m.Drawn[start-1]
		}
		quantile := low + uint32(random.Uint64()>>32*uint64(m.Drawn[start]-low)>>32)
		time, _ := slices.BinarySearch(m.Expected, min(quantile+1, startMapTotal))
		starts[row] = byte(time)
	}
}
