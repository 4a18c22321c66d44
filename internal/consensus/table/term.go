package table

import (
	"math"

	"gonum.org/v1/gonum/mat"
)

// The precisions of the Gaussian priors on a publisher's deviation from the consensus, at
// maxSampleRowCount rows: in one bin of a column, in one cell of a pair, and in the second
// difference over adjacent bins. Smooth votes agree more closely, which leaves colluders less room.
const columnRidge, pairRidge, roughnessPenalty = 20, 40, 1000

// term is one summand of the label model: a logit for each class in each cell of one or two columns.
type term struct {
	cells     cellMap
	cellCount int
	// minorCount is the number of bins of the second column of a pair, and otherwise zero.
	minorCount int
	// The first orderedCount cells are adjacent intervals of a number.
	orderedCount     int
	ridge, roughness float64
	// logits[class] is nil for a class that is not fitted.
	logits [][]float64
}

// computePriorScale weakens the priors of small samples, whose votes would otherwise stay near zero.
func (p *pool) computePriorScale() float64 {
	return math.Sqrt(p.findMedianRowCount() / maxSampleRowCount)
}

func (p *pool) newColumnTerm(column int) *term {
	bins := &p.columns[column].fine
	t := &term{cells: cellMap{[]int{column}, [][256]byte{bins.OfCode}}, cellCount: bins.Count, ridge: columnRidge * p.computePriorScale(), roughness: roughnessPenalty * p.computePriorScale()}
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
	return &term{cells: cells, cellCount: major.Count * minor.Count, minorCount: minor.Count, ridge: pairRidge * p.computePriorScale()}
}

func (t *term) computeSupport(curvature float64) float64 { return curvature / (curvature + t.ridge) }

// solvePenalized overwrites each vector with (curvature + prior precision)⁻¹ vector.
func (t *term) solvePenalized(d *derivatives, vectors ...[]float64) {
	stencil := [3]float64{1, -2, 1}
	system := mat.NewSymBandDense(t.cellCount, min(len(stencil), t.cellCount)-1, nil)
	for cell := range t.cellCount {
		system.SetSymBand(cell, cell, d[cell].curvature+t.ridge)
	}
	for first := range t.orderedCount - 2 {
		for i := range stencil {
			for j := i; j < len(stencil); j++ {
				system.SetSymBand(first+i, first+j, system.At(first+i, first+j)+t.roughness*stencil[i]*stencil[j])
			}
		}
	}
	var cholesky mat.BandCholesky
	isFactorized := cholesky.Factorize(system)
	for _, values := range vectors {
		// A publisher whose system is singular abstains.
		if vector := mat.NewVecDense(t.cellCount, values); !isFactorized || cholesky.SolveVecTo(vector, vector) != nil {
			clear(values)
		}
	}
}

// removeMainEffects centers a pair's logits in every bin of both columns. Otherwise each pair that
// includes a column would give colluders one more vote on that column's own effect.
func (t *term) removeMainEffects(d *derivatives, logits []float64) {
	centerCells := func(start, end, stride int) {
		var sum, weight float64
		for cell := start; cell < end; cell += stride {
			sum += (d[cell].curvature + t.ridge) * logits[cell]
			weight += d[cell].curvature + t.ridge
		}
		for cell := start; cell < end; cell += stride {
			logits[cell] -= sum / weight
		}
	}
	const iterationCount = 4
	for iteration := 0; t.minorCount > 0 && iteration < iterationCount; iteration++ {
		for start := 0; start < t.cellCount; start += t.minorCount {
			centerCells(start, start+t.minorCount, 1)
		}
		for start := range t.minorCount {
			centerCells(start, t.cellCount, t.minorCount)
		}
	}
}
