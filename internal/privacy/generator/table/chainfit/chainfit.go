// Package chainfit fits a chain's weights privately, by Newton steps on clipped, noisy gradients.
//
// Everything but the gradients comes from the chain's own samples, at no cost in privacy: the Hessian, the
// clipping norm, the ridges, and the bias that clipping causes. See journal/chain-generator.md.
package chainfit

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// The iterates after the first warmUpStepCount steps are averaged. Each of those first steps gets
	// warmUpWeight of a later step's budget.
	stepCount, warmUpStepCount = 14, 6
	warmUpWeight               = 0.2
	maxRate, initialDamping    = 0.7, 2
	// curvatureFloor limits how far a rare class's residual is scaled up.
	curvatureFloor = 0.04
	// weightLimit bounds the standard deviation of the privacy noise in one weight, in log odds. It matters
	// for values that few rows have.
	maxWeightNoise = 0.5
	// These bound the noise in an outcome's log odds and in each of its weights. Validators reject a batch in
	// which noise has tied a rare value to an outcome.
	maxOutcomeNoise, maxOutcomeWeightNoise = 0.8, 0.15
	// These limit the rows that one step draws.
	minSyntheticRowCount, maxSyntheticRowCount = 2048, 100_000
	maxHessianRowCount                         = 8192
)

// Input describes one fit. All but Data must be released values.
type Input struct {
	Data   *dataset.Dataset
	Layout *chain.Layout
	// RowCount estimates the number of rows within the patients' row bound.
	RowCount float64
	// OutcomeScales[column] multiplies an outcome's residuals, and with them its part of the budget.
	OutcomeScales map[int]float64
}

type fitter struct {
	Input

	accountant *dp.Accountant
	// rows is private.
	rows      []uint32
	clipper   clipper
	optimizer *chain.Optimizer
	// clippedFraction is the part of the rows' total gradient norm that clipping removes.
	clippedFraction float64
	// maxOutputNoise bounds the predicted standard deviation of the privacy noise in a node's log odds.
	maxOutputNoise float64
	// syntheticRowCount rows have a quarter of the privacy noise of one step as their sampling error.
	syntheticRowCount float64
}

// Fit spends the whole of accountant, and returns the weights.
func Fit(input Input, accountant *dp.Accountant) linalg.Matrix {
	f := &fitter{
		Input: input, accountant: accountant, rows: dp.SelectRows(input.Data),
		clipper:   clipper{layout: input.Layout, scales: make([]float32, len(input.Layout.Nodes))},
		optimizer: input.Layout.NewOptimizer(maxRate, initialDamping),
	}
	f.chooseLimits()
	averagedCount := float64(stepCount - warmUpStepCount)
	averagedShare := averagedCount / (averagedCount + warmUpWeight*float64(warmUpStepCount))
	average := input.Layout.NewWeights()
	for step := range stepCount {
		weight := 1.0
		if step < warmUpStepCount {
			weight = warmUpWeight
		}
		synthetic := f.sampleRows(step, weight)
		rows := chain.ListRows(len(synthetic[0]), maxHessianRowCount)
		hessian := f.Layout.NewHessian(f.optimizer.Weights, synthetic, rows)
		f.chooseScales(hessian)
		f.clipper.chooseClipNorm(f.optimizer.Weights, synthetic, rows, f.clippedFraction)
		gradient := f.releaseGradient(synthetic, weight*averagedShare/averagedCount)
		stepHessian := f.Layout.NewHessian(f.halveLogitWeights(), synthetic, rows)
		f.optimizer.TakeStep(gradient, stepHessian, f.chooseRidges(hessian, averagedShare))
		if step >= warmUpStepCount {
			linalg.AddScaled(average.Data, f.optimizer.Weights.Data, float32(1/averagedCount))
		}
	}
	return average
}

// chooseLimits clips harder and tolerates more noise at a small site, whose effects would otherwise be lost.
func (f *fitter) chooseLimits() {
	const clipFactor, minClippedFraction, maxClippedFraction = 1.2, 0.01, 0.3
	const noiseFactor, lowestNoiseLimit, highestNoiseLimit = 5, 0.5, 1.3
	weightCount := 0.0
	for node := range f.Layout.Nodes {
		for feature := range f.Layout.IsPrimary {
			if f.Layout.IsRead(feature, node) {
				weightCount++
			}
		}
	}
	// A row's scaled gradient has a norm of about the root of weightCount, so this is the noise in one weight.
	noise := math.Sqrt(weightCount) * f.accountant.ComputeSigma(f.getSensitivity(), 1) / rowNorm / f.RowCount
	f.clippedFraction = min(max(clipFactor*math.Sqrt(noise), minClippedFraction), maxClippedFraction)
	f.maxOutputNoise = min(max(noiseFactor*math.Sqrt(noise), lowestNoiseLimit), highestNoiseLimit)
	f.syntheticRowCount = min(max(2/(noise*noise), 2*minSyntheticRowCount), maxSyntheticRowCount)
}

