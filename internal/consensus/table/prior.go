package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"
)

// ridgeRule gives the prior precision of a weight. Colluders move a consensus by a fixed fraction of
// the spread of the honest votes, and a prior narrows that spread. See journal/table-consensus-sensitivity.md
// for what each constant gains and costs.
type ridgeRule struct {
	// floor is the precision in the first round. It bounds the spread in every cell, however rare.
	floor float64
	// The second round adds penalty over the effect's squared size, which holds weak effects near zero.
	penalty float64
}

var curveRule, categoryRule, missingRule = ridgeRule{6, 0.025}, ridgeRule{12, 0.7}, ridgeRule{25, 0.7}

const (
	pairRidge = 70
	// The prior of a category fades once its logit exceeds strongLogit, so that rare risk factors survive.
	strongLogit = 0.8
	// referenceCurvature is a publisher's rows times p(1-p), for a class of probability p, at which the
	// precisions have these values. They scale with it, so publishers of any size shrink their votes alike.
	referenceCurvature = 1400
)

// prior holds the precision of the weight of each feature, for one term and one class.
type prior struct {
	basis  basis
	ridges []float64
}

func (t *term) choosePrior(class int) prior {
	if t.isPair() {
		return prior{t.basis, slices.Repeat([]float64{pairRidge / t.pairVariance}, len(t.basis))}
	}
	valueRule := categoryRule
	if t.orderedCount > 0 {
		valueRule = curveRule
	}
	ridges := append([]float64{missingRule.floor}, slices.Repeat([]float64{valueRule.floor}, len(t.basis)-1)...)
	if t.logits[class] != nil {
		t.adaptRidges(ridges, t.logits[class], valueRule.penalty)
	}
	return prior{t.basis, ridges}
}

// adaptRidges changes a column's precisions to those of the second round, given the logits of the first.
func (t *term) adaptRidges(ridges, logits []float64, valuePenalty float64) {
	missingBin := len(logits) - 1
	valueRidges, values, shares := ridges[1:], logits[:missingBin], t.shares[:missingBin]
	mean := stat.Mean(values, shares)
	missingEffect := logits[missingBin] - mean
	ridges[0] += missingRule.penalty / (missingEffect*missingEffect + minWeight)
	floats.AddConst(valuePenalty/(stat.PopVariance(values, flattenShares(shares))+minWeight), valueRidges)
	for bin := t.orderedCount; bin < missingBin; bin++ {
		valueRidges[bin] /= 1 + math.Pow((values[bin]-mean)/strongLogit, 4)
	}
}

// solveLogits returns the result of a penalized Newton step from logits, and the step of the
// intercept, which has no prior. Updating the two in turn would converge slowly.
func (p prior) solveLogits(logits, gradients, curvatures []float64) (solution []float64, interceptStep float64) {
	targets, weighted := make([]float64, len(logits)), make([]float64, len(logits))
	floats.AddTo(targets, floats.MulTo(targets, curvatures, logits), gradients)
	features := append(slices.Clip(p.basis), slices.Repeat([]float64{1}, len(logits)))
	ridges := append(slices.Clone(p.ridges), interceptDamping)
	floats.Scale(max(floats.Sum(curvatures), 1)/referenceCurvature, ridges[:len(p.basis)])

	system, weights := mat.NewSymDense(len(features), nil), mat.NewVecDense(len(features), nil)
	for i, feature := range features {
		weights.SetVec(i, floats.Dot(feature, targets))
		floats.MulTo(weighted, feature, curvatures)
		system.SetSym(i, i, floats.Dot(weighted, feature)+ridges[i])
		for j := range i {
			system.SetSym(i, j, floats.Dot(weighted, features[j]))
		}
	}
	solution = make([]float64, len(logits))
	var cholesky mat.Cholesky
	if !cholesky.Factorize(system) || cholesky.SolveVecTo(weights, weights) != nil {
		return solution, 0
	}
	for index, feature := range p.basis {
		floats.AddScaled(solution, weights.AtVec(index), feature)
	}
	return solution, weights.AtVec(len(p.basis))
}
