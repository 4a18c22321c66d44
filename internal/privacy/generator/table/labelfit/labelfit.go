// Package labelfit fits a private logistic model of a table's label, by noisy Newton steps.
//
// Everything but the gradients, a count of errors and the residuals of the tails comes from synthetic rows, at no cost in privacy: the
// features, their whitening, the clipping norm, the starting point and the Hessian. See journal/site-label-model.md.
package labelfit

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// The prior standard deviations of logits. A flag is often a rare risk factor. The many values
	// of a wider category would take most of a small site's noise allowance.
	flagSD     = 0.8
	categorySD = 0.4
	// pairSD is multiplied by computePairFactor.
	pairSD = 0.012
	// startRidge shrinks the starting point, because the network's labels are overconfident.
	startRidge = 30
	// maxLogitNoise bounds the predicted standard deviation of the noise in a row's logit.
	maxLogitNoise = 0.8
	// maxFaintLogitNoise replaces it for a faint label, which would otherwise be shrunk until validators
	// take it for a permuted one.
	maxFaintLogitNoise = 1.2
	minRidge           = 0.5
	// maxWeightNoise bounds the standard deviation of the privacy noise in one weight, in units of its
	// prior's. For a category's logit, that equals maxLogitNoise.
	maxWeightNoise = maxLogitNoise / categorySD
	// clipQuantile of the rows keep their whole weight. The rest are scaled to the same norm.
	clipQuantile = 0.25
	stepCount    = 6
	// maxStepNoise bounds the noise in the logits at which a gradient is taken. Beyond it, the
	// likelihood is not nearly quadratic.
	maxStepNoise = 0.5
	// Each step continues from the previous solution, so only the last needs many iterations.
	stepIterationCount  = 8
	finalIterationCount = 30
	// minPairSignalToNoise is the ratio of a minority class's rows to the noise from which pairs gain
	// more than their noise costs. It is divided by computePairFactor.
	minPairSignalToNoise = 400
	maxScoreCount        = 40
	// maxPairWeightCount bounds the pair weights of all logits together.
	maxPairWeightCount = 2500
	// maxPairLogitCount bounds the time of a draw, since each logit with pairs takes a pass over the rows.
	maxPairLogitCount = 8
)

// Input describes the rows of one fit. All but Data and Weights must be released values.
type Input struct {
	Data    *dataset.Dataset
	Weights *dp.Weights
	// MaxPriority is the largest class priority of Weights, or 1.
	MaxPriority int
	// Synthetic holds rows that are distributed like the weighted real rows, whose total is RowCount.
	Synthetic [][]byte
	RowCount  float64
	// IsFaint means that the events barely outnumber the noise.
	IsFaint bool
}

// fitter holds the state of one fit. Vectors hold the weights of each logit in turn.
type fitter struct {
	surrogate *surrogate
	private   *privateRows
	offsets   []float64
	start     []float64
	// information holds each logit's curvature, and sigmas each feature's noise with the whole budget.
	information, sigmas []float64
	// meanClipWeight is the factor by which clipping reduces the information.
	meanClipWeight float64
	noiseLimit     float64
	// hasManyEvents means that they would suffice for the pairs of a wide table.
	hasManyEvents bool
}