// sampleRows draws from the current weights. A step with less budget has more noise, and needs fewer rows.
func (f *fitter) sampleRows(step int, weight float64) [][]byte {
	rowCount := max(weight*f.syntheticRowCount, minSyntheticRowCount)
	columns := make([][]byte, len(f.Data.Schema.Columns))
	for index := range columns {
		columns[index] = make([]byte, int(rowCount))
	}
	f.Layout.Compile(f.optimizer.Weights).Sample([32]byte{byte(step)}, columns)
	return columns
}

// halveLogitWeights returns the point whose Hessian scales a step. A rare pair's curvature is exponential in
// its weight. So at the current weights, a step back from noise would be long after negative noise and short
// after positive noise, which biases the average upward. At zero, it is biased downward by about as much.
// Only the part of a weight that can be noise is halved, or a sharp rule would converge slowly.
func (f *fitter) halveLogitWeights() linalg.Matrix {
	halved := f.Layout.NewWeights()
	copy(halved.Data, f.optimizer.Weights.Data)
	for feature := 1; feature < halved.RowCount; feature++ {
		for index, node := range f.Layout.Nodes {
			if node.Kind == chain.NodeClass || node.Kind == chain.NodeMissing {
				halved.Row(feature)[index] -= min(max(halved.Row(feature)[index], -maxWeightNoise), maxWeightNoise) / 2
			}
		}
	}
	return halved
}

// chooseScales gives the nodes' residuals about equal variances.
func (f *fitter) chooseScales(hessian *chain.Hessian) {
	for index, node := range f.Layout.Nodes {
		floor := curvatureFloor
		if unit := float64(hessian.Units[index]); node.Kind == chain.NodeLocation {
			floor *= unit * unit
		}
		scale := 1 / math.Sqrt(float64(hessian.Curvatures[index])+floor)
		if factor, isScaled := f.OutcomeScales[f.Layout.Columns[node.Column].Index]; isScaled {
			scale *= factor
		}
		f.clipper.scales[index] = float32(scale)
	}
}

func (f *fitter) getSensitivity() int64 { return int64(f.Data.Schema.RowBound()) * rowNorm }

// releaseGradient returns the noisy mean gradient of the real rows, minus that of the synthetic rows. Without
// clipping the latter would be zero. So the difference vanishes at the true weights, although clipping
// removes more from rows with rare values.
func (f *fitter) releaseGradient(synthetic [][]byte, share float64) linalg.Matrix {
	weights := f.optimizer.Weights
	var indexes []int
	var sums []int64
	for index, sum := range f.clipper.sumGradients(weights, f.Data.Columns, f.rows) {
		if f.Layout.IsRead(index/weights.ColumnCount, index%weights.ColumnCount) {
			indexes = append(indexes, index)
			sums = append(sums, sum)
		}
	}
	released := f.accountant.ReleaseVector("chain gradient", sums, f.getSensitivity(), share).Values
	syntheticCount := len(synthetic[0])
	expected := f.clipper.sumGradients(weights, synthetic, chain.ListRows(syntheticCount, syntheticCount))
	gradient := f.Layout.NewWeights()
	for position, index := range indexes {
		mean := released[position]/f.RowCount - float64(expected[index])/float64(syntheticCount)
		gradient.Data[index] = float32(mean * f.clipper.getUnit(index%weights.ColumnCount))
	}
	return gradient
}

// chooseRidges shrinks each node just enough that its noise is within the limits after share of the budget.
// Noise averages out over the sites of a pool, and shrinkage does not.
func (f *fitter) chooseRidges(hessian *chain.Hessian, share float64) []float32 {
	const maxRidgeRatio = 1e4
	ridges := make([]float32, len(f.Layout.Nodes))
	diagonals := hessian.Diagonal.Transpose()
	for node := range ridges {
		sigma := f.accountant.ComputeSigma(f.getSensitivity(), share) * f.clipper.getUnit(node) / f.RowCount
		predictNoise := func(ridge float64) float64 {
			variance := 0.0
			for _, value := range diagonals.Row(node) {
				variance += float64(value) / ((float64(value) + ridge) * (float64(value) + ridge))
			}
			return sigma * float64(hessian.Units[node]) * math.Sqrt(variance/float64(hessian.Curvatures[node]))
		}
		limit, weightLimit := f.maxOutputNoise, maxWeightNoise
		if f.Data.Schema.IsOutcome(f.Layout.Columns[f.Layout.Nodes[node].Column].Index) {
			limit, weightLimit = maxOutcomeNoise, maxOutcomeWeightNoise
		}
		ridge := sigma * float64(hessian.Units[node]) / weightLimit
		for ridge < maxRidgeRatio*sigma && predictNoise(ridge) > limit {
			ridge *= 1.15
		}
		ridges[node] = float32(ridge)
	}
	return ridges
}
