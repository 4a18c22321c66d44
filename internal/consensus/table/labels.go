package table

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	// roundCount is the number of robust updates. The first fits no interactions.
	roundCount = 3
	// passCount and stepSize control each publisher's coordinate descent within a round. A damped
	// step lets correlated columns share an effect.
	passCount, stepSize = 3, 0.6
	// medianBias is how far the median of a rare count lies below its mean.
	medianBias = 1.0 / 6
	// minPrevalence separates the classes that enough publishers hold from those that were trimmed.
	minPrevalence = 1e-9
)

// labelFit alternates between fitting each publisher's deviation from the consensus, and moving
// the consensus by a robust center of those deviations.
type labelFit struct {
	*pool
	// classes lists the classes that have logits.
	classes    []int
	terms      []*term
	blocks     []block
	publishers []*publisherModel
}

// block identifies the logits of one term for one class, which are updated together.
type block struct{ termIndex, class int }

func (p *pool) fitLabelTerms() []storedTerm {
	f := &labelFit{pool: p, publishers: make([]*publisherModel, len(p.samples))}
	for class, prevalence := range p.getPrevalences() {
		if prevalence > minPrevalence && (p.schema.ClassCount() > 2 || class == 1) {
			f.classes = append(f.classes, class)
		}
	}
	parallel.RunTasks(len(p.samples), func(index int) { f.publishers[index] = newPublisherModel(p.samples[index]) })
	for column := range p.columns {
		if column != p.schema.LabelIndex() {
			f.addTerm(p.newColumnTerm(column))
		}
	}
	for _, pair := range f.choosePairs(f.runRound()) {
		f.addTerm(pair.term)
	}
	for range roundCount - 1 {
		f.runRound()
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
		f.blocks = append(f.blocks, block{len(f.terms), class})
	}
	f.terms = append(f.terms, t)
	parallel.RunTasks(len(f.publishers), func(index int) { f.publishers[index].addTerm(t) })
}

// runRound updates the consensus, and returns the publishers' own fits.
func (f *labelFit) runRound() []*publisherModel {
	votes, models := make([][][]vote, len(f.publishers)), make([]*publisherModel, len(f.publishers))
	parallel.RunTasks(len(models), func(index int) {
		models[index] = f.publishers[index].cloneModel(f.classes)
		votes[index] = f.fitVotes(models[index])
	})
	steps := make([][]float64, len(f.blocks))
	parallel.RunTasks(len(steps), func(index int) {
		logits := f.terms[f.blocks[index].termIndex].logits[f.blocks[index].class]
		cellVotes := make([]vote, len(votes))
		for cell := range logits {
			for publisher := range votes {
				cellVotes[publisher] = votes[publisher][index][cell]
			}
			steps[index] = append(steps[index], combineVotes(cellVotes, f.colluderCount))
		}
		floats.Add(logits, steps[index])
	})
	parallel.RunTasks(len(models), func(publisher int) {
		model := f.publishers[publisher]
		for index, b := range f.blocks {
			model.addLogits(model.cells[b.termIndex], b.class, steps[index])
		}
		for range passCount {
			model.fitIntercepts(f.classes)
		}
	})
	return models
}

// fitVotes runs block coordinate descent on model, and returns a vote for each cell of each block.
func (f *labelFit) fitVotes(model *publisherModel) [][]vote {
	votes := make([][]vote, len(f.blocks))
	for index, b := range f.blocks {
		votes[index] = make([]vote, f.terms[b.termIndex].cellCount)
	}
	for range passCount {
		for index, b := range f.blocks {
			f.updateVotes(votes[index], model, b)
		}
		model.fitIntercepts(f.classes)
	}
	return votes
}

// updateVotes takes one damped, penalized Newton step in votes and model.
func (f *labelFit) updateVotes(votes []vote, model *publisherModel, b block) {
	var d derivatives
	t, cells := f.terms[b.termIndex], model.cells[b.termIndex]
	model.computeDerivatives(&d, cells, b.class)
	steps, responses := make([]float64, len(votes)), make([]float64, len(votes))
	skewness := 1 - 2*f.getPrevalences()[b.class]
	for cell, v := range votes {
		steps[cell], responses[cell] = d[cell].gradient+d[cell].curvature*v.deviation, d[cell].curvature
		// Ordered cells pool their counts through the roughness penalty, and need no correction.
		if cell >= t.orderedCount {
			steps[cell] += skewness * min(d[cell].curvature, medianBias)
		}
	}
	t.solvePenalized(&d, steps, responses)
	t.removeMainEffects(&d, steps)
	for cell, v := range votes {
		steps[cell] = clampStep(stepSize * (steps[cell] - v.deviation))
		votes[cell] = vote{v.deviation + steps[cell], min(max(responses[cell], 0), 1), t.computeSupport(d[cell].curvature)}
	}
	model.addLogits(cells, b.class, steps)
}