// Fit spends the whole of accountant.
func Fit(input Input, accountant *dp.Accountant) *Model {
	tableSchema := input.Data.Schema
	basis := newBasis(tableSchema, input.Synthetic)
	start := basis.Fit(
		input.Synthetic,
		labelmodel.FitOptions{Ridge: startRidge * float64(len(input.Synthetic[0])) / input.RowCount},
	)
	sigma := accountant.ComputeSigma(input.Weights.Sensitivity(), 1) / dp.RowWeight * getResidualBound(basis)
	eventCount := input.RowCount * (1 - floats.Max(basis.Columns[basis.LabelIndex].Shares)) / float64(
		basis.ClassCount-1,
	)
	scoreCount := 0
	if eventCount >= minPairSignalToNoise*sigma/computePairFactor(basis) &&
		basis.LogitCount <= maxPairLogitCount {
		scoreCount = chooseScoreCount(basis)
	}
	f := &fitter{surrogate: newSurrogate(basis, input.Synthetic, start, input.RowCount, scoreCount)}
	f.noiseLimit, f.hasManyEvents = maxLogitNoise, eventCount >= minPairSignalToNoise*sigma
	if input.IsFaint {
		f.noiseLimit = maxFaintLogitNoise
	}
	design := f.surrogate.design
	for _, coefficients := range start {
		f.offsets = append(f.offsets, coefficients.Intercept)
		f.start = append(f.start, design.ConvertMainEffects(coefficients)...)
	}
	f.prepareRows(input, sigma)
	plan := planSteps(input, design.CountMainFeatures(), accountant)
	stepAccountant := accountant.Split("label steps", 1-errorCountShare-plan.searchShare-plan.measuredShare)
	f.sigmas = f.private.computeSigmas(stepAccountant)
	weights := f.runSteps(stepAccountant)
	gain := chooseGain(compileModel(design, f.buildPredictors(weights), f.surrogate.rows), input, accountant)
	floats.Scale(gain, weights)
	floats.Scale(gain, f.offsets)
	m := compileModel(design, f.buildPredictors(weights), f.surrogate.rows)
	if plan.searchShare > 0 {
		m.addSteps(
			fitSteps(compileModel(design, f.buildPredictors(weights), f.surrogate.rows), plan, input, accountant),
		)
	}
	return m
}

func newBasis(tableSchema *schema.Schema, synthetic [][]byte) *labelmodel.Basis {
	return labelmodel.NewBasisWithFlags(tableSchema, labelmodel.CountShares(tableSchema, synthetic), categorySD, flagSD)
}

// computePairFactor returns how much wider the prior of a pair is in a table of few columns. From wideScoreCount scores
// on, a wider prior adds noise that validators take for triggers.
func computePairFactor(basis *labelmodel.Basis) float64 {
	const minScoreCount, wideScoreCount = 5, 12
	return math.Pow(wideScoreCount/float64(min(max(basis.CountScores(), minScoreCount), wideScoreCount)), 1.5)
}

func chooseScoreCount(basis *labelmodel.Basis) int {
	return min(maxScoreCount, int(math.Sqrt(float64(2*maxPairWeightCount/basis.LogitCount))))
}

// prepareRows whitens the features, chooses the clipping norm, and applies it to the surrogate.
// sigma is the noise of a gradient whose rows have norm 1.
func (f *fitter) prepareRows(input Input, sigma float64) {
	s := f.surrogate
	unclipped := floats.Sum(s.computeInformation())
	features := newIntegerFeatures(
		s.design,
		computeWhitening(s.design.Moments, unclipped/float64(len(f.offsets)), sigma),
		s.rows,
	)
	norms := make([]float32, len(s.rowWeights))
	features.boundNorms(norms, s.rows.Columns)
	// The surrogate's rows were sampled by curvature, so this quantile is weighted by it.
	clipNorm := min(slices.Sorted(slices.Values(norms))[int(clipQuantile*float64(len(norms)))], 2*featureUnit)
	for row, norm := range norms {
		s.rowWeights[row] *= min(1, clipNorm/norm)
	}
	f.information = s.computeInformation()
	f.meanClipWeight = floats.Sum(f.information) / unclipped
	f.private = newPrivateRows(input.Data.Columns, input.Weights, input.MaxPriority, features, float64(clipNorm))
}

// computeWhitening returns the factor of each feature that minimizes the noise in the logits. It is
// the inverse root of the feature's curvature plus the expected ridge, scaled to a mean squared norm of 1.
func computeWhitening(moments []float64, information, sigma float64) []float64 {
	countDegreesOfFreedom := func(ridge float64) (count float64) {
		for _, moment := range moments {
			count += information * moment / (information*moment + ridge)
		}
		return count
	}
	ridge := findRidge(func(ridge float64) float64 {
		count := countDegreesOfFreedom(ridge)
		return math.Hypot(math.Sqrt(count/information), sigma*count/information)
	}, maxLogitNoise)
	whitening := make([]float64, len(moments))
	for feature, moment := range moments {
		whitening[feature] = 1 / math.Sqrt(information*moment+ridge)
	}
	floats.Scale(math.Sqrt(information/countDegreesOfFreedom(ridge)), whitening)
	return whitening
}

