package table

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	// pairedColumnCount is the number of most predictive columns whose pairs are candidates.
	pairedColumnCount = 12
	maxPairCount      = 16
)

// scoredTerm is a term and its importance.
type scoredTerm struct {
	*term
	score float64
}

func selectBestTerms(terms []scoredTerm, count int) []scoredTerm {
	slices.SortStableFunc(terms, func(a, b scoredTerm) int { return cmp.Compare(b.score, a.score) })
	return terms[:min(len(terms), count)]
}

// choosePairs returns the interactions that best explain the residuals of models, which hold each
// publisher's own additive fit.
func (f *labelFit) choosePairs(models []*publisherModel) []scoredTerm {
	var columns, pairs []scoredTerm
	for _, t := range f.terms {
		column, spread := &f.columns[t.cells.Columns[0]], 0.0
		for _, class := range f.classes {
			spread += stat.PopVariance(t.logits[class], column.sumShares(&column.fine))
		}
		columns = append(columns, scoredTerm{t, spread})
	}
	columns = selectBestTerms(columns, pairedColumnCount)
	for index, first := range columns {
		for _, second := range columns[:index] {
			pairs = append(pairs, scoredTerm{term: f.newPairTerm(first.cells.Columns[0], second.cells.Columns[0])})
		}
	}
	parallel.RunTasks(len(pairs), func(index int) { pairs[index].score = f.estimateGain(pairs[index].term, models) })
	return selectBestTerms(pairs, maxPairCount)
}

// estimateGain returns twice the log-likelihood that one robust step of t gains for a typical publisher.
func (f *labelFit) estimateGain(t *term, models []*publisherModel) (gain float64) {
	buffer, all := make([]byte, maxSampleRowCount), make([]derivatives, len(models))
	votes, curvatures := make([]vote, len(models)), make([]float64, len(models))
	for _, class := range f.classes {
		for publisher, model := range models {
			cells := buffer[:model.rows.RowCount]
			t.cells.findCells(cells, model.rows.Columns)
			model.computeDerivatives(&all[publisher], cells, class)
		}
		for cell := range t.cellCount {
			for publisher := range all {
				d := all[publisher][cell]
				support := t.computeSupport(d.curvature)
				votes[publisher] = vote{d.gradient / (d.curvature + t.ridge), support, support}
				curvatures[publisher] = d.curvature
			}
			step := combineVotes(votes, f.colluderCount)
			gain += step * step * computeTrimmedMean(curvatures, f.colluderCount)
		}
	}
	return gain
}
