package table

// term is one summand of the label model: a logit for each class in each cell of one or two columns.
type term struct {
	cells cellMap
	basis basis
	// The first orderedCount cells are adjacent intervals of a number.
	orderedCount int
	// shares holds the consensus share of the rows in each cell.
	shares []float64
	// pairVariance is the prior variance of a pair's weights, relative to 1/pairRidge.
	pairVariance float64
	// logits[class] is nil for a class that has not been fitted.
	logits [][]float64
}

func (p *pool) newColumnTerm(column int) *term {
	bins := &p.columns[column].fine
	t := &term{
		cells: cellMap{[]int{column}, [][256]byte{bins.OfCode}}, basis: p.buildColumnBasis(column, bins),
		shares: p.columns[column].sumShares(bins), logits: make([][]float64, p.schema.ClassCount()),
	}
	if p.schema.Columns[column].IsNumeric() {
		t.orderedCount = bins.Count - 1
	}
	return t
}

func (p *pool) newPairTerm(first, second int) *term {
	major, minor := p.columns[first].paired, p.columns[second].paired
	features := multiplyBases(p.buildColumnBasis(first, &major), p.buildColumnBasis(second, &minor))
	for code := range major.OfCode {
		major.OfCode[code] *= byte(minor.Count)
	}
	cells, buffer := cellMap{[]int{first, second}, [][256]byte{major.OfCode, minor.OfCode}}, make([]byte, maxSampleRowCount)
	var counts [][]float64
	for _, sample := range p.samples {
		counts = append(counts, countCells(cells.findCells(buffer, sample), major.Count*minor.Count))
	}
	return &term{cells: cells, basis: features, shares: p.combineShares(counts), pairVariance: 1, logits: make([][]float64, p.schema.ClassCount())}
}

func (t *term) isPair() bool { return len(t.cells.Columns) > 1 }

// sumSquaredLogits returns the mean square of the rows' logits, summed over the classes.
func (t *term) sumSquaredLogits() (sum float64) {
	for _, logits := range t.logits {
		for cell, logit := range logits {
			sum += t.shares[cell] * logit * logit
		}
	}
	return sum
}
