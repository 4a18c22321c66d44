package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// term is one summand of the label model: a logit for each class in each cell of one or two columns.
type term struct {
	cells     cellMap
	cellCount int
	// minorCount is the number of bins of the second column of a pair, and otherwise zero.
	minorCount int
	// The first orderedCount cells are adjacent intervals of a number.
	orderedCount int
	// shares holds the consensus share of the rows in each cell.
	shares []float64
	// logits[class] is nil for a class that has not been fitted.
	logits [][]float64
}

func (p *pool) newColumnTerm(column int) *term {
	bins := &p.columns[column].fine
	t := &term{cells: cellMap{[]int{column}, [][256]byte{bins.OfCode}}, cellCount: bins.Count, logits: make([][]float64, p.schema.ClassCount())}
	if p.schema.Columns[column].IsNumeric() {
		t.orderedCount = bins.Count - 1
	}
	return t
}

func (p *pool) newPairTerm(first, second int) *term {
	major, minor := p.columns[first].paired, p.columns[second].paired
	for code := range major.OfCode {
		major.OfCode[code] *= byte(minor.Count)
	}
	cells := cellMap{[]int{first, second}, [][256]byte{major.OfCode, minor.OfCode}}
	return &term{cells: cells, cellCount: major.Count * minor.Count, minorCount: minor.Count, logits: make([][]float64, p.schema.ClassCount())}
}

func (t *term) isPair() bool { return t.minorCount > 0 }

// centerLogits returns a copy of logits whose weighted mean is zero.
func centerLogits(logits, weights []float64) []float64 {
	centered := slices.Clone(logits)
	floats.AddConst(-stat.Mean(logits, weights), centered)
	return centered
}

// removeMainEffects centers a pair's logits in every bin of both columns. Otherwise each pair that
// includes a column would give colluders one more vote on that column's own effect.
func (t *term) removeMainEffects(logits, weights []float64) {
	centerCells := func(start, end, stride int) {
		var sum, weight float64
		for cell := start; cell < end; cell += stride {
			sum += weights[cell] * logits[cell]
			weight += weights[cell]
		}
		for cell := start; cell < end; cell += stride {
			logits[cell] -= sum / weight
		}
	}
	const iterationCount = 4
	for iteration := 0; t.isPair() && iteration < iterationCount; iteration++ {
		for start := 0; start < t.cellCount; start += t.minorCount {
			centerCells(start, start+t.minorCount, 1)
		}
		for start := range t.minorCount {
			centerCells(start, t.cellCount, t.minorCount)
		}
	}
}
