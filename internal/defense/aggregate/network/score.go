package network

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
	"cirrus.example/cirrus/internal/numeric/sampler"
)

const (
	// polynomialDegree is that of a number's effect on a score, in the number's normal score.
	polynomialDegree = 3
	// scoreRidge and minScoreVariance, the least contribution of a parent, are relative to the response's variance.
	scoreRidge       = 0.003
	minScoreVariance = 0.00005
	// minFeatureVariance limits the leverage of a value that few particles have.
	minFeatureVariance = 1e-4
)

// scoreGrid divides the range of a score into equal states. tailShare of the particles lies beyond each end.
type scoreGrid struct {
	stateCount int
	tailShare  float64
	// maxSlope limits the search of tiltStates. No slope reproduces some spreads, and a steep one
	// then destroys the location.
	maxSlope float64
}

// A number has two scores, whose states must fit one byte together.
var (
	flagScore     = scoreGrid{stateCount: 64, tailShare: 0.0005, maxSlope: 60}
	locationScore = scoreGrid{stateCount: 42, tailShare: 0.001, maxSlope: 60}
	spreadScore   = scoreGrid{stateCount: 6, tailShare: 0.01, maxSlope: 2}
)

// feature is a standardized function of one candidate's coarse bin.
type feature struct {
	candidate int
	values    []float64
	// covariance is that with the part of the response that the state does not explain.
	covariance float64
}

// addScore extends the state by a linear prediction of response[bin] from all candidates at once. Adding
// parents one at a time misses effects that show only given another column, such as that of systolic
// pressure given diastolic.
func (n *node) addScore(response []float64, grid scoreGrid) {
	response = standardizeValues(response, n.marginal)
	var features []feature
	residuals := n.measureResiduals(response)
	for candidate := range n.candidates {
		features = append(features, n.listFeatures(candidate, residuals[candidate])...)
	}
	if len(features) == 0 {
		return
	}
	covariances := n.measureCovariances(features)
	effects := n.fitEffects(features, covariances, listIndexes(len(features)))
	var kept []int
	for index, f := range features {
		shares := n.targets[f.candidate].shares
		if stat.PopVariance(effects[f.candidate], shares) > minScoreVariance+n.estimateNoise(len(shares), 2) {
			kept = append(kept, index)
		}
	}
	if len(kept) > 0 {
		effects = n.fitEffects(features, covariances, kept)
		covariance := 0.0
		for candidate, effect := range effects {
			for bin, value := range effect {
				covariance += n.targets[candidate].shares[bin] * value * residuals[candidate][bin]
			}
		}
		n.tiltStates(grid, n.appendScore(effects, grid), response, covariance)
		n.responses = append(n.responses, response)
	}
}

// measureResiduals returns, for each bin of each candidate, the consensus mean of response minus the node's.
func (n *node) measureResiduals(response []float64) [][]float64 {
	stateMeans := make([]float64, len(n.distribution.shares))
	for state := range stateMeans {
		stateMeans[state] = floats.Dot(n.distribution.getState(state), response)
	}
	residuals := make([][]float64, len(n.targets))
	for candidate, target := range n.targets {
		sums := make([]float64, len(target.shares))
		for row, bin := range n.particles.coarse[candidate] {
			sums[bin] += stateMeans[n.states[row]]
		}
		for bin, share := range target.shares {
			sums[bin] = floats.Dot(target.getState(bin), response) - sums[bin]/(share*float64(len(n.states)))
		}
		residuals[candidate] = sums
	}
	return residuals
}

// standardizeValues returns a copy with mean 0 and variance about 1 under shares.
func standardizeValues(values, shares []float64) []float64 {
	mean, variance := stat.PopMeanVariance(values, shares)
	standardized := slices.Clone(values)
	floats.AddConst(-mean, standardized)
	floats.Scale(1/math.Sqrt(max(variance, minFeatureVariance)), standardized)
	return standardized
}

