package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/robust"
)

// maxTailFactor limits what colluders can add to a level of a tail.
const maxTailFactor = 2

// tailBounds are the shares of a number's observed cells at which the blocks of each tail end, from the outside in.
var tailBounds = []float64{0.005, 0.025}

// restoreTails takes the winsorized shares of a number's levels, and raises each block of its tails to the winsorized
// share of that block. Publishers agree on a thin tail's size, but noise decides which levels it has at each, so
// winsorizing each level alone removes a part of it.
func (p *fitInput) restoreTails(column int, shares []float64) {
	total, levels := floats.Sum(shares), make([]int, len(shares))
	for level := range levels {
		levels[level] = level
	}
	for range 2 {
		end, tailShare := 0, 0.0
		for _, bound := range tailBounds {
			start, innerShare := end, tailShare
			for ; tailShare+shares[levels[end]] <= bound*total; end++ {
				tailShare += shares[levels[end]]
			}
			if start == end {
				continue
			}
			sums := p.listShares(column, levels[start])
			for _, level := range levels[start+1 : end] {
				floats.Add(sums, p.listShares(column, level))
			}
			factor := robust.ComputeWinsorizedMean(sums, p.colluderCount) / (tailShare - innerShare)
			for _, level := range levels[start:end] {
				shares[level] *= clampValue(factor, 1, maxTailFactor)
			}
		}
		slices.Reverse(levels)
	}
}
