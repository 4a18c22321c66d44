package table

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// The limits on the number of bins of a column, besides the missing bin.
	numberBinCount, categoryBinCount = 8, 24
	minBinRowCount                   = 20
)

// indexedFeature describes one column's part of a rowIndex.
type indexedFeature struct {
	bins binning.Bins
	// levelCount is the number of ordered codes, which is zero for a category column.
	levelCount int
	// The feature's bins are the sets [start, end).
	start, end int
}

// findLevel returns the first level of a numeric feature whose bin is set or a later one.
func (f *indexedFeature) findLevel(set int) int {
	level, _ := slices.BinarySearch(f.bins.OfCode[:f.levelCount], byte(set-f.start))
	return level
}

// findBins returns the bins that overlap the levels [start, end).
func (f *indexedFeature) findBins(start, end int) binRange {
	return binRange{f.start + int(f.bins.OfCode[start]), f.start + int(f.bins.OfCode[end-1]) + 1}
}

// listCodes returns the codes of bins, among the feature's codeCount.
func (f *indexedFeature) listCodes(bins binRange, codeCount int) (codes []byte) {
	for code, bin := range f.bins.OfCode[:codeCount] {
		if set := f.start + int(bin); set >= bins.start && set < bins.end {
			codes = append(codes, byte(code))
		}
	}
	return codes
}

// rowIndex holds the set of rows in each bin. The bins follow the batch's own distribution, so a
// specialist hospital is searched at the same resolution as any other.
type rowIndex struct {
	riskOrder
	features     []indexedFeature
	featureOfSet []int
	sets         []uint64
	// sortedCodes holds each feature's codes in the order of the sets' bits.
	sortedCodes []byte
	// weightSums holds the sum of the reference's weights over the rows of each set.
	weightSums []float64
}

func (x *rowIndex) chooseBins(rows *countedRows) {
	x.features = x.features[:0]
	x.featureOfSet = x.featureOfSet[:0]
	for feature, index := range rows.features {
		column := &rows.schema.Columns[index]
		binCount := categoryBinCount
		if column.IsNumeric() {
			binCount = numberBinCount
		}
		bins := binning.NewHierarchy(column, &rows.totals[index], binCount, minBinRowCount).SelectBins(binCount)
		start := len(x.featureOfSet)
		x.features = append(x.features, indexedFeature{bins, len(column.Levels()), start, start + bins.Count})
		for range bins.Count {
			x.featureOfSet = append(x.featureOfSet, feature)
		}
	}
}

// indexRows fills the sets, with the rows in the order of their risk of class. sampleOffset,
// in [0, 1), selects the sample.
func (x *rowIndex) indexRows(rows *countedRows, class int, model *classModel, sampleOffset float64) {
	x.sortRows(rows, class, model)
	x.sumWeights(rows, model)
	classShare := float64(rows.classCounts[class]) / float64(rows.rowCount)
	x.appendSample(classShare, rows.rowCount, len(x.featureOfSet), sampleOffset)
	wordCount := len(x.occupied)
	x.sets = resizeBuffer(x.sets, len(x.featureOfSet)*wordCount)
	x.sortedCodes = resizeBuffer(x.sortedCodes, len(x.features)*wordCount*bitset.WordSize)
	columns := make([][]byte, len(rows.features))
	for index, column := range rows.features {
		columns[index] = rows.columns[column]
	}
	bitset.GatherColumns(x.sortedCodes, columns, x.rowOfBit)
	for index := range x.features {
		feature := &x.features[index]
		sorted := x.getSortedCodes(index)
		bitset.Partition(x.sets[feature.start*wordCount:feature.end*wordCount], sorted, &feature.bins.OfCode)
	}
	for word, occupied := range x.occupied {
		for index := word; ^occupied != 0 && index < len(x.sets); index += wordCount {
			x.sets[index] &= occupied
		}
	}
}

func (x *rowIndex) getSortedCodes(feature int) []byte {
	length := len(x.occupied) * bitset.WordSize
	return x.sortedCodes[feature*length:][:length]
}

func (x *rowIndex) getSet(index int) []uint64 {
	return x.sets[index*len(x.occupied):][:len(x.occupied)]
}

// tallyBins sets tallies[i] to the packed tally of the rows of mask in set start+i, within words.
func (x *rowIndex) tallyBins(tallies []uint64, start int, mask []uint64, words wordRange) {
	bitset.SumIntersections(tallies, x.sets[start*len(mask)+words.start:], len(mask), mask[words.start:words.end],
		x.weights[words.start:])
}

// tallyIntersection returns the packed tally of the rows in both sets.
func (x *rowIndex) tallyIntersection(first, second []uint64) uint64 {
	var packed [1]uint64
	bitset.SumIntersections(packed[:], first, 0, second[:x.allRows.end], x.weights)
	return packed[0]
}

// binRange is the union of the sets [start, end), which are adjacent bins of one feature.
type binRange struct{ start, end int }

func (r binRange) getWidth() int { return r.end - r.start }

// isOrdered reports whether the range is one bin, or consecutive intervals of a numeric feature.
func (x *rowIndex) isOrdered(bins binRange) bool {
	feature := &x.features[x.featureOfSet[bins.start]]
	return bins.getWidth() == 1 || (feature.levelCount > 0 && bins.end < feature.end)
}

// selectBins returns the set of the rows in bins, for which it may use buffer.
func (x *rowIndex) selectBins(buffer []uint64, bins binRange) []uint64 {
	selected := x.getSet(bins.start)
	for set := bins.start + 1; set < bins.end; set++ {
		bitset.Unite(buffer, selected, x.getSet(set))
		selected = buffer
	}
	return selected
}