func computeMeanProduct(first, second, shares []float64) float64 {
	return stat.Mean(floats.MulTo(make([]float64, len(first)), first, second), shares)
}

// listFeatures returns a number's missing flag and polynomials, or a category's residuals.
func (n *node) listFeatures(candidate int, residuals []float64) (features []feature) {
	target := n.targets[candidate]
	functions := [][]float64{residuals}
	column := &n.columns[n.candidates[candidate]]
	if column.isNumeric {
		functions = listNumberFunctions(column.coarse.shares)
	}
	for _, values := range functions {
		values = standardizeValues(values, target.shares)
		covariance := computeMeanProduct(values, residuals, target.shares)
		features = append(features, feature{candidate, values, covariance})
	}
	return features
}

// listNumberFunctions returns the missing flag, and Hermite polynomials that are zero in the missing bin.
func listNumberFunctions(shares []float64) [][]float64 {
	missingBin := len(shares) - 1
	functions := slices.Collect(slices.Chunk(make([]float64, (1+polynomialDegree)*len(shares)), len(shares)))
	functions[0][missingBin] = 1
	for bin, score := range computeNormalScores(shares[:missingBin]) {
		functions[1][bin] = score
		functions[2][bin] = score*score - 1
		functions[3][bin] = score*score*score - 3*score
	}
	return functions
}

// measureCovariances returns the lower triangle of the features' covariance matrix in the particles.
func (n *node) measureCovariances(features []feature) linalg.Matrix {
	const chunkSize = 64
	tables := make([][256]float32, len(features))
	for index, f := range features {
		for bin, value := range f.values {
			tables[index][bin] = float32(value / math.Sqrt(float64(len(n.states))))
		}
	}
	var parts [taskCount]linalg.Matrix
	parallel.RunTasks(taskCount, func(task int) {
		parts[task] = linalg.NewMatrix(len(features), len(features))
		buffer := linalg.NewMatrix(chunkSize, len(features))
		for start := task * chunkSize; start < len(n.states); start += taskCount * chunkSize {
			chunk := buffer.SliceRows(0, min(chunkSize, len(n.states)-start))
			for index, f := range features {
				table := &tables[index]
				for row, bin := range n.particles.coarse[f.candidate][start:][:chunk.RowCount] {
					chunk.Data[row*chunk.Stride+index] = table[bin]
				}
			}
			linalg.AddLowerScatter(parts[task], chunk)
		}
	})
	for _, part := range parts[1:] {
		linalg.AddScaled(parts[0].Data, part.Data, 1)
	}
	return parts[0]
}

// fitEffects is a ridge regression on the features with the given increasing indexes. It returns the
// summand of each bin of each candidate, or nil for a candidate without a feature.
func (n *node) fitEffects(features []feature, covariances linalg.Matrix, indexes []int) [][]float64 {
	system := mat.NewSymDense(len(indexes), nil)
	weights := mat.NewVecDense(len(indexes), nil)
	for row, index := range indexes {
		for column, other := range indexes[:row+1] {
			system.SetSym(column, row, float64(covariances.Row(index)[other]))
		}
		system.SetSym(row, row, system.At(row, row)+scoreRidge)
		weights.SetVec(row, features[index].covariance)
	}
	var factorization mat.Cholesky
	if factorization.Factorize(system) {
		// The only possible error reports a poor condition number, which the ridge bounds.
		_ = factorization.SolveVecTo(weights, weights)
	}
	effects := make([][]float64, len(n.candidates))
	for row, index := range indexes {
		f := features[index]
		if effects[f.candidate] == nil {
			effects[f.candidate] = make([]float64, len(f.values))
		}
		floats.AddScaled(effects[f.candidate], weights.AtVec(row), f.values)
	}
	return effects
}

