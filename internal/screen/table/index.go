package table

import (
	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/bitset"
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

// rowIndex holds the set of rows in each bin. The bins follow the batch's own distribution, so a
// specialist hospital is searched at the same resolution as any other.
type rowIndex struct {
	riskOrder
	features     []indexedFeature
	featureOfSet []int
	sets         []uint64
	// sortedCodes holds each feature's codes in the order of the sets' bits.
	sortedCodes []byte
}

func (x *rowIndex) chooseBins(rows *countedRows) {
	x.features, x.featureOfSet = x.features[:0], x.featureOfSet[:0]
	for feature, index := range rows.features {
		column, binCount := &rows.schema.Columns[index], categoryBinCount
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

// indexRows fills the sets, with the rows in the order of their risk of class.
func (x *rowIndex) indexRows(rows *countedRows, class int, model *classModel) {
	x.sortRows(rows, class, model)
	wordCount := len(x.weights)
	x.sets = resizeBuffer(x.sets, len(x.featureOfSet)*wordCount)
	x.sortedCodes = resizeBuffer(x.sortedCodes, len(x.features)*wordCount*bitset.WordSize)
	columns := make([][]byte, len(rows.features))
	for index, column := range rows.features {
		columns[index] = rows.columns[column]
	}
	bitset.GatherColumns(x.sortedCodes, columns, x.rowOfBit)
	for index := range x.features {
		feature, sorted := &x.features[index], x.getSortedCodes(index)
		bitset.Partition(x.sets[feature.start*wordCount:feature.end*wordCount], sorted, &feature.bins.OfCode)
	}
	for word, occupied := range x.occupied {
		for index := word; ^occupied != 0 && index < len(x.sets); index += wordCount {
			x.sets[index] &= occupied
		}
	}
}

func (x *rowIndex) getSortedCodes(feature int) []byte {
	length := len(x.weights) * bitset.WordSize
	return x.sortedCodes[feature*length:][:length]
}

func (x *rowIndex) getSet(index int) []uint64 { return x.sets[index*len(x.weights):][:len(x.weights)] }

// tallySets sets tallies[i] to the packed tally of the rows of mask in set start+i.
func (x *rowIndex) tallySets(tallies, mask []uint64, start int) {
	bitset.SumIntersections(tallies, x.sets[start*len(mask):], mask, x.weights)
}

func intersectSets(output, first, second []uint64) {
	first, second = first[:len(output)], second[:len(output)]
	for word := range output {
		output[word] = first[word] & second[word]
	}
}
