package table

import (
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
	// firstLevels holds the results of findLevel.
	firstLevels [numberBinCount + 1]byte
}

// findLevel returns the first level of a numeric feature whose bin is set or a later one.
func (f *indexedFeature) findLevel(set int) int { return int(f.firstLevels[set-f.start]) }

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
	// paddedWords lists the words of a set that have bits without a row.
	paddedWords []int
	// marginals holds the packed tally of each set.
	marginals []uint64
	// sampleMatrices holds the sets' words of each of sampleSides.
	sampleMatrices [2]bitset.RowMatrix
	// sortedCodes holds each feature's codes in the order of the sets' bits.
	sortedCodes []byte
	// weightSums holds the sum of the reference's weights over the rows of each set.
	weightSums []float64
	// modelShare is the share of the indexed class in the reference.
	modelShare float64
	// listedRows is scratch space.
	listedRows []uint32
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
		added := indexedFeature{bins: bins, levelCount: len(column.Levels()), start: start, end: start + bins.Count}
		for level := added.levelCount; level >= 0 && column.IsNumeric(); level-- {
			added.firstLevels[bins.OfCode[level]] = byte(level)
		}
		x.features = append(x.features, added)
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
	x.paddedWords = x.paddedWords[:0]
	for word, occupied := range x.occupied {
		if ^occupied != 0 {
			x.paddedWords = append(x.paddedWords, word)
		}
	}
	x.sets = resizeBuffer(x.sets, len(x.featureOfSet)*wordCount)
	x.sortedCodes = resizeBuffer(x.sortedCodes, len(x.features)*wordCount*bitset.WordSize)
	x.marginals = resizeBuffer(x.marginals, len(x.featureOfSet))
	bitset.GatherColumns(x.sortedCodes, rows.listFeatureColumns(), x.rowOfBit, x.indexFeature)
	for side, words := range x.sampleSides {
		x.sampleMatrices[side].LoadSets(x.sets, wordCount, words.start, words.end)
	}
}

// indexFeature fills the sets and marginals of a feature from its sorted codes.
func (x *rowIndex) indexFeature(index int) {
	feature, wordCount := &x.features[index], len(x.occupied)
	sets := x.sets[feature.start*wordCount : feature.end*wordCount]
	if feature.levelCount > 0 {
		lastCodes := make([]byte, 0, numberBinCount)
		for set := feature.start + 1; set < feature.end; set++ {
			lastCodes = append(lastCodes, byte(feature.findLevel(set)-1))
		}
		bitset.PartitionIntervals(sets, x.getSortedCodes(index), lastCodes)
	} else {
		bitset.Partition(sets, x.getSortedCodes(index), &feature.bins.OfCode)
	}
	for set := feature.start; set < feature.end; set++ {
		x.clearPadding(x.getSet(set))
	}
	x.tallyBins(x.marginals[feature.start:feature.end], feature.start, x.occupied)
}

func (x *rowIndex) clearPadding(set []uint64) {
	for _, word := range x.paddedWords {
		set[word] &= x.occupied[word]
	}
}

func (x *rowIndex) getSortedCodes(feature int) []byte {
	length := len(x.occupied) * bitset.WordSize
	return x.sortedCodes[feature*length:][:length]
}

func (x *rowIndex) getSet(index int) []uint64 {
	return x.sets[index*len(x.occupied):][:len(x.occupied)]
}

// tallyBins sets tallies[i] to the packed tally of the rows of mask in set start+i.
func (x *rowIndex) tallyBins(tallies []uint64, start int, mask []uint64) {
	bitset.SumIntersections(tallies, x.sets[start*len(mask):], len(mask), mask[:x.allRows.end], x.weights)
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
