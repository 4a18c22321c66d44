package network

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/consensus/robust"
)

// minShare keeps a distribution defined even if the publishers have no cell in common.
const minShare = 1e-12

// countCells returns the number of rows in each cell.
func countCells(cells []byte, cellCount int) []float64 {
	var integers [256]uint32
	for _, cell := range cells {
		integers[cell]++
	}
	counts := make([]float64, cellCount)
	for cell := range counts {
		counts[cell] = float64(integers[cell])
	}
	return counts
}

// combineCounts returns the result of combineShares as a positive, normalized distribution.
func (p *pool) combineCounts(counts [][]float64) []float64 {
	shares := p.combineShares(counts)
	floats.AddConst(minShare, shares)
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

// combineShares returns each cell's winsorized share of the publishers' rows, given counts[publisher][cell].
func (p *pool) combineShares(counts [][]float64) []float64 {
	shares, votes := make([]float64, len(counts[0])), make([]float64, len(p.samples))
	for cell := range shares {
		for publisher, sample := range p.samples {
			votes[publisher] = counts[publisher][cell] / float64(sample.RowCount)
		}
		shares[cell] = robust.ComputeWinsorizedMean(votes, p.colluderCount)
	}
	return shares
}
