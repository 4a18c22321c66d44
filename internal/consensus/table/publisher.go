package table

import (
	"math"

	"cirrus.example/cirrus/internal/batch"
)

// publisherModel is a multinomial logistic model, evaluated on one publisher's rows. It holds
// exponentiated logits, so that an update costs a multiplication per row and no exponential.
type publisherModel struct {
	rows *batch.Batch
	// odds[class][row] sums over the classes to totals[row].
	odds   [][]float64
	totals []float64
	// zeroCells puts every row in the intercept's single cell.
	zeroCells []byte
	// fits[term][class] holds the summands of the logits, except the intercepts.
	fits [][]blockFit
}

// blockFit holds a publisher's logit in each cell of a term, and the curvature at its last update.
type blockFit struct{ logits, curvatures []float64 }

// interceptDamping limits the steps of the intercept of a class that the publisher lacks.
const interceptDamping = 0.1

// newPublisherModel returns a model that predicts the publisher's own prevalences.
func newPublisherModel(rows *batch.Batch) *publisherModel {
	m := &publisherModel{rows: rows, totals: make([]float64, rows.RowCount), zeroCells: make([]byte, rows.RowCount)}
	counts := make([]float64, rows.Schema.ClassCount())
	for _, class := range rows.Labels() {
		counts[class]++
	}
	for _, count := range counts {
		odds := make([]float64, rows.RowCount)
		for row := range odds {
			odds[row] = count + 0.01
			m.totals[row] += odds[row]
		}
		m.odds = append(m.odds, odds)
	}
	return m
}

func (m *publisherModel) addTerm(t *term, classes []int) {
	fits := make([]blockFit, len(m.odds))
	for _, class := range classes {
		fits[class].logits = make([]float64, len(t.shares))
	}
	m.fits = append(m.fits, fits)
}

// computeDerivatives returns the log-likelihood's gradient and negated curvature in each cell.
func (m *publisherModel) computeDerivatives(cells []byte, cellCount, class int) (gradients, curvatures []float64) {
	var indicators [256]float64
	var sums [256]struct{ gradient, curvature float64 }
	indicators[class] = 1
	odds, totals, labels := m.odds[class][:len(cells)], m.totals[:len(cells)], m.rows.Labels()[:len(cells)]
	for row, cell := range cells {
		probability := odds[row] / totals[row]
		sums[cell].gradient += indicators[labels[row]] - probability
		sums[cell].curvature += probability * (1 - probability)
	}
	gradients, curvatures = make([]float64, cellCount), make([]float64, cellCount)
	for cell, sum := range sums[:cellCount] {
		gradients[cell], curvatures[cell] = sum.gradient, max(sum.curvature, minWeight)
	}
	return gradients, curvatures
}

// addLogits adds logits[cell] to the class's logit in every row.
func (m *publisherModel) addLogits(cells []byte, class int, logits []float64) {
	var growths [256]float64
	for cell, logit := range logits {
		growths[cell] = math.Expm1(logit)
	}
	odds, totals := m.odds[class][:len(cells)], m.totals[:len(cells)]
	for row, cell := range cells {
		change := odds[row] * growths[cell]
		odds[row] += change
		totals[row] += change
	}
}

// fitIntercepts restores the publisher's own prevalences, so that they bias no other weight.
func (m *publisherModel) fitIntercepts(classes []int) {
	for _, class := range classes {
		gradients, curvatures := m.computeDerivatives(m.zeroCells, 1, class)
		m.addLogits(m.zeroCells, class, []float64{clampStep(gradients[0] / (curvatures[0] + interceptDamping))})
	}
}

// clampStep keeps a Newton step within the range in which the quadratic approximation holds.
func clampStep(step float64) float64 { return min(max(step, -1), 1) }
