package network

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/generator/table/sampler"
	"cirrus.example/cirrus/internal/linalg"
)

const (
	scoreStateCount = 64
	// polynomialDegree is that of a number's effect on a score, in the number's normal score.
	polynomialDegree = 3
	// minFeatureVariance limits the leverage of a value that few particles have.
	minFeatureVariance = 1e-4
)

// feature is a standardized function of one candidate's coarse bin.
type feature struct {
	candidate int
	values    []float64
	// covariance is that with the response, in the consensus.
	covariance float64
}

// addScore makes the state a linear prediction of response[bin] from all candidates at once. Adding
// parents one at a time misses effects that show only given another column, such as that of systolic
// pressure given diastolic.
func (n *node) addScore(response []float64) {
	response = standardizeValues(response, n.marginal)
	var features []feature
	for candidate := range n.candidates {
		features = append(features, n.listFeatures(candidate, response)...)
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
		n.setScore(n.fitEffects(features, covariances, kept), response)
	}
}

// standardizeValues returns a copy with mean 0 and variance about 1 under shares.
func standardizeValues(values, shares []float64) []float64 {
	mean, variance := stat.PopMeanVariance(values, shares)
	standardized := slices.Clone(values)
	floats.AddConst(-mean, standardized)
	floats.Scale(1/math.Sqrt(max(variance, minFeatureVariance)), standardized)
	return standardized
}

// listFeatures returns a number's missing flag and polynomials, or a category's mean response.
func (n *node) listFeatures(candidate int, response []float64) (features []feature) {
	target := n.targets[candidate]
	means := make([]float64, len(target.shares))
	for bin := range means {
		means[bin] = floats.Dot(target.getState(bin), response)
	}
	functions := [][]float64{means}
	column := &n.columns[n.candidates[candidate]]
	if column.isNumeric {
		functions = listNumberFunctions(column.coarse.shares)
	}
	for _, values := range functions {
		values = standardizeValues(values, target.shares)
		covariance := stat.Mean(floats.MulTo(make([]float64, len(values)), values, means), target.shares)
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
	const chunkSize = 128
	tables := make([][256]float32, len(features))
	for index, f := range features {
		for bin, value := range f.values {
			tables[index][bin] = float32(value / math.Sqrt(float64(len(n.states))))
		}
	}
	covariances := linalg.NewMatrix(len(features), len(features))
	buffer := linalg.NewMatrix(chunkSize, len(features))
	for start := 0; start < len(n.states); start += chunkSize {
		chunk := buffer.SliceRows(0, min(chunkSize, len(n.states)-start))
		for index, f := range features {
			for row, bin := range n.particles.coarse[f.candidate][start:][:chunk.RowCount] {
				chunk.Data[row*chunk.Stride+index] = tables[index][bin]
			}
		}
		linalg.AddLowerScatter(covariances, chunk)
	}
	return covariances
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

// setScore appends the variable that divides the range of the particles' scores into equal states.
func (n *node) setScore(effects [][]float64, response []float64) {
	scores := make([]float64, len(n.states))
	variable := sampler.Variable{ValueCount: scoreStateCount}
	var parentValues [][]byte
	covariance := 0.0
	for candidate, effect := range effects {
		if effect == nil {
			continue
		}
		for row, bin := range n.particles.coarse[candidate] {
			scores[row] += effect[bin]
		}
		for bin, share := range n.targets[candidate].shares {
			covariance += share * effect[bin] * floats.Dot(n.targets[candidate].getState(bin), response)
		}
		variable.Parents = append(variable.Parents, n.outputs[n.candidates[candidate]]+coarseVariable)
		parentValues = append(parentValues, n.particles.coarse[candidate])
	}
	lowest := floats.Min(scores)
	step := (floats.Max(scores)-lowest)/scoreStateCount + 1e-9
	for _, effect := range slices.DeleteFunc(effects, func(effect []float64) bool { return effect == nil }) {
		summands := make([]int16, len(effect))
		for bin, value := range effect {
			summand := (value - lowest/float64(len(parentValues))) / step * sampler.SumUnit
			summands[bin] = int16(min(max(math.Round(summand), math.MinInt16), math.MaxInt16))
		}
		variable.Summands = append(variable.Summands, summands)
	}
	variable.ComputeSums(n.states, parentValues)
	n.stateVariables = []int{n.appendVariable(variable)}
	n.distribution = n.distribution.splitStates(countShares(n.states, scoreStateCount))
	n.hasScore = true
	n.tiltStates(floats.Span(make([]float64, scoreStateCount), lowest+step/2, lowest+step*(scoreStateCount-0.5)), response, covariance)
}

// tiltStates multiplies the odds by exp(slope·score·response), with the slope that gives the two the
// expected covariance. That is the distribution of greatest entropy: normal for a number, logistic for a flag.
func (n *node) tiltStates(scores, response []float64, expectedCovariance float64) {
	const stepCount, maxSlope = 14, 60.0
	scores = slices.Clone(scores)
	floats.AddConst(-stat.Mean(scores, n.distribution.shares), scores)
	low := math.Log(1 / maxSlope)
	high := math.Log(maxSlope)
	for range stepCount {
		middle := (low + high) / 2
		for state, score := range scores {
			logits := n.distribution.getState(state)
			for bin, value := range response {
				// The second term is the bin's offset if the score is calibrated, so few scaling passes remain.
				logits[bin] = math.Log(n.marginal[bin]) + math.Exp(middle)*value*(score-expectedCovariance*value/2)
			}
			normalizer := floats.LogSumExp(logits)
			for bin, logit := range logits {
				logits[bin] = math.Exp(logit-normalizer) + minProbability
			}
		}
		n.distribution.fitMarginal(n.marginal, 2*scalingPassCount)
		covariance := 0.0
		for state, share := range n.distribution.shares {
			covariance += share * scores[state] * floats.Dot(n.distribution.getState(state), response)
		}
		if covariance < expectedCovariance {
			low = middle
		} else {
			high = middle
		}
	}
}
