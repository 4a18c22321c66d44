package table

import (
	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/bitset"
)

var (
	// The numbers of bins per column. Every pair of coarse bins is tallied, and the most
	// suspicious pairs are then refined over fine bins.
	coarseBinCount, fineBinCount = 6, 16
	// categoryBinFactor multiplies both for a category column, whose bins cannot form ranges.
	categoryBinFactor = 3
	minBinRowCount    = 20.0
)

// condition selects the rows whose cell of one feature lies in the fine bins [start, end).
// Fine bins are numbered consecutively across the features.
type condition struct{ feature, start, end int }

// indexedFeature describes one column's part of a rowIndex.
type indexedFeature struct {
	bins      binning.Bins
	isNumeric bool
	// The feature has the fine bins [start, end), and its coarse bins end at coarseEnd.
	start, end, coarseEnd int
}

// rowIndex holds the set of rows in each bin. The bins follow the batch's own distribution, so a
// specialist hospital is searched at the same resolution as any other.
type rowIndex struct {
	riskOrder
	features             []indexedFeature
	coarse               []condition
	fineCount            int
	fineSets, coarseSets []uint64
	sortedCodes          []byte
}

func (x *rowIndex) chooseBins(rows *countedRows) {
	x.features, x.coarse, x.fineCount = x.features[:0], x.coarse[:0], 0
	for feature, index := range rows.features {
		column, factor := &rows.schema.Columns[index], 1
		if !column.IsNumeric() {
			factor = categoryBinFactor
		}
		hierarchy := binning.NewHierarchy(column, &rows.totals[index], factor*fineBinCount, minBinRowCount)
		fine, coarse := hierarchy.SelectBins(factor*fineBinCount), hierarchy.SelectBins(factor*coarseBinCount)
		var coarseOfFine [256]byte
		for code := range column.LevelCount() + 1 {
			coarseOfFine[fine.OfCode[code]] = coarse.OfCode[code]
		}
		start := x.fineCount
		for bin := range fine.Count {
			if bin == 0 || coarseOfFine[bin] != coarseOfFine[bin-1] {
				x.coarse = append(x.coarse, condition{feature: feature, start: start + bin})
			}
			x.coarse[len(x.coarse)-1].end = start + bin + 1
		}
		x.fineCount += fine.Count
		x.features = append(x.features, indexedFeature{fine, column.IsNumeric(), start, x.fineCount, len(x.coarse)})
	}
}

// indexRows fills the sets, with the rows in the order of their risk of class.
func (x *rowIndex) indexRows(rows *countedRows, class int, model *classModel) {
	x.sortRows(rows, class, model)
	wordCount := len(x.weights)
	x.fineSets = resizeBuffer(x.fineSets, x.fineCount*wordCount)
	x.coarseSets = resizeBuffer(x.coarseSets, len(x.coarse)*wordCount)
	x.sortedCodes = resizeBuffer(x.sortedCodes, wordCount*bitset.WordSize)
	clear(x.sortedCodes)
	for index, column := range rows.features {
		feature := &x.features[index]
		scatterCodes(x.sortedCodes, rows.columns[column], x.positions)
		bitset.Partition(x.fineSets[feature.start*wordCount:feature.end*wordCount], x.sortedCodes, &feature.bins.OfCode)
	}
	for index, bin := range x.coarse {
		x.selectRows(x.getCoarseSet(index), x.occupied, bin)
	}
}

func scatterCodes(sorted, codes []byte, positions []uint32) {
	positions = positions[:len(codes)]
	for row, code := range codes {
		sorted[positions[row]] = code
	}
}

func (x *rowIndex) getCoarseSet(index int) []uint64 {
	return x.coarseSets[index*len(x.weights):][:len(x.weights)]
}

// selectRows sets output to the rows of mask that satisfy c. output may alias mask.
func (x *rowIndex) selectRows(output, mask []uint64, c condition) {
	bitset.IntersectUnion(output, mask, x.fineSets[c.start*len(mask):c.end*len(mask)])
}

// tallyFineBins sets tallies[i] to the packed tally of the rows of mask in fine bin start+i.
func (x *rowIndex) tallyFineBins(tallies, mask []uint64, start int) {
	bitset.SumIntersections(tallies, x.fineSets[start*len(mask):], mask, x.weights)
}
