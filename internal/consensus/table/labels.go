package table

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	// passCount and stepSize control each publisher's coordinate descent within a round. A damped
	// step lets correlated columns share an effect.
	passCount, stepSize = 4, 0.6
	// medianBias is how far the median of a rare count lies below its mean.
	medianBias = 1.0 / 6
	// minPrevalence separates the classes that enough publishers hold from those that were trimmed.
	minPrevalence = 1e-9
	// maxShareRatio limits the weight of a cell in centering, relative to its share at the publisher.
	maxShareRatio = 2
	// minWeight is added to shares and curvatures, so that means weighted by them are defined.
	minWeight = 1e-9
)

// labelFit fits a logistic model to each publisher's rows, and takes the median of each logit. The
// first round only selects the interactions and the priors of the second. Both rounds vote on whole
// logits, so the colluders' shifts in the two do not add up.
type labelFit struct {
	*pool
	// classes lists the classes that have logits.
	classes    []int
	terms      []*term
	publishers []*publisherModel
}

// block identifies the logits of one term for one class, which are updated together.
type block struct {
	termIndex, class int
	prior            prior
}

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
	f.runRound()
	for _, pair := range f.choosePairs() {
		f.addTerm(pair.term)
	}
	f.runRound()
	f.restoreScales()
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
	parallel.RunTasks(len(f.publishers), func(index int) { f.publishers[index].addTerm(t, f.classes) })
	t.shares = f.combineShares(t.cellCount, func(publisher int, counts []uint32) {
		for _, cell := range f.publishers[publisher].cells[len(f.terms)] {
			counts[cell]++
		}
	})
	floats.AddConst(minWeight, t.shares)
	f.terms = append(f.terms, t)
}

// runRound refits every publisher's model by block coordinate descent, and replaces the consensus.
func (f *labelFit) runRound() {
	var blocks []block
	for index, t := range f.terms {
		for _, class := range f.classes {
			blocks = append(blocks, block{index, class, f.choosePrior(t, class)})
		}
	}
	parallel.RunTasks(len(f.publishers), func(publisher int) {
		for range passCount {
			for _, b := range blocks {
				f.updateBlock(f.publishers[publisher], b)
			}
		}
	})
	parallel.RunTasks(len(blocks), func(index int) {
		b := blocks[index]
		f.terms[b.termIndex].logits[b.class] = f.combineBlock(b)
	})
}

// updateBlock takes one damped, penalized Newton step in model.
func (f *labelFit) updateBlock(model *publisherModel, b block) {
	t, cells, fit := f.terms[b.termIndex], model.cells[b.termIndex], &model.fits[b.termIndex][b.class]
	gradients, curvatures := model.computeDerivatives(cells, t.cellCount, b.class)
	// Ordered cells pool their counts through the roughness penalty, and need no correction.
	skewness := 1 - 2*f.getPrevalences()[b.class]
	for cell := t.orderedCount; cell < t.cellCount; cell++ {
		gradients[cell] += skewness * min(curvatures[cell], medianBias)
	}
	steps, interceptStep := b.prior.solveLogits(fit.logits, gradients, curvatures)
	t.removeMainEffects(steps, curvatures)
	for cell, logit := range fit.logits {
		steps[cell] = clampStep(stepSize * (steps[cell] - logit))
	}
	floats.Add(fit.logits, steps)
	fit.curvatures = curvatures
	floats.AddConst(clampStep(stepSize*interceptStep), steps)
	model.addLogits(cells, b.class, steps)
}

// combineBlock returns the consensus logits.
func (f *labelFit) combineBlock(b block) []float64 {
	t, votes := f.terms[b.termIndex], make([][]vote, len(f.publishers))
	for publisher, model := range f.publishers {
		votes[publisher] = model.fits[b.termIndex][b.class].computeVotes(t.shares)
	}
	logits := make([]float64, t.cellCount)
	for cell := range logits {
		logits[cell] = combineVotes(selectVotes(votes, cell), f.colluderCount)
	}
	t.removeMainEffects(logits, t.shares)
	return logits
}

// computeVotes centers the logits, because each publisher has its own intercept. The weights are the
// overlap of its shares with the consensus, so that different hospitals agree on what zero means.
func (fit blockFit) computeVotes(shares []float64) []vote {
	weights, total, last := make([]float64, len(shares)), floats.Sum(fit.curvatures), len(shares)-1
	for cell, share := range shares[:last] {
		weights[cell] = min(share, maxShareRatio*fit.curvatures[cell]/total)
	}
	// The last cell holds missing values, whose logit differs most between hospitals. Neither it nor
	// the other cells together may weigh more than at the publisher.
	floats.Scale(min(floats.Sum(shares[:last]), floats.Sum(fit.curvatures[:last])/total)/floats.Sum(weights), weights)
	weights[last] = min(shares[last], fit.curvatures[last]/total)
	votes := make([]vote, len(shares))
	for cell, logit := range centerLogits(fit.logits, weights) {
		votes[cell] = vote{logit, fit.curvatures[cell]}
	}
	return votes
}
