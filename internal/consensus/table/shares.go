package table

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/consensus/robust"
)

// minShare keeps a distribution defined even if the publishers have no cell in common.
const minShare = 1e-12

// combineCounts returns the positive, normalized result of combineShares for counts[publisher][cell].
func (p *pool) combineCounts(counts [][]float64) []float64 {
	shares := p.combineShares(len(counts[0]), func(publisher int, integers []uint32) {
		for cell, count := range counts[publisher] {
			integers[cell] = uint32(count)
		}
	})
	floats.AddConst(minShare, shares)
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

// combineShares returns each cell's winsorized share of the publishers' rows. countRows must add
// one publisher's rows to counts.
func (p *pool) combineShares(cellCount int, countRows func(publisher int, counts []uint32)) []float64 {
	counts := make([]uint32, len(p.samples)*cellCount)
	for publisher := range p.samples {
		countRows(publisher, counts[publisher*cellCount:][:cellCount])
	}
	shares, votes := make([]float64, cellCount), make([]float64, len(p.samples))
	for cell := range shares {
		for publisher, sample := range p.samples {
			votes[publisher] = float64(counts[publisher*cellCount+cell]) / float64(sample.RowCount)
		}
		shares[cell] = robust.ComputeWinsorizedMean(votes, p.colluderCount)
	}
	return shares
}
