package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/parallel"
)

var (
	roundCount, passCount = 3, 3
	pairRound             = 0
	medianBias            = 1.0 / 6
	stepSize              = 0.6
	supportPrior          = 0.3
)

// labelFit alternates between the publishers' deviations from the consensus, and robust updates
// of the consensus by those deviations.
type labelFit struct {
	*pool
	classes    []int
	terms      []*term
	publishers []*publisherModel
}

// vote is one publisher's fit of one term for one class.
type vote struct {
	// deviations holds the publisher's logits minus the consensus, shrunk by the term's prior.
	deviations []float64
	// supports holds each cell's shrinkage factor: 0 without rows, and near 1 with many.
	supports []float64
}

func (p *pool) fitLabelTerms() []storedTerm {
	f := &labelFit{pool: p, publishers: make([]*publisherModel, len(p.samples))}
	for class, prevalence := range p.getPrevalences() {
		if prevalence > 1e-9 && (p.schema.ClassCount() > 2 || class == 1) {
			f.classes = append(f.classes, class)
		}
	}
	parallel.RunTasks(len(p.samples), func(index int) { f.publishers[index] = newPublisherModel(p.samples[index]) })
	for column := range p.columns {
		if column != p.schema.LabelIndex() {
			f.addTerm(p.newColumnTerm(column))
		}
	}
	for round := range roundCount {
		if models := f.runRound(); round == pairRound {
			for _, pair := range f.choosePairs(models) {
				f.addTerm(pair.term)
			}
		}
	}
	stored := make([]storedTerm, len(f.terms))
	for index, t := range f.terms {
		stored[index].Cells = t.cells
		for _, logits := range t.logits {
			stored[index].Logits = append(stored[index].Logits, quantizeLogits(logits))
		}
	}
	return stored
}

func (f *labelFit) addTerm(t *term) {
	t.logits = make([][]float64, f.schema.ClassCount())
	for _, class := range f.classes {
		t.logits[class] = make([]float64, t.cellCount)
	}
	f.terms = append(f.terms, t)
	parallel.RunTasks(len(f.publishers), func(index int) { f.publishers[index].addTerm(t) })
}

func (f *labelFit) runRound() []publisherModel {
	votes, models := make([][]vote, len(f.publishers)), make([]publisherModel, len(f.publishers))
	parallel.RunTasks(len(votes), func(index int) {
		models[index] = *f.publishers[index]
		votes[index] = f.fitVotes(&models[index])
	})
	steps := make([][]float64, len(votes[0]))
	parallel.RunTasks(len(steps), func(index int) {
		t, class := f.terms[index/len(f.classes)], f.classes[index%len(f.classes)]
		steps[index] = make([]float64, t.cellCount)
		deviations, supports := make([]float64, len(votes)), make([]float64, len(votes))
		for cell := range t.cellCount {
			for publisher := range votes {
				deviations[publisher], supports[publisher] = votes[publisher][index].deviations[cell], votes[publisher][index].supports[cell]
			}
			steps[index][cell] = combineVotes(deviations, supports, f.colluderCount)
		}
		floats.Add(t.logits[class], steps[index])
	})
	parallel.RunTasks(len(votes), func(publisher int) {
		model := f.publishers[publisher]
		for index, step := range steps {
			model.addLogits(model.cells[index/len(f.classes)], f.classes[index%len(f.classes)], step)
		}
		for range 3 {
			model.fitIntercepts(f.classes)
		}
	})
	return models
}

// fitVotes runs block coordinate descent on a copy of model. The votes are ordered by term, then class.
func (f *labelFit) fitVotes(model *publisherModel) []vote {
	model.totals, model.odds = slices.Clone(model.totals), slices.Clone(model.odds)
	for _, class := range f.classes {
		model.odds[class] = slices.Clone(model.odds[class])
	}
	var votes []vote
	for _, t := range f.terms {
		for range f.classes {
			votes = append(votes, vote{make([]float64, t.cellCount), make([]float64, t.cellCount)})
		}
	}
	var d derivatives
	var buffer [256]float64
	for range passCount {
		for index, v := range votes {
			t, cells, class := f.terms[index/len(f.classes)], model.cells[index/len(f.classes)], f.classes[index%len(f.classes)]
			model.computeDerivatives(&d, cells, class)
			step := buffer[:t.cellCount]
			for cell := range step {
				step[cell] = d[cell].gradient + d[cell].curvature*v.deviations[cell]
				v.supports[cell] = d[cell].curvature
				if cell >= t.orderedCount {
					step[cell] += (1 - 2*f.getPrevalences()[class]) * min(d[cell].curvature, medianBias)
				}
			}
			t.solvePenalized(step, &d)
			t.solvePenalized(v.supports, &d)
			for cell := range step {
				step[cell] = clampStep(stepSize * (step[cell] - v.deviations[cell]))
				v.supports[cell] = min(max(v.supports[cell], 0), 1)
			}
			floats.Add(v.deviations, step)
			model.addLogits(cells, class, step)
		}
		model.fitIntercepts(f.classes)
	}
	return votes
}