// findRidge returns about the smallest ridge from minRidge on whose noise is at most limit.
func findRidge(predictNoise func(ridge float64) float64, limit float64) float64 {
	const maxRidge = 1e12
	ridge := minRidge
	for ridge < maxRidge && predictNoise(ridge) > limit {
		ridge *= 1.1
	}
	return ridge
}

// chooseRidges shrinks each logit just enough that its noise is at most limit, after spentShare of the
// budget. Noise averages out over the sites of a pool, and shrinkage does not. It returns a ridge for each weight.
func (f *fitter) chooseRidges(spentShare, limit float64) []float64 {
	ridges := make([]float64, 0, len(f.start))
	for _, information := range f.information {
		logitRidge := f.meanClipWeight * findRidge(func(ridge float64) float64 {
			variance := 0.0
			for feature, moment := range f.surrogate.design.Moments {
				gradientVariance := information*moment*f.meanClipWeight + f.sigmas[feature]*f.sigmas[feature]/spentShare
				curvature := information*moment + f.meanClipWeight*ridge
				variance += moment * gradientVariance / (curvature * curvature)
			}
			return math.Sqrt(variance)
		}, limit)
		for feature := range f.sigmas {
			ridges = append(ridges, max(logitRidge, f.computeRidgeFloor(feature, spentShare)))
		}
	}
	return ridges
}

// computeRidgeFloor returns the ridge that enforces maxWeightNoise after spentShare of the budget. A logit's
// noise is a mean over rows, so it does not limit that of a rare value. The floor assumes no curvature from the
// rows, because that vanishes as noise drives their probabilities to 0 or 1. A site with enough events for
// pairs of two classes has little such noise, and the floor would cost a third of its rarest effects.
func (f *fitter) computeRidgeFloor(feature int, spentShare float64) float64 {
	if f.surrogate.design.Basis.LogitCount == 1 && f.hasManyEvents {
		return 0
	}
	return f.sigmas[feature] / math.Sqrt(spentShare) / maxWeightNoise
}

// runSteps takes each Newton step from the mean of all points so far, with the mean of their gradients.
// For a quadratic likelihood, that wastes none of the budget; later gradients get more of it because
// they are nearer to the solution.
func (f *fitter) runSteps(accountant *dp.Accountant) []float64 {
	problem := newtonProblem{center: make([]float64, len(f.start)), gradient: make([]float64, len(f.start))}
	solution := slices.Clone(f.start)
	weights := slices.Clone(f.start)
	spentShare := 0.0
	for step := 1; step <= stepCount; step++ {
		share := float64(2*step) / float64(stepCount*(stepCount+1))
		spentShare += share
		gradient := f.private.releaseGradient(accountant, f.buildPredictors(weights), share)
		updateMean(problem.gradient, gradient, share/spentShare)
		updateMean(problem.center, weights, share/spentShare)
		f.surrogate.updateProbabilities(f.buildPredictors(problem.center))
		if step == stepCount {
			break
		}
		damping := math.Sqrt(min(1, 2*spentShare))
		problem.ridges = f.chooseRidges(spentShare, min(maxStepNoise/damping, maxLogitNoise))
		f.surrogate.solveProblem(solution, problem, stepIterationCount)
		copy(weights, f.start)
		updateMean(weights, solution, damping)
	}
	problem.ridges = f.chooseRidges(1, f.noiseLimit)
	f.surrogate.solveProblem(solution, problem, finalIterationCount)
	return solution
}

func updateMean(mean, values []float64, fraction float64) {
	floats.Scale(1-fraction, mean)
	floats.AddScaled(mean, fraction, values)
}

func (f *fitter) buildPredictors(weights []float64) []*labelmodel.Predictor {
	design := f.surrogate.design
	predictors := make([]*labelmodel.Predictor, len(f.offsets))
	for index, offset := range f.offsets {
		predictors[index] = design.NewPredictor(offset, weights[index*len(design.Moments):])
	}
	return predictors
}
