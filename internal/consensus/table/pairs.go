package table

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/consensus/robust"
	"cirrus.example/cirrus/internal/parallel"
)

const (
	// pairedColumnCount is the number of most predictive columns whose pairs are candidates.
	pairedColumnCount = 20
	maxPairCount      = 60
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

// choosePairs returns the interactions that best explain the residuals of each publisher's additive fit.
func (f *labelFit) choosePairs() []scoredTerm {
	var columns, pairs []scoredTerm
	for _, t := range f.terms {
		spread := 0.0
		for _, class := range f.classes {
			spread += stat.PopVariance(t.logits[class], t.shares)
		}
		columns = append(columns, scoredTerm{t, spread})
	}
	columns = selectBestTerms(columns, pairedColumnCount)
	for index, first := range columns {
		for _, second := range columns[:index] {
			pairs = append(pairs, scoredTerm{term: f.newPairTerm(first.cells.Columns[0], second.cells.Columns[0])})
		}
	}
	parallel.RunTasks(len(pairs), func(index int) { pairs[index].score = f.estimatePair(pairs[index].term) })
	return selectBestTerms(pairs, maxPairCount)
}

// estimatePair sets the logits of t to one robust Newton step, and returns twice the log-likelihood
// that it gains for a typical publisher.
func (f *labelFit) estimatePair(t *term) (gain float64) {
	buffer := make([]byte, maxSampleRowCount)
	for _, class := range f.classes {
		ridges, votes := f.choosePrior(t, class).ridges, make([][]vote, len(f.publishers))
		for publisher, model := range f.publishers {
			cells := buffer[:model.rows.RowCount]
			t.cells.findCells(cells, model.rows.Columns)
			gradients, curvatures := model.computeDerivatives(cells, t.cellCount, class)
			for cell, curvature := range curvatures {
				votes[publisher] = append(votes[publisher], vote{gradients[cell] / (curvature + ridges[cell]), curvature})
			}
		}
		for cell := range t.cellCount {
			cellVotes, curvatures := selectVotes(votes, cell), make([]float64, len(votes))
			for publisher, v := range cellVotes {
				curvatures[publisher] = v.curvature
			}
			logit := combineVotes(cellVotes, f.colluderCount)
			t.logits[class] = append(t.logits[class], logit)
			gain += logit * logit * robust.ComputeTrimmedMean(curvatures, f.colluderCount)
		}
	}
	return gain
}
