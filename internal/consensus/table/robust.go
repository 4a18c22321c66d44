package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

// computeTrimmedMean drops the trimCount largest and smallest values. It sorts values.
func computeTrimmedMean(values []float64, trimCount int) float64 {
	slices.Sort(values)
	kept := values[trimCount : len(values)-trimCount]
	return floats.Sum(kept) / float64(len(kept))
}

// computeMedian sorts values.
func computeMedian(values []float64) float64 { return computeTrimmedMean(values, (len(values)-1)/2) }

// computeWinsorizedMean replaces the trimCount largest and smallest values with the nearest
// remaining ones. It sorts values. Unlike the trimmed mean, it keeps the full share of anything
// that more than trimCount publishers hold alike.
func computeWinsorizedMean(values []float64, trimCount int) float64 {
	slices.Sort(values)
	kept := values[trimCount : len(values)-trimCount]
	return (floats.Sum(kept) + float64(trimCount)*(kept[0]+kept[len(kept)-1])) / float64(len(values))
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
		shares[cell] = computeWinsorizedMean(votes, p.colluderCount)
	}
	return shares
}