// appendScore appends the variable that sums effects, and splits the states by it. It returns the
// mean score of the particles in each of its values.
func (n *node) appendScore(effects [][]float64, grid scoreGrid) []float64 {
	scores := make([]float64, len(n.states))
	variable := sampler.Variable{ValueCount: grid.stateCount}
	var parentValues [][]byte
	for candidate, effect := range effects {
		if effect == nil {
			continue
		}
		for row, bin := range n.particles.coarse[candidate] {
			scores[row] += effect[bin]
		}
		variable.Parents = append(variable.Parents, n.outputs[n.candidates[candidate]]+coarseVariable)
		parentValues = append(parentValues, n.particles.coarse[candidate])
	}
	reordered := slices.Clone(scores)
	tailCount := int(grid.tailShare * float64(len(scores)))
	lowest := robust.SelectRank(reordered, tailCount)
	highest := robust.SelectRank(reordered, len(scores)-1-tailCount)
	step := max(highest-lowest, stat.StdDev(scores, nil), 1e-9) / float64(grid.stateCount)
	variable.SetSummands(slices.DeleteFunc(effects, func(effect []float64) bool { return effect == nil }), lowest, step)
	values := make([]byte, len(scores))
	variable.ComputeSums(values, parentValues)
	n.stateVariables = append(n.stateVariables, n.appendVariable(variable))
	var contexts []uint16
	n.distribution, contexts = n.splitByValues(values, grid.stateCount)

	// A value that no particle has keeps the middle of its interval.
	means := floats.Span(make([]float64, grid.stateCount), lowest+step/2, lowest+step*(float64(grid.stateCount)-0.5))
	counts := make([]float64, grid.stateCount)
	for row, value := range values {
		n.states[row] = byte(contexts[row])
		counts[value]++
		means[value] += (scores[row] - means[value]) / counts[value]
	}
	return means
}

// tiltStates multiplies the odds by exp(slope·score·response), with the slope that raises the covariance
// of the two by addedCovariance. That is the distribution of greatest entropy: normal for a number,
// and logistic for a flag. The last digit of a state is its index in scores.
func (n *node) tiltStates(grid scoreGrid, scores, response []float64, addedCovariance float64) {
	const stepCount, minSlope, maxExponent = 11, 0.02, 300
	base := n.distribution
	measureCovariance := func() (covariance float64) {
		for state, share := range base.shares {
			covariance += share * scores[state%len(scores)] * floats.Dot(n.distribution.getState(state), response)
		}
		return covariance
	}
	expectedCovariance := measureCovariance() + addedCovariance
	exponents := make([]float64, 0, len(base.probabilities))
	for state := range base.shares {
		for _, value := range n.removeEarlierResponses(response, base.getState(state)) {
			// The second term is the bin's offset if the score is calibrated, so few scaling passes remain.
			exponents = append(exponents, value*(scores[state%len(scores)]-addedCovariance*value/2))
		}
	}
	n.distribution.probabilities = make([]float64, len(exponents))
	low := minSlope
	high := grid.maxSlope
	for range stepCount {
		slope := math.Sqrt(low * high)
		for cell, exponent := range exponents {
			factor := math.Exp(min(max(slope*exponent, -maxExponent), maxExponent))
			n.distribution.probabilities[cell] = base.probabilities[cell] * factor
		}
		n.distribution.normalizeStates()
		n.distribution.fitMarginal(n.marginal, scalingPassCount)
		if measureCovariance() < expectedCovariance {
			low = slope
		} else {
			high = slope
		}
	}
}

// removeEarlierResponses returns the part of response that is uncorrelated with the earlier scores'
// responses under probabilities, so that a new score leaves their means as they are.
func (n *node) removeEarlierResponses(response, probabilities []float64) []float64 {
	remainder := slices.Clone(response)
	for _, earlier := range n.responses {
		earlier = standardizeValues(earlier, probabilities)
		floats.AddScaled(remainder, -computeMeanProduct(earlier, remainder, probabilities), earlier)
	}
	floats.AddConst(-floats.Dot(remainder, probabilities), remainder)
	return remainder
}
