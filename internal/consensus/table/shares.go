package table

import "cirrus.example/cirrus/internal/consensus/robust"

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
