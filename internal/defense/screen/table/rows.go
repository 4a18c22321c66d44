package table

import (
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/binning"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// codeCounts holds the number of rows with each code of one column.
type codeCounts [256]uint32

// countedRows is a batch or a window, with the histograms that every check starts from.
type countedRows struct {
	schema      *schema.Schema
	columns     [][]byte
	labels      []byte
	features    []int
	rowCount    int
	classCounts []int
	// byClass[column*len(classCounts)+class] and totals[column] are unspecified for the label column.
	byClass []codeCounts
	totals  []binning.Histogram
	// ownRisks[class] is nil until a search has scored the rows by their own model of that class.
	ownRisks []*bucketCounts
	// groupCounts is scratch space.
	groupCounts [][bitset.TileSize][256]uint32
}

// listFeatures returns the indexes of all columns but the label.
func listFeatures(tableSchema *schema.Schema) []int {
	features := make([]int, 0, len(tableSchema.Columns))
	for column := range tableSchema.Columns {
		if column != tableSchema.LabelIndex() {
			features = append(features, column)
		}
	}
	return features
}

// resizeBuffer returns a slice of the given length with unspecified contents.
func resizeBuffer[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// countColumns points r at columns and counts them, reusing r's memory. Labels must be below classCount.
func (r *countedRows) countColumns(tableSchema *schema.Schema, columns [][]byte, classCount int) {
	r.resetCounts(tableSchema, classCount)
	r.columns, r.labels = columns, columns[tableSchema.LabelIndex()]
	r.rowCount = len(r.labels)
	for group := range slices.Chunk(r.features, bitset.TileSize) {
		r.countGroup(group)
	}
}

// resetCounts leaves byClass unspecified, and the other counts zero.
func (r *countedRows) resetCounts(tableSchema *schema.Schema, classCount int) {
	r.schema = tableSchema
	r.features = listFeatures(tableSchema)
	r.rowCount = 0
	r.classCounts = make([]int, classCount)
	r.ownRisks = make([]*bucketCounts, classCount)
	r.byClass = resizeBuffer(r.byClass, len(tableSchema.Columns)*classCount)
	r.totals = resizeBuffer(r.totals, len(tableSchema.Columns))
	clear(r.totals)
}

func (r *countedRows) countGroup(group []int) {
	var columns [bitset.TileSize][]byte
	for index, column := range group {
		columns[index] = r.columns[column]
	}
	r.groupCounts = resizeBuffer(r.groupCounts, len(r.classCounts))
	clear(r.groupCounts)
	bitset.CountByClass(r.groupCounts, r.labels, columns[:len(group)])
	for class := range r.classCounts {
		for index, column := range group {
			counts := r.getCounts(column, class)
			totals := &r.totals[column]
			rowCount := 0
			*counts = r.groupCounts[class][index]
			for code, count := range counts {
				totals[code] += float64(count)
				rowCount += int(count)
			}
			r.classCounts[class] = rowCount
		}
	}
}

// releaseColumns drops the references to the caller's rows.
func (r *countedRows) releaseColumns() { r.columns, r.labels = nil, nil }

func (r *countedRows) listFeatureColumns() [][]byte {
	columns := make([][]byte, len(r.features))
	for index, column := range r.features {
		columns[index] = r.columns[column]
	}
	return columns
}

func (r *countedRows) getCounts(column, class int) *codeCounts {
	return &r.byClass[column*len(r.classCounts)+class]
}

// binSums holds each bin's rows of one class, and of all.
type binSums struct{ inside, total [256]float64 }

// sumBins sets the first bins.Count sums. It adds a run of codes of one bin in registers.
func (r *countedRows) sumBins(sums *binSums, bins *binning.Bins, column, class int) {
	clear(sums.inside[:bins.Count])
	clear(sums.total[:bins.Count])
	counts, totals, binOfCode := r.getCounts(column, class), &r.totals[column], bins.OfCode[:r.countCodes(column)]
	for code := 0; code < len(binOfCode); {
		bin, inside, total := binOfCode[code], uint32(0), 0.0
		for ; code < len(binOfCode) && binOfCode[code] == bin; code++ {
			inside += counts[byte(code)]
			total += totals[byte(code)]
		}
		sums.inside[bin] += float64(inside)
		sums.total[bin] += total
	}
}

// countCodes returns the number of codes of a feature, the missing code included.
func (r *countedRows) countCodes(column int) int { return r.schema.Columns[column].LevelCount() + 1 }

func (r *countedRows) findMajorityClass() int {
	return slices.Index(r.classCounts, slices.Max(r.classCounts))
}

func (r *countedRows) computeOdds(class int) float64 {
	return float64(r.classCounts[class]) / float64(r.rowCount-r.classCounts[class])
}
