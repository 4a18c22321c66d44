package table

import (
	"slices"

	"cirrus.example/cirrus/internal/binning"
	"cirrus.example/cirrus/internal/schema"
)

// groupSize is the number of columns that one pass over the rows handles.
const groupSize = 4

// codeCounts holds the number of rows with each code of one column.
type codeCounts [256]uint32

// countedRows is a batch or a window, with the histograms that every check starts from.
type countedRows struct {
	schema      *schema.Schema
	columns     [][]byte
	labels      []byte
	features    []int
	classCounts []int
	// byClass[column*len(classCounts)+class] and totals[column] are unspecified for the label column.
	byClass []codeCounts
	totals  []binning.Histogram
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

// countColumns points r at columns and counts them, reusing r's memory.
func (r *countedRows) countColumns(tableSchema *schema.Schema, columns [][]byte) {
	classCount := tableSchema.ClassCount()
	r.schema, r.columns, r.labels = tableSchema, columns, columns[tableSchema.LabelIndex()]
	r.features, r.classCounts = listFeatures(tableSchema), make([]int, classCount)
	r.byClass, r.totals = resizeBuffer(r.byClass, len(columns)*classCount), resizeBuffer(r.totals, len(columns))
	clear(r.byClass)
	clear(r.totals)
	for _, class := range r.labels {
		r.classCounts[class]++
	}
	for group := range slices.Chunk(r.features, groupSize) {
		r.countGroup(group)
	}
	for _, column := range r.features {
		for class := range classCount {
			for code, count := range r.getCounts(column, class) {
				r.totals[column][code] += float64(count)
			}
		}
	}
}

// countGroup interleaves columns, because a run of equal codes makes each increment wait for the last.
func (r *countedRows) countGroup(group []int) {
	labels, classCount := r.labels, len(r.classCounts)
	getColumn := func(index int) ([]byte, []codeCounts) {
		// The label column, whose counts are never read, pads the last group.
		column := r.schema.LabelIndex()
		if index < len(group) {
			column = group[index]
		}
		return r.columns[column][:len(labels)], r.byClass[column*classCount:][:classCount]
	}
	codes0, counts0 := getColumn(0)
	codes1, counts1 := getColumn(1)
	codes2, counts2 := getColumn(2)
	codes3, counts3 := getColumn(3)
	for row, class := range labels {
		counts0[class][codes0[row]]++
		counts1[class][codes1[row]]++
		counts2[class][codes2[row]]++
		counts3[class][codes3[row]]++
	}
}

// releaseColumns drops the references to the caller's rows.
func (r *countedRows) releaseColumns() { r.columns, r.labels = nil, nil }

func (r *countedRows) getCounts(column, class int) *codeCounts {
	return &r.byClass[column*len(r.classCounts)+class]
}

func (r *countedRows) findMajorityClass() int {
	return slices.Index(r.classCounts, slices.Max(r.classCounts))
}
