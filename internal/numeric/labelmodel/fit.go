package labelmodel

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/lbfgs"
)

const (
	// The largest class keeps controlRatio rows for each row of the others, and at least minControlCount.
	controlRatio    = 2
	minControlCount = 10_000

	maxIterationCount = 100
	// minTolerance is in nats of the whole log posterior.
	minTolerance = 0.01
)

// FitOptions are the priors of Fit.
type FitOptions struct {
	// Ridge multiplies the precision of every prior. With 1, the fit is the posterior mode.
	Ridge float64
	// ScoreCount is the number of principal components whose products are features, or 0 for no pairs.
	ScoreCount int
	// PairSD is the prior standard deviation of a pair weight.
	PairSD float64
	// Tolerance, in nats of the whole log posterior, replaces a smaller minTolerance.
	Tolerance float64
}

// Fit returns the LogitCount logits of a penalized multinomial logistic regression. The rows must be
// in random order, since only the first rows of a dominant class are used. It runs on one core.
func (b *Basis) Fit(columns [][]byte, options FitOptions) []Coefficients {
	sample, sampleCounts, classCounts := b.sampleControls(columns)
	rowWeights := slices.Repeat([]float32{1}, len(sample[0]))
	r := &regression{
		ridge:     options.Ridge,
		tolerance: max(options.Tolerance, minTolerance),
		offsets:   b.ComputeLogOdds(sampleCounts),
		weights:   make([][]float64, b.LogitCount),
	}
	design := b.NewDesign(sample, rowWeights)
	logits := r.fitWeights(design, sample)
	if options.ScoreCount > 0 {
		logits = r.fitWeights(design.AddPairs(sample, rowWeights, logits, options.ScoreCount, options.PairSD), sample)
	}
	for index, logOdds := range b.ComputeLogOdds(classCounts) {
		logits[index].Intercept += logOdds - r.offsets[index]
	}
	return logits
}

// sampleControls drops the rows of a dominant class that would add time and little information.
func (b *Basis) sampleControls(columns [][]byte) (sample [][]byte, sampleCounts, classCounts []float64) {
	labels := columns[b.LabelIndex]
	classCounts = make([]float64, b.ClassCount)
	for _, label := range labels {
		classCounts[label]++
	}
	limit := max(controlRatio*(float64(len(labels))-floats.Max(classCounts)), minControlCount)
	sampleCounts = make([]float64, b.ClassCount)
	var rows []uint32
	for row, label := range labels {
		if sampleCounts[label] < limit {
			sampleCounts[label]++
			rows = append(rows, uint32(row))
		}
	}
	return SelectRows(columns, rows), sampleCounts, classCounts
}

// ComputeLogOdds returns the LogitCount constant logits that fit classCounts, each raised by half a row.
func (b *Basis) ComputeLogOdds(classCounts []float64) []float64 {
	reference := floats.Max(classCounts)
	if b.LogitCount < b.ClassCount {
		reference = classCounts[0]
	}
	var logOdds []float64
	for _, count := range classCounts[b.ClassCount-b.LogitCount:] {
		logOdds = append(logOdds, math.Log((count+0.5)/(reference+0.5)))
	}
	return logOdds
}

// ApplySoftmax replaces logits[index][row] by probabilities, and returns the sum over the rows of the
// logarithm of the normalizer. A single logit is that of class 1 against class 0.
func ApplySoftmax(logits [][]float32) (logNormalizerSum float64) {
	exponentials := make([]float64, len(logits))
	for row := range logits[0] {
		largest := logits[0][row]
		for _, classLogits := range logits[1:] {
			largest = max(largest, classLogits[row])
		}
		sum := 0.0
		if len(logits) == 1 {
			largest = max(largest, 0)
			sum = computeExponential(-largest)
		}
		for index, classLogits := range logits {
			exponentials[index] = computeExponential(classLogits[row] - largest)
			sum += exponentials[index]
		}
		for index, exponential := range exponentials {
			logits[index][row] = float32(exponential / sum)
		}
		logNormalizerSum += float64(largest) + math.Log(sum)
	}
	return logNormalizerSum
}

// computeExponential has a floor, because subnormal probabilities would slow the matrix kernels.
func computeExponential(exponent float32) float64 {
	if exponent == 0 {
		return 1
	}
	return math.Exp(float64(max(exponent, -40)))
}

// regression holds the state of one Fit.
type regression struct {
	ridge, tolerance float64
	offsets          []float64
	weights          [][]float64
}

// fitWeights continues from the weights of the previous design, which must be a prefix of this one.
func (r *regression) fitWeights(design *Design, columns [][]byte) []Coefficients {
	featureCount := len(design.Moments)
	point := make([]float64, len(r.weights)*featureCount)
	buffers := make([][]float32, len(r.weights))
	for index, weights := range r.weights {
		r.weights[index] = point[index*featureCount:][:featureCount]
		copy(r.weights[index], weights)
		buffers[index] = make([]float32, len(columns[0]))
	}
	rows := design.EncodeRows(columns)
	lbfgs.Minimize(func(point, gradient, preconditioner []float64) float64 {
		return r.evaluateLoss(design, rows, buffers, point, gradient, preconditioner)
	}, point, maxIterationCount, r.tolerance)
	logits := make([]Coefficients, len(r.weights))
	for index, weights := range r.weights {
		logits[index] = design.ConvertWeights(r.offsets[index], weights)
	}
	return logits
}

// evaluateLoss is the negative log posterior, as an lbfgs.Objective. buffers has a row's worth of
// scratch memory for each logit.
func (r *regression) evaluateLoss(
	design *Design,
	rows Rows,
	buffers [][]float32,
	point, gradient, preconditioner []float64,
) float64 {
	featureCount := len(design.Moments)
	labels := rows.Columns[design.Basis.LabelIndex]
	firstClass := design.Basis.ClassCount - len(buffers)
	loss := r.ridge * floats.Dot(point, point) / 2
	for index, logits := range buffers {
		design.NewPredictor(r.offsets[index], point[index*featureCount:]).ComputeLogits(logits, rows)
	}
	for row, label := range labels {
		if int(label) >= firstClass {
			loss -= float64(buffers[int(label)-firstClass][row])
		}
	}
	loss += ApplySoftmax(buffers)
	for index, residuals := range buffers {
		curvature := 0.0
		for row, probability := range residuals {
			curvature += float64(probability * (1 - probability))
			if int(labels[row]) == firstClass+index {
				residuals[row]--
			}
		}
		design.SumFeatures(gradient[index*featureCount:], rows, residuals)
		for feature, moment := range design.Moments {
			preconditioner[index*featureCount+feature] = 1 / (curvature*moment + r.ridge)
		}
	}
	floats.AddScaled(gradient, r.ridge, point)
	return loss
}
