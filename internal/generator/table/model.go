package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/dp"
)

// factor is one measured marginal and the parameters that fit it. Its values are base·exp(parameters).
type factor struct {
	*tensor
	base, parameters, ridges []float64
	// observed holds noisy probabilities that sum to 1, each with the given noise variance.
	observed []float64
	variance, adapt float64
	// neighbors lists the pairs of cells that are adjacent along a numeric axis.
	neighbors [][2]int32
	triples   [][3]int32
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
	observed, variance := slices.Clone(counts.Values), math.Pow(counts.Sigma/m.rowCount, 2)
	m.domain.shrinkSingularValues(s, observed, counts.Sigma)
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
		parameters: make([]float64, len(observed)), observed: observed, variance: variance, adapt: 1,
	}
	f.ridges = []float64{1}
	for a := range s.iterateAxes() {
		var expanded []float64
		starts := m.domain[a.column].starts[a.stage]
		for _, mass := range f.ridges {
			for bin := range len(starts) - 1 {
				expanded = append(expanded, mass*m.domain[a.column].sumMass(starts[bin], starts[bin+1]))
			}
		}
		f.ridges = expanded
	}
	for cell, mass := range f.ridges {
		f.ridges[cell] = math.Pow((mass/math.Sqrt(variance)+tune("off", 1))/5, -tune("gamma", 0))
	}
	f.neighbors, f.triples = m.domain.listNeighbors(&s)
	m.factors = append(m.factors, f)
	return f
}

func (m *model) findFactor(s scope) *factor {
	if index := slices.IndexFunc(m.factors, func(f *factor) bool { return f.scope == s }); index >= 0 {
		return m.factors[index]
	}
	return nil
}

func (d domain) listNeighbors(s *scope) (neighbors [][2]int32, triples [][3]int32) {
	cellCount := int(d.countCells(s))
	stride := cellCount
	for a := range s.iterateAxes() {
		binCount := d.countBins(a)
		stride /= binCount
		if !d[a.column].isNumeric {
			continue
		}
		numericBinCount := binCount
		if d[a.column].hasMissingBin {
			numericBinCount--
		}
		for cell := range cellCount {
			if cell/stride%binCount+1 < numericBinCount {
				neighbors = append(neighbors, [2]int32{int32(cell), int32(cell + stride)})
			}
			if cell/stride%binCount+2 < numericBinCount {
				triples = append(triples, [3]int32{int32(cell), int32(cell + stride), int32(cell + 2*stride)})
			}
		}
	}
	return neighbors, triples
}

// fit minimizes log Z - Σ parameters·observed + penalty, starting from the current parameters.
// This convex problem is the dual of matching the marginals in least squares while staying close,
// in relative entropy, to independent columns.
func (m *model) fit(iterationCount int) {
	var point []float64
	tensors := make([]*tensor, len(m.factors))
	for index, f := range m.factors {
		tensors[index], point = f.tensor, append(point, f.parameters...)
	}
	m.tree = m.domain.newJunctionTree(tensors)
	minimize(m.evaluateLoss, point, iterationCount, tune("tol", 0))
	for _, f := range m.factors[len(m.domain):] {
		ridge := m.ridgeScale * f.variance * f.adapt
		var freedom, energy float64
		for cell, parameter := range f.parameters {
			marginal := f.values[cell] * f.gradients[cell]
			freedom += marginal / (marginal + ridge)
			energy += marginal * parameter * parameter
		}
		f.adapt = math.Pow(min(max(freedom/energy/m.ridgeScale, 0.05), 20), tune("eb", 0))
	}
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
	loss += m.tree.propagate()
	for _, f := range m.factors {
		cellCount := len(f.parameters)
		scale := m.ridgeScale * f.variance * f.adapt
		ridge, s1, s2 := tune("ridge", .7)*scale, tune("s1", .3)*scale, tune("s2", 0)*scale
		if stage := f.scope.getStage(m.labelIndex); stage > 0 && f.scope != newScope(axis{m.labelIndex, stage}) {
			ridge, s1, s2 = tune("lridge", 2.8)*scale, tune("ls1", 2)*scale, tune("ls2", 0)*scale
		}
		loss += f.differentiateLoss(ridge, s1, s2, gradient[:cellCount], preconditioner[:cellCount])
		gradient, preconditioner = gradient[cellCount:], preconditioner[cellCount:]
	}
	return loss
}

// differentiateLoss returns the factor's terms of the loss.
func (f *factor) differentiateLoss(ridge, s1, s2 float64, gradient, preconditioner []float64) (loss float64) {
	inverseLimit, quadratic := 1/(f.variance*math.Pow(tune("huber", 1000), 2)), tune("quad", 0)*math.Sqrt(f.variance)
	for cell, parameter := range f.parameters {
		marginal, observed := f.values[cell]*f.gradients[cell], f.observed[cell]
		ridge := ridge * f.ridges[cell]
		root := math.Sqrt(1 + ridge*ridge*parameter*parameter*inverseLimit)
		loss += parameter * (ridge*parameter/(1+root) - observed)
		ridge /= root
		gradient[cell] = marginal - observed + ridge*parameter
		loss += quadratic*parameter*parameter/2
		gradient[cell] += quadratic*parameter
		ridge += quadratic
		preconditioner[cell] = 1 / (max(marginal, observed/2) + ridge + (s1*float64(len(f.neighbors))+2*s2*float64(len(f.triples)))/float64(len(gradient)))
	}
	for _, cells := range f.neighbors {
		difference := f.parameters[cells[0]] - f.parameters[cells[1]]
		loss += s1 * difference * difference / 2
		gradient[cells[0]] += s1 * difference
		gradient[cells[1]] -= s1 * difference
	}
	for _, cells := range f.triples {
		difference := f.parameters[cells[0]] - 2*f.parameters[cells[1]] + f.parameters[cells[2]]
		loss += s2 * difference * difference / 2
		gradient[cells[0]] += s2 * difference
		gradient[cells[1]] -= 2 * s2 * difference
		gradient[cells[2]] += s2 * difference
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
	m.tree.propagate()
}
