package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas64"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/lapack/lapack64"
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

	size := len(features)
	system, weights := blas64.Symmetric{N: size, Stride: size, Uplo: blas.Lower, Data: make([]float64, size*size)}, make([]float64, size)
	for i, feature := range features {
		weights[i] = floats.Dot(feature, targets)
		floats.MulTo(weighted, feature, curvatures)
		for j := range i + 1 {
			system.Data[i*size+j] = floats.Dot(weighted, features[j])
		}
		system.Data[i*size+i] += ridges[i]
	}
	// mat.Cholesky would double the time, with its estimate of the condition number.
	solution = make([]float64, len(logits))
	factor, isPositiveDefinite := lapack64.Potrf(system)
	if !isPositiveDefinite {
		return solution, 0
	}
	blas64.Trsv(blas.NoTrans, factor, blas64.Vector{N: size, Inc: 1, Data: weights})
	blas64.Trsv(blas.Trans, factor, blas64.Vector{N: size, Inc: 1, Data: weights})
	for index, feature := range p.basis {
		floats.AddScaled(solution, weights[index], feature)
	}
	return solution, weights[len(p.basis)]
}
