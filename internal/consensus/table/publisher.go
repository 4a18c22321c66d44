package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/batch"
)

// publisherModel is a multinomial logistic model, evaluated on one publisher's rows. It holds
// exponentiated logits, so that an update costs a multiplication per row and no exponential.
type publisherModel struct {
	rows *batch.Batch
	// odds[class][row] sums over the classes to totals[row].
	odds   [][]float64
	totals []float64
	// cells[term][row] is the row's cell in each term. zeroCells is the intercept's single cell.
	cells     [][]byte
	zeroCells []byte
}

// derivatives holds the log-likelihood's gradient and negated curvature in each cell of a term.
type derivatives [256]struct{ gradient, curvature float64 }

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

// cloneModel returns a copy in which the logits of classes may be changed.
func (m *publisherModel) cloneModel(classes []int) *publisherModel {
	clone := *m
	clone.totals, clone.odds = slices.Clone(m.totals), slices.Clone(m.odds)
	for _, class := range classes {
		clone.odds[class] = slices.Clone(m.odds[class])
	}
	return &clone
}

func (m *publisherModel) addTerm(t *term) {
	cells := make([]byte, m.rows.RowCount)
	t.cells.findCells(cells, m.rows.Columns)
	m.cells = append(m.cells, cells)
}

func (m *publisherModel) computeDerivatives(d *derivatives, cells []byte, class int) {
	var indicators [256]float64
	indicators[class], *d = 1, derivatives{}
	odds, totals, labels := m.odds[class][:len(cells)], m.totals[:len(cells)], m.rows.Labels()[:len(cells)]
	for row, cell := range cells {
		probability := odds[row] / totals[row]
		d[cell].gradient += indicators[labels[row]] - probability
		d[cell].curvature += probability * (1 - probability)
	}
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
	var d derivatives
	for _, class := range classes {
		m.computeDerivatives(&d, m.zeroCells, class)
		m.addLogits(m.zeroCells, class, []float64{clampStep(d[0].gradient / (d[0].curvature + 0.1))})
	}
}

// clampStep keeps a Newton step within the range in which the quadratic approximation holds.
func clampStep(step float64) float64 { return min(max(step, -1), 1) }
