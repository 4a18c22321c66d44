package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/consensus/robust"
	"cirrus.example/cirrus/internal/consensus/softlabel"
	"cirrus.example/cirrus/internal/parallel"
	"cirrus.example/cirrus/internal/schema"
)

const (
	// A fit reads up to maxSampleRowCount rows of each publisher. With many publishers or classes
	// it reads fewer, down to minSampleRowCount, to keep rows times classes within maxLogitCount.
	minSampleRowCount, maxSampleRowCount, maxLogitCount = 1000, 20_000, 8_000_000
	// The limits on the number of bins of a column, besides the missing bin.
	pairedBinCount, fineNumberBinCount, fineCategoryBinCount = 4, 20, 64
	coarseNumberBinCount, coarseCategoryBinCount             = 8, 16
	// minBinShare is the least share of all rows in one bin.
	minBinShare = 0.0005
)

// binnedColumn holds the nested bins that all publishers share for one column.
type binnedColumn struct {
	shares binning.Histogram
	// Interactions use paired, and the network uses coarse and fine.
	paired, coarse, fine binning.Bins
}

// sumShares returns the share of the rows in each of bins.
func (c *binnedColumn) sumShares(bins *binning.Bins) []float64 {
	shares := make([]float64, bins.Count)
	for code, share := range c.shares {
		shares[bins.OfCode[code]] += share
	}
	return shares
}

// pool is the input of a fit.
type pool struct {
	schema        *schema.Schema
	colluderCount int
	// samples holds one batch for each publisher.
	samples []*batch.Batch
	columns []binnedColumn
}

// Fit requires more than 2*colluderCount publishers, each with at least one row.
func Fit(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) *Model {
	p := &pool{
		schema: tableSchema, colluderCount: colluderCount,
		samples: make([]*batch.Batch, len(publishers)), columns: make([]binnedColumn, len(tableSchema.Columns)),
	}
	rowCount := min(max(maxLogitCount/len(publishers)/tableSchema.ClassCount(), minSampleRowCount), maxSampleRowCount)
	parallel.RunTasks(len(publishers), func(index int) { p.samples[index] = sampleRows(tableSchema, publishers[index], rowCount) })
	parallel.RunTasks(len(p.columns), p.chooseBins)

	model := &Model{schema: tableSchema, stored: storedModel{Schema: tableSchema.Digest(), Terms: p.fitLabelTerms()}}
	model.stored.Network, model.stored.Outputs = p.fitNetwork()
	model.fitIntercepts(p.getPrevalences())
	return model
}

// sampleRows takes evenly spaced rows, so that each of a publisher's generators contributes.
func sampleRows(tableSchema *schema.Schema, batches []*batch.Batch, maxRowCount int) *batch.Batch {
	total := 0
	for _, b := range batches {
		total += b.RowCount
	}
	sample := batch.New(tableSchema, min(total, maxRowCount))
	batchStart, filled := 0, 0
	for _, b := range batches {
		var rows []int
		for next := filled; next*total/sample.RowCount < batchStart+b.RowCount; next++ {
			rows = append(rows, next*total/sample.RowCount-batchStart)
		}
		for column, codes := range b.Columns {
			for index, row := range rows {
				sample.Columns[column][filled+index] = codes[row]
			}
		}
		batchStart, filled = batchStart+b.RowCount, filled+len(rows)
	}
	return sample
}

func (p *pool) chooseBins(index int) {
	column, binned := &p.schema.Columns[index], &p.columns[index]
	codeCount := column.LevelCount() + 1
	if index == p.schema.LabelIndex() {
		codeCount--
	}
	var counts [][]float64
	for _, sample := range p.samples {
		counts = append(counts, countCells(sample.Columns[index], codeCount))
	}
	copy(binned.shares[:], p.combineCounts(counts))
	coarseBinCount, fineBinCount := coarseCategoryBinCount, fineCategoryBinCount
	if column.IsNumeric() {
		coarseBinCount, fineBinCount = coarseNumberBinCount, fineNumberBinCount
	}
	hierarchy := binning.NewHierarchy(column, &binned.shares, fineBinCount, minBinShare)
	binned.paired = hierarchy.SelectBins(pairedBinCount)
	binned.coarse, binned.fine = hierarchy.SelectBins(coarseBinCount), hierarchy.SelectBins(fineBinCount)
}

func (p *pool) getPrevalences() []float64 {
	return p.columns[p.schema.LabelIndex()].shares[:p.schema.ClassCount()]
}

// findMedianRowCount returns the size of a typical publisher's sample.
func (p *pool) findMedianRowCount() float64 {
	var rowCounts []float64
	for _, sample := range p.samples {
		rowCounts = append(rowCounts, float64(sample.RowCount))
	}
	return robust.ComputeMedian(rowCounts)
}

// fitIntercepts makes the mean probabilities of rendered rows equal to prevalences.
func (m *Model) fitIntercepts(prevalences []float64) {
	const rowCount, maxIterationCount, maxIntercept = 10_000, 100, 60
	logits := m.sumTerms(m.drawFeatures([32]byte{}, rowCount))
	intercepts := make([]float64, len(prevalences))
	m.stored.Intercepts = quantizeLogits(intercepts)
	for range maxIterationCount {
		means, largestError := make([]float64, len(prevalences)), 0.0
		for index, probability := range softlabel.ComputeProbabilities(m.addIntercepts(slices.Clone(logits)), len(means)) {
			means[index%len(means)] += float64(probability) / rowCount
		}
		for class, prevalence := range prevalences {
			intercepts[class] = min(max(intercepts[class]+math.Log(prevalence/means[class]), -maxIntercept), maxIntercept)
			largestError = max(largestError, math.Abs(prevalence-means[class])/(prevalence+1e-4))
		}
		m.stored.Intercepts = quantizeLogits(intercepts)
		if largestError < 1.0/softlabel.LogitUnit {
			return
		}
	}
}

func quantizeLogits(logits []float64) []int16 {
	quantized := make([]int16, len(logits))
	for index, logit := range logits {
		quantized[index] = int16(min(max(math.Round(logit*softlabel.LogitUnit), math.MinInt16), math.MaxInt16))
	}
	return quantized
}
