package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	// passCount and stepSize control each publisher's coordinate descent within a round. A damped
	// step lets correlated columns share an effect.
	passCount, stepSize = 4, 0.6
	// minPrevalence separates the classes that enough publishers hold from those that were trimmed.
	minPrevalence = 1e-9
	// maxBlockFitCount bounds publishers times terms times classes, and with it the memory of a fit.
	maxBlockFitCount = 5_000_000
	// minWeight keeps curvatures and sizes positive, so that division by them is defined.
	minWeight = 1e-9
)

// labelFit fits a logistic model to each publisher's rows, and combines each logit robustly. The
// first round only selects the interactions and the priors of the second. Both rounds vote on whole
// logits, so the colluders' shifts in the two do not add up.
type labelFit struct {
	*pool
	// classes lists the classes that have logits.
	classes    []int
	terms      []*term
	publishers []*publisherModel
}

func (p *pool) fitLabelTerms() []storedTerm {
	f := &labelFit{pool: p, classes: p.chooseClasses(), publishers: make([]*publisherModel, len(p.samples))}
	parallel.RunTasks(len(p.samples), func(index int) { f.publishers[index] = newPublisherModel(p.samples[index]) })
	for column := range p.columns {
		if column != p.schema.LabelIndex() {
			f.addTerm(p.newColumnTerm(column))
		}
	}
	f.runRound()
	for _, pair := range f.choosePairs() {
		f.addTerm(pair)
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

// chooseClasses returns the classes that get logits. Any others keep only their prevalence.
func (p *pool) chooseClasses() (classes []int) {
	prevalences := p.getPrevalences()
	for class, prevalence := range prevalences {
		if prevalence > minPrevalence && (len(prevalences) > 2 || class == 1) {
			classes = append(classes, class)
		}
	}
	slices.SortStableFunc(classes, func(a, b int) int { return cmp.Compare(prevalences[b], prevalences[a]) })
	classes = classes[:min(len(classes), max(maxBlockFitCount/len(p.samples)/(len(p.columns)+maxPairCount), 1))]
	slices.Sort(classes)
	return classes
}

func (f *labelFit) addTerm(t *term) {
	for _, model := range f.publishers {
		model.addTerm(t, f.classes)
	}
	f.terms = append(f.terms, t)
}

// runRound refits every publisher's model by block coordinate descent, and replaces the consensus.
func (f *labelFit) runRound() {
	priors := make([][]prior, len(f.terms))
	for index, t := range f.terms {
		for _, class := range f.classes {
			priors[index] = append(priors[index], t.choosePrior(class))
		}
	}
	parallel.RunTasks(len(f.publishers), func(publisher int) {
		model, buffer := f.publishers[publisher], make([]byte, maxSampleRowCount)
		for range passCount {
			for index, t := range f.terms {
				cells := t.cells.findCells(buffer, model.rows)
				for position, class := range f.classes {
					model.updateBlock(&model.fits[index][class], cells, class, priors[index][position])
				}
			}
		}
	})
	parallel.RunTasks(len(f.terms), func(index int) {
		t, fits := f.terms[index], make([]blockFit, len(f.publishers))
		for _, class := range f.classes {
			for publisher, model := range f.publishers {
				fits[publisher] = model.fits[index][class]
			}
			t.logits[class] = t.combineFits(fits, f.colluderCount)
		}
	})
}

// updateBlock takes one damped, penalized Newton step in the logits of one term for one class.
func (m *publisherModel) updateBlock(fit *blockFit, cells []byte, class int, blockPrior prior) {
	gradients, curvatures := m.computeDerivatives(cells, len(fit.logits), class)
	steps, interceptStep := blockPrior.solveLogits(fit.logits, gradients, curvatures)
	floats.Sub(steps, fit.logits)
	// One factor limits all steps, so that the logits remain a combination of the features.
	factor := stepSize / max(stepSize*floats.Norm(steps, math.Inf(1)), 1)
	floats.Scale(factor, steps)
	floats.Add(fit.logits, steps)
	fit.curvatures = curvatures
	floats.AddConst(clampStep(factor*interceptStep), steps)
	m.addLogits(cells, class, steps)
}
