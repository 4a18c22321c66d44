package table

import (
	"math"

	"gonum.org/v1/gonum/mat"
)

var (
	// The precisions of the Gaussian priors on a publisher's deviation from the consensus: in one
	// bin of a column, in one cell of a pair, and in the second difference over adjacent bins.
	columnRidge, pairRidge, roughnessPenalty = 20.0, 40.0, 1000.0
)

var priorPower = 0.5

func (p *pool) getPriorScale() float64 { return math.Pow(p.findMedianRowCount()/20000, priorPower) }

// term is one summand of the label model: a logit for each class in each cell of one or two columns.
type term struct {
	cells     cellMap
	cellCount int
	// The first orderedCount cells are adjacent intervals of a number.
	orderedCount     int
	ridge, roughness float64
	// logits[class] is nil for a class that is not fitted.
	logits [][]float64
}

func (p *pool) newColumnTerm(column int) *term {
	bins := &p.columns[column].fine
	t := &term{cells: cellMap{[]int{column}, [][256]byte{bins.OfCode}}, cellCount: bins.Count, ridge: columnRidge * p.getPriorScale(), roughness: roughnessPenalty * p.getPriorScale()}
	if p.schema.Columns[column].IsNumeric() {
		t.orderedCount = bins.Count - 1
	}
	return t
}

func (p *pool) newPairTerm(first, second int) *term {
	major, minor := p.columns[first].coarse, p.columns[second].coarse
	for code := range major.OfCode {
		major.OfCode[code] *= byte(minor.Count)
	}
	cells := cellMap{[]int{first, second}, [][256]byte{major.OfCode, minor.OfCode}}
	return &term{cells: cells, cellCount: major.Count * minor.Count, ridge: pairRidge * p.getPriorScale()}
}

// solvePenalized overwrites values with (curvature + prior precision)⁻¹ values.
func (t *term) solvePenalized(values []float64, d *derivatives) {
	if t.orderedCount >= 3 {
		system := mat.NewSymBandDense(t.cellCount, 2, nil)
		for cell := range values {
			system.SetSymBand(cell, cell, d[cell].curvature+t.ridge)
		}
		stencil := [3]float64{1, -2, 1}
		for first := range t.orderedCount - 2 {
			for i := range stencil {
				for j := i; j < len(stencil); j++ {
					system.SetSymBand(first+i, first+j, system.At(first+i, first+j)+t.roughness*stencil[i]*stencil[j])
				}
			}
		}
		var cholesky mat.BandCholesky
		vector := mat.NewVecDense(t.cellCount, values)
		if !cholesky.Factorize(system) || cholesky.SolveVecTo(vector, vector) != nil {
			clear(values)
		}
		return
	}
	for cell := range values {
		values[cell] /= d[cell].curvature + t.ridge
	}
}
