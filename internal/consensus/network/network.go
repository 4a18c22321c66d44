// Package network fits the Bayesian network from which the table view draws its rows. Publishers
// vote on every share and every association, so a few of them cannot decide one.
package network

import (
	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/consensus/robust"
	"cirrus.example/cirrus/internal/generator/table/sampler"
	"cirrus.example/cirrus/internal/schema"
)

const (
	// The limits on the number of bins of a column, besides the missing bin.
	fineNumberBinCount, fineCategoryBinCount     = 20, 64
	coarseNumberBinCount, coarseCategoryBinCount = 8, 16
	// minBinShare is the least share of all rows in one bin.
	minBinShare       = 0.0005
	maxSampleRowCount = 20_000
)

// binnedColumn holds the nested bins that all publishers share for one column.
type binnedColumn struct {
	shares       binning.Histogram
	coarse, fine binning.Bins
}

// pool is the input of a fit.
type pool struct {
	schema        *schema.Schema
	colluderCount int
	// samples holds one batch for each publisher.
	samples []*batch.Batch
	columns []binnedColumn
}

// Fit returns the distribution of the rows, and the variable that holds each column. samples has
// more than 2*colluderCount batches, none empty, and shares[column][code] is their consensus.
func Fit(samples []*batch.Batch, shares [][]float64, colluderCount int) (network sampler.Network, outputs []int) {
	p := &pool{schema: samples[0].Schema, colluderCount: colluderCount, samples: samples, columns: make([]binnedColumn, len(shares))}
	for index := range p.columns {
		column, binned := &p.schema.Columns[index], &p.columns[index]
		copy(binned.shares[:], shares[index])
		coarseBinCount, fineBinCount := coarseCategoryBinCount, fineCategoryBinCount
		if column.IsNumeric() {
			coarseBinCount, fineBinCount = coarseNumberBinCount, fineNumberBinCount
		}
		hierarchy := binning.NewHierarchy(column, &binned.shares, fineBinCount, minBinShare)
		binned.coarse, binned.fine = hierarchy.SelectBins(coarseBinCount), hierarchy.SelectBins(fineBinCount)
	}
	return p.fitNetwork()
}

// findMedianRowCount returns the size of a typical publisher's sample.
func (p *pool) findMedianRowCount() float64 {
	var rowCounts []float64
	for _, sample := range p.samples {
		rowCounts = append(rowCounts, float64(sample.RowCount))
	}
	return robust.ComputeMedian(rowCounts)
}
