package table

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"
)

// Colluders move a median by a fixed fraction of the spread of the honest votes, and a prior narrows
// that spread. See journal/table-consensus-priors.md for what each constant gains and costs.
const (
	// The precision of each logit in the first round.
	initialColumnRidge, initialPairRidge = 5.0, 20.0
	// In the second round, a logit's precision is one of these over its squared size in the first.
	// Weak effects are thus held near zero, and strong ones are almost free.
	curvePenalty, missingPenalty, categoryPenalty, pairPenalty = 0.3, 2.0, 4.0, 0.03
	// termVarianceWeight is the weight of the whole term in the squared size of a category or of a
	// pair's cell. Colluders can inflate one cell more easily than a term.
	termVarianceWeight = 0.9
	// The penalty of a category fades once its logit exceeds strongLogit, however rare it is.
	strongLogit = 0.5
	// roughnessRatio is the precision of the second difference of adjacent bins, over that of a bin.
	roughnessRatio = 60
	// minRidge and minSquaredSize keep the precisions positive and finite.
	minRidge, minSquaredSize = 1, 1e-6
	// referenceCurvature is the rows times p(1-p), for a class of prevalence p, at which a column's precisions
	// have these values.
	referenceCurvature = 1600
	// referencePublisherCount is the number of publishers below which pairPenalty grows.
	referencePublisherCount = 60
)

// prior is a Gaussian prior with mean zero on the logits of one term for one class.
type prior struct {
	ridges []float64
	// The first orderedCount cells also have a roughness penalty.
	orderedCount int
}

// choosePrior returns a weak prior if t has no logits yet, and otherwise one that follows their size.
func (p *pool) choosePrior(t *term, class int) prior {
	// Columns are shrunk equally at any sample size.
	prevalence := p.getPrevalences()[class]
	initialRidge, scale := initialColumnRidge, max(p.findMedianRowCount()*prevalence*(1-prevalence), 1)/referenceCurvature
	if t.isPair() {
		// The median of few votes is noisy, and a pair's weak penalty would take that noise for an effect.
		initialRidge, scale = initialPairRidge, 1
		if t.logits[class] != nil {
			scale = max(referencePublisherCount/float64(len(p.samples)), 1)
		}
	}
	ridges := slices.Repeat([]float64{initialRidge}, t.cellCount)
	if t.logits[class] != nil {
		ridges = t.adaptRidges(t.logits[class])
	}
	floats.Scale(scale, ridges)
	return prior{ridges, t.orderedCount}
}

// adaptRidges returns the precisions of the second round, given the logits of the first.
func (t *term) adaptRidges(logits []float64) []float64 {
	// A number's curve is measured apart from its missing bin, and with more weight on its tails.
	weights := slices.Clone(t.shares[:cmp.Or(t.orderedCount, t.cellCount)])
	for cell := range t.orderedCount {
		weights[cell] = math.Sqrt(weights[cell])
	}
	mean, variance := stat.PopMeanVariance(logits[:len(weights)], weights)
	ridges := make([]float64, t.cellCount)
	for cell, logit := range logits {
		square := (logit - mean) * (logit - mean)
		penalty, squaredSize := categoryPenalty, termVarianceWeight*variance+(1-termVarianceWeight)*square
		switch {
		case t.isPair():
			penalty = pairPenalty
		case cell < t.orderedCount:
			penalty, squaredSize = curvePenalty, variance*floats.Sum(t.shares[:t.orderedCount])
		case t.orderedCount > 0:
			penalty, squaredSize = missingPenalty, square
		default:
			penalty /= 1 + math.Pow((logit-mean)/strongLogit, 4)
		}
		ridges[cell] = minRidge + penalty/(squaredSize+minSquaredSize)
	}
	return ridges
}

// solveSystem overwrites each vector with (curvatures + the prior's precision)⁻¹ vector.
func (p prior) solveSystem(curvatures []float64, vectors ...[]float64) {
	stencil, cellCount := [3]float64{1, -2, 1}, len(p.ridges)
	system := mat.NewSymBandDense(cellCount, min(len(stencil), cellCount)-1, nil)
	for cell, ridge := range p.ridges {
		system.SetSymBand(cell, cell, curvatures[cell]+ridge)
	}
	for first := range p.orderedCount - 2 {
		for i := range stencil {
			for j := i; j < len(stencil); j++ {
				system.SetSymBand(first+i, first+j, system.At(first+i, first+j)+roughnessRatio*p.ridges[first]*stencil[i]*stencil[j])
			}
		}
	}
	var cholesky mat.BandCholesky
	isFactorized := cholesky.Factorize(system)
	for _, values := range vectors {
		if vector := mat.NewVecDense(cellCount, values); !isFactorized || cholesky.SolveVecTo(vector, vector) != nil {
			clear(values)
		}
	}
}

// solveLogits returns the result of a penalized Newton step from logits, and the step of the
// intercept, which has no prior. Updating the two in turn would converge slowly.
func (p prior) solveLogits(logits, gradients, curvatures []float64) (solution []float64, interceptStep float64) {
	solution, responses := slices.Clone(gradients), slices.Clone(curvatures)
	for cell, logit := range logits {
		solution[cell] += curvatures[cell] * logit
	}
	total := floats.Sum(solution)
	p.solveSystem(curvatures, solution, responses)
	interceptStep = (total - floats.Dot(curvatures, solution)) / (floats.Sum(curvatures) + interceptDamping - floats.Dot(curvatures, responses))
	floats.AddScaled(solution, -interceptStep, responses)
	return solution, interceptStep
}
