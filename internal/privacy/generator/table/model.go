package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/lbfgs"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// factor is one measured marginal and the parameters that fit it. Its values are base·exp(parameters).
type factor struct {
	*tensor
	base, parameters []float64
	// observed holds noisy probabilities that sum to 1, each with the given noise variance.
	observed []float64
	variance float64
	penalty  *penalty
}

// model is a Markov random field fitted to noisy marginals. It never sees private data.
type model struct {
	domain     domain
	labelIndex int
	// rowCount is the released estimate of the number of rows.
	rowCount float64
	// ridgeScale converts a factor's noise variance into the weight of its penalty.
	ridgeScale float64
	factors    []*factor
	tree       *junctionTree
}

// addMeasurement adds noisy counts over s. Repeated measurements merge by inverse variance.
func (m *model) addMeasurement(s scope, counts dp.Noisy) *factor {
	observed := slices.Clone(counts.Values)
	variance := counts.Sigma * counts.Sigma / (m.rowCount * m.rowCount)
	floats.Scale(1/m.rowCount, observed)
	floats.AddConst((1-floats.Sum(observed))/float64(len(observed)), observed)
	if f := m.findFactor(s); f != nil {
		weight := f.variance / (f.variance + variance)
		floats.Scale(1-weight, f.observed)
		floats.AddScaled(f.observed, weight, observed)
		f.variance *= 1 - weight
		return f
	}
	f := &factor{
		tensor: m.domain.newTensor(s), base: slices.Repeat([]float64{1}, len(observed)),
		parameters: make([]float64, len(observed)), observed: observed, variance: variance,
	}
	f.penalty = m.newPenalty(s)
	m.factors = append(m.factors, f)
	return f
}

func (m *model) findFactor(s scope) *factor {
	if index := slices.IndexFunc(m.factors, func(f *factor) bool { return f.scope == s }); index >= 0 {
		return m.factors[index]
	}
	return nil
}

// fitParameters minimizes log Z - Σ parameters·observed + penalty, starting from the current parameters.
// This convex problem is the dual of matching the marginals in weighted least squares while
// staying close, in relative entropy, to independent columns.
func (m *model) fitParameters(iterationCount int) {
	var point []float64
	tensors := make([]*tensor, len(m.factors))
	for index, f := range m.factors {
		tensors[index] = f.tensor
		point = append(point, f.parameters...)
	}
	m.tree = m.domain.newJunctionTree(tensors)
	lbfgs.Minimize(m.evaluateLoss, point, iterationCount, 0)
}

func (m *model) evaluateLoss(point, gradient, preconditioner []float64) (loss float64) {
	for _, f := range m.factors {
		point = point[copy(f.parameters, point):]
		largest := floats.Max(f.parameters)
		for cell, parameter := range f.parameters {
			f.values[cell] = f.base[cell] * math.Exp(parameter-largest)
		}
		loss += largest
	}
	loss += m.tree.propagateMessages()
	for _, f := range m.factors {
		cellCount := len(f.parameters)
		loss += f.differentiateLoss(m.ridgeScale*f.variance, gradient[:cellCount], preconditioner[:cellCount])
		gradient = gradient[cellCount:]
		preconditioner = preconditioner[cellCount:]
	}
	return loss
}

// differentiateLoss returns the factor's terms of the loss, other than log Z.
func (f *factor) differentiateLoss(penaltyWeight float64, gradient, preconditioner []float64) (loss float64) {
	f.penalty.computeGradient(gradient, f.parameters)
	for cell, parameter := range f.parameters {
		marginal := f.values[cell] * f.gradients[cell]
		observed := f.observed[cell]
		penaltyGradient := penaltyWeight * gradient[cell]
		loss += parameter * (penaltyGradient/2 - observed)
		gradient[cell] = marginal - observed + penaltyGradient
		preconditioner[cell] = 1 / (max(marginal, observed/2) + penaltyWeight*f.penalty.curvature)
	}
	return loss
}

// setMarginal rescales the fitted model so that its marginal over s, which must have been
// measured, is proportional to masses. Distributions conditional on s do not change.
func (m *model) setMarginal(s scope, masses []float64) {
	f := m.findFactor(s)
	for cell, mass := range masses {
		f.values[cell] = mass / max(f.gradients[cell], 1e-100)
	}
	m.tree.propagateMessages()
}
