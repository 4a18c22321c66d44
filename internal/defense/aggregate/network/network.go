// Package network fits the Bayesian network from which the table view draws its rows.
//
// The publishers vote on the joint distribution of each two columns. The network is then built one
// column at a time, on rows drawn from its own earlier columns, so that it reproduces those pairs.
// That second stage reads no published row, and its cost does not grow with the publishers.
package network

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/robust"
	"cirrus.example/cirrus/internal/numeric/sampler"
)

const (
	// The limits on the number of bins of a column, besides the missing bin.
	fineNumberBinCount     = 32
	coarseNumberBinCount   = 20
	fineCategoryBinCount   = 64
	coarseCategoryBinCount = 16
	// minBinShare is the least share of all rows in one bin.
	minBinShare = 0.0005
	// minShare keeps a distribution defined even if the publishers have no cell in common.
	minShare = 1e-12
)

// partition is a column at one resolution.
type partition struct {
	binning.Bins
	column int
	// shares holds the winsorized share of each bin.
	shares []float64
}

// binnedColumn holds the nested bins that all publishers share for one column.
type binnedColumn struct {
	isNumeric    bool
	codeShares   []float64
	coarse, fine partition
}

// fitInput is the input of a fit.
type fitInput struct {
	colluderCount int
	// samples holds one batch for each publisher, and typicalRowCount is their median size.
	samples         []*batch.Batch
	typicalRowCount float64
	columns         []binnedColumn
}

// Fit returns the distribution of the rows, and the variable that holds each column. samples has
// more than 2*colluderCount batches, none empty, and shares[column][code] is their consensus.
func Fit(samples []*batch.Batch, shares [][]float64, colluderCount int) (network sampler.Network, outputs []int) {
	p := &fitInput{colluderCount: colluderCount, samples: samples, columns: make([]binnedColumn, len(shares))}
	var rowCounts []float64
	for _, sample := range samples {
		rowCounts = append(rowCounts, float64(sample.RowCount))
	}
	p.typicalRowCount = robust.ComputeMedian(rowCounts)
	parallel.RunTasks(len(shares), func(column int) { p.columns[column] = p.binColumn(column, shares[column]) })

	pairs := p.voteOnAllPairs()
	families := p.chooseFamilies(pairs)
	b := newBuilder(p, pairs)
	for _, f := range families {
		b.appendColumn(f)
	}
	return b.network, b.outputs
}

func (p *fitInput) binColumn(index int, codeShares []float64) binnedColumn {
	column := &p.samples[0].Schema.Columns[index]
	coarseBinCount := coarseCategoryBinCount
	fineBinCount := fineCategoryBinCount
	if column.IsNumeric() {
		coarseBinCount = coarseNumberBinCount
		fineBinCount = fineNumberBinCount
	}
	var histogram binning.Histogram
	copy(histogram[:], codeShares)
	hierarchy := binning.NewHierarchy(column, &histogram, fineBinCount, minBinShare)
	return binnedColumn{
		isNumeric:  column.IsNumeric(),
		codeShares: codeShares,
		coarse:     p.newPartition(index, hierarchy.SelectBins(coarseBinCount)),
		fine:       p.newPartition(index, hierarchy.SelectBins(fineBinCount)),
	}
}

// newPartition winsorizes by bin. The sum of a bin's winsorized codes can be far from that.
func (p *fitInput) newPartition(column int, bins binning.Bins) partition {
	counts := make([][]float64, len(p.samples))
	for publisher, sample := range p.samples {
		var codeCounts [256]uint32
		for _, code := range sample.Columns[column] {
			codeCounts[code]++
		}
		counts[publisher] = make([]float64, bins.Count)
		for code, count := range codeCounts {
			counts[publisher][bins.OfCode[code]] += float64(count)
		}
	}
	return partition{Bins: bins, column: column, shares: p.combineCounts(counts)}
}

// combineCounts returns each cell's winsorized share of the rows, given counts[publisher][cell], as a
// positive distribution.
func (p *fitInput) combineCounts(counts [][]float64) []float64 {
	shares := make([]float64, len(counts[0]))
	votes := make([]float64, len(p.samples))
	for cell := range shares {
		for publisher, sample := range p.samples {
			votes[publisher] = counts[publisher][cell] / float64(sample.RowCount)
		}
		shares[cell] = robust.ComputeWinsorizedMean(votes, p.colluderCount)
	}
	return normalizeShares(shares)
}

// normalizeShares makes non-negative weights a positive distribution, in place.
func normalizeShares(weights []float64) []float64 {
	floats.AddConst(minShare, weights)
	floats.Scale(1/floats.Sum(weights), weights)
	return weights
}

// computeNormalScores returns the standard normal quantile at the middle of each of a number's ordered bins.
func computeNormalScores(shares []float64) []float64 {
	const maxScore = 3.5
	scores := make([]float64, len(shares))
	total := floats.Sum(shares)
	start := 0.0
	for bin, share := range shares {
		rank := min((start+share/2)/total, 1)
		scores[bin] = min(max(math.Sqrt2*math.Erfinv(2*rank-1), -maxScore), maxScore)
		start += share
	}
	return scores
}
