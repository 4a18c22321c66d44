package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	// pairedColumnCount is the number of most predictive columns whose pairs are candidates.
	pairedColumnCount = 32
	maxPairCount      = 180
	// A selected term has full weight once its size is fullWeightRatio times that of the first one left out.
	fullWeightRatio = 1.5
	// The prior of a pair widens once its size exceeds strongPairSize.
	strongPairSize = 0.05
)

// candidate is a term and the root mean square of its logits.
type candidate struct {
	*term
	size, weight float64
}

// selectCandidates returns up to count of the largest. Their weights fade to zero at the cutoff, so
// colluders gain nothing by moving a term across it.
func selectCandidates(candidates []candidate, count int) []candidate {
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.size, a.size) })
	cutoff := minWeight
	if len(candidates) > count {
		cutoff += candidates[count].size
	}
	for index, c := range candidates {
		candidates[index].weight = min((c.size/cutoff-1)/(fullWeightRatio-1), 1)
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.weight < minWeight })
}

// choosePairs returns the interactions that best explain the residuals of each publisher's additive fit.
func (f *labelFit) choosePairs() (terms []*term) {
	var columns []candidate
	for _, t := range f.terms {
		columns = append(columns, candidate{term: t, size: math.Sqrt(t.sumSquaredLogits())})
	}
	columns = selectCandidates(columns, pairedColumnCount)
	var columnPairs [][2]candidate
	for index, first := range columns {
		for _, second := range columns[:index] {
			columnPairs = append(columnPairs, [2]candidate{first, second})
		}
	}
	pairs := make([]candidate, len(columnPairs))
	parallel.RunTasks(len(pairs), func(index int) {
		first, second := columnPairs[index][0], columnPairs[index][1]
		t := f.newPairTerm(first.cells.Columns[0], second.cells.Columns[0])
		f.estimatePair(t)
		pairs[index] = candidate{term: t, size: math.Sqrt(first.weight * second.weight * t.sumSquaredLogits())}
	})
	for _, pair := range selectCandidates(pairs, maxPairCount) {
		pair.pairVariance = pair.weight * (1 + pair.size*pair.size/(strongPairSize*strongPairSize))
		terms = append(terms, pair.term)
	}
	return terms
}

// estimatePair sets the logits of t to the consensus of one Newton step at each publisher.
func (f *labelFit) estimatePair(t *term) {
	buffer, zeros := make([]byte, maxSampleRowCount), make([]float64, len(t.shares))
	for _, class := range f.classes {
		termPrior, fits := t.choosePrior(class), make([]blockFit, len(f.publishers))
		for publisher, model := range f.publishers {
			gradients, curvatures := model.computeDerivatives(t.cells.findCells(buffer, model.rows), len(t.shares), class)
			logits, _ := termPrior.solveLogits(zeros, gradients, curvatures)
			fits[publisher] = blockFit{logits, curvatures}
		}
		t.logits[class] = t.combineFits(fits, f.colluderCount)
	}
}
