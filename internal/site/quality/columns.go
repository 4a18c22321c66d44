package quality

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	maxBinCount = 24
	// rareRowCount is the size below which a category is comparable to the noise at epsilon 1.
	rareRowCount = 100
	maxPairCount = 10
	// maxPairRowCount bounds the rows over which each correlation is computed.
	maxPairRowCount = 20_000
)

// bin holds the fractions of all real and all synthetic rows in one range or category.
type bin struct {
	Label           string
	Real, Synthetic float64
}

// columnView compares the distributions of one column.
type columnView struct {
	Column  *schema.Column
	Bins    []bin
	Missing bin
	// Low and High label the axis of a numeric column.
	Low, High string
	// Peak is the largest fraction in Bins.
	Peak float64
	// Distance is the total variation distance over Bins and Missing, or that among the cells with a value if it is
	// larger and rareRowCount real cells have one.
	Distance float64
	// Mean is nil unless the column is a number with a real and a synthetic value.
	Mean           *bin
	RareCategories []string

	realCounts, syntheticCounts []int
}

func compareColumn(column *schema.Column, realCodes, syntheticCodes []byte) columnView {
	realCounts := countCodes(realCodes)
	syntheticCounts := countCodes(syntheticCodes)
	view := columnView{Column: column, Peak: 1e-9, realCounts: realCounts, syntheticCounts: syntheticCounts}
	measureBin := func(label string, start, end int) bin {
		measured := bin{
			Label:     label,
			Real:      float64(sumCounts(realCounts[start:end])) / float64(max(len(realCodes), 1)),
			Synthetic: float64(sumCounts(syntheticCounts[start:end])) / float64(len(syntheticCodes)),
		}
		view.Distance += math.Abs(measured.Real-measured.Synthetic) / 2
		return measured
	}
	levelCount := column.LevelCount()
	view.Missing = measureBin("missing", levelCount, levelCount+1)
	for code, value := range column.Values {
		view.Bins = append(view.Bins, measureBin(value, code, code+1))
		if 0 < realCounts[code] && realCounts[code] < rareRowCount {
			view.RareCategories = append(view.RareCategories, value)
		}
	}
	if levels := column.Levels(); levels != nil {
		// The outer bins also hold the tails, so that the axis spans the bulk of the real values.
		low := findQuantile(realCounts[:levelCount], 0.002)
		high := findQuantile(realCounts[:levelCount], 0.998)
		view.Low, view.High = formatLevel(levels[low]), formatLevel(levels[high])
		width := (high-low)/maxBinCount + 1
		for start, end := 0, low+width; start < levelCount; start, end = end, end+width {
			if end > high {
				end = levelCount
			}
			view.Bins = append(
				view.Bins,
				measureBin(formatLevel(levels[start])+" to "+formatLevel(levels[end-1]), start, end),
			)
		}
	}
	for _, measured := range view.Bins {
		view.Peak = max(view.Peak, measured.Real, measured.Synthetic)
	}
	view.comparePresentValues()
	return view
}

// comparePresentValues leaves out the missing cells, which would hide any error in a rarely measured column.
func (c *columnView) comparePresentValues() {
	realCounts, syntheticCounts := c.realCounts[:c.Column.LevelCount()], c.syntheticCounts[:c.Column.LevelCount()]
	if sumCounts(realCounts) == 0 || sumCounts(syntheticCounts) == 0 {
		return
	}
	if c.Column.IsNumeric() {
		c.Mean = &bin{}
		c.Mean.Real, _ = computeMoments(c.Column, realCounts)
		c.Mean.Synthetic, _ = computeMoments(c.Column, syntheticCounts)
	}
	if sumCounts(realCounts) >= rareRowCount {
		distance := 0.0
		for _, measured := range c.Bins {
			distance += math.Abs(measured.Real/(1-c.Missing.Real)-measured.Synthetic/(1-c.Missing.Synthetic)) / 2
		}
		c.Distance = max(c.Distance, distance)
	}
}

// compareCorrelations returns the pairs of numeric or two-valued columns that are most strongly
// correlated in the real rows: those with the label, and the others.
func compareCorrelations(
	tableSchema *schema.Schema,
	realColumns, syntheticColumns [][]byte,
) (labelPairs, otherPairs []bin) {
	for second := range tableSchema.Columns {
		for first := range second {
			a := &tableSchema.Columns[first]
			b := &tableSchema.Columns[second]
			if !isOrdered(a) || !isOrdered(b) {
				continue
			}
			pairs := &otherPairs
			if tableSchema.IsOutcome(first) || tableSchema.IsOutcome(second) {
				pairs = &labelPairs
			}
			*pairs = append(*pairs, bin{
				Label:     a.Name + " × " + b.Name,
				Real:      computeCorrelation(a, b, realColumns[first], realColumns[second]),
				Synthetic: computeCorrelation(a, b, syntheticColumns[first], syntheticColumns[second]),
			})
		}
	}
	return selectStrongest(labelPairs), selectStrongest(otherPairs)
}

func isOrdered(column *schema.Column) bool {
	return column.Type != schema.TypeCourseID && (column.IsNumeric() || column.LevelCount() == 2)
}

// comparePersistence returns the measurements of courses that are most strongly correlated with their previous step.
func comparePersistence(courseSchema *schema.Schema, realColumns, syntheticColumns [][]byte) (pairs []bin) {
	for _, index := range courseSchema.Course().MeasurementIndexes {
		column := &courseSchema.Columns[index]
		measurePersistence := func(columns [][]byte) float64 {
			var earlier, later []byte
			for row, codes := 1, columns[index]; row < len(codes); row++ {
				if max(codes[row-1], codes[row]) != column.MissingCode() &&
					columns[schema.CourseIDIndex][row] != schema.FirstStepCode {
					earlier, later = append(earlier, codes[row-1]), append(later, codes[row])
				}
			}
			return computeCorrelation(column, column, earlier, later)
		}
		if isOrdered(column) {
			pairs = append(
				pairs,
				bin{column.Name, measurePersistence(realColumns), measurePersistence(syntheticColumns)},
			)
		}
	}
	return selectStrongest(pairs)
}

func selectStrongest(pairs []bin) []bin {
	slices.SortStableFunc(pairs, func(a, b bin) int { return cmp.Compare(math.Abs(b.Real), math.Abs(a.Real)) })
	return pairs[:min(len(pairs), maxPairCount)]
}

// computeCorrelation returns the correlation of codes where both are present, or zero if it is
// undefined or rests on few rows.
func computeCorrelation(a, b *schema.Column, aCodes, bCodes []byte) float64 {
	var aValues, bValues []float64
	for row := 0; row < len(aCodes); row += (len(aCodes)-1)/maxPairRowCount + 1 {
		if aCodes[row] != a.MissingCode() && bCodes[row] != b.MissingCode() {
			aValues = append(aValues, float64(aCodes[row]))
			bValues = append(bValues, float64(bCodes[row]))
		}
	}
	correlation := stat.Correlation(aValues, bValues, nil)
	if len(aValues) >= rareRowCount && !math.IsNaN(correlation) {
		return correlation
	}
	return 0
}
