// Package chainfit fits a chain's weights privately, by indirect inference: it releases the real rows' mean clipped
// gradient at some point, and moves the weights until the chain's own samples have the same.
//
// Those samples cost no privacy, so each release gets many Newton steps. The result is monotonic in the noise, which
// keeps the median over sites unbiased. See journal/chain-indirect-inference.md.
package chainfit

import (
	"encoding/binary"
	"math"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	maxRate, initialDamping = 1, 1
	// maxSparseNoise replaces maxOutputNoise for missing and scale nodes. They have a few strong effects, such as
	// those of tests that are ordered together, which noise would dilute.
	maxSparseNoise = 0.25
	// The prior's slope is at most maxShrinkage standard deviations of a gradient's noise.
	maxShrinkage = 2
	// These bound the noise in an outcome's log odds and in each of its weights. Validators reject a batch in
	// which noise has tied a rare value to an outcome.
	maxOutcomeNoise, maxOutcomeWeightNoise = 0.8, 0.15
	// These limit the rows that one step draws.
	minSyntheticRowCount, maxSyntheticRowCount = 2048, 80_000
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
	optimizer *chain.Optimizer
	// sampleCount is the number of calls to sampleRows.
	sampleCount byte
	// clippedFraction is the part of the rows' total gradient norm that clipping removes.
	clippedFraction float64
	// curvatureFloor limits how far a rare class's residual is scaled up.
	curvatureFloor float64
	// maxOutputNoise bounds the predicted standard deviation of the privacy noise in a node's log odds. More would
	// keep more of a rare value's effects, but widen the spread of the votes, and so what colluders can shift.
	maxOutputNoise float64
	// maxWeightNoise bounds the standard deviation of the privacy noise in one weight, in log odds. It matters
	// for values that few rows have.
	maxWeightNoise float64
	// The sampling error of syntheticRowCount rows has half the variance of the privacy noise.
	syntheticRowCount float64
}

// stage is one release, and the Newton steps that match the chain's samples to it.
type stage struct {
	share float64
	// The last averagedCount of stepCount iterates are averaged.
	stepCount, averagedCount int
}

// The early stages only find a point at which the last release is informative.
var stages = []stage{{0.02, 2, 1}, {0.04, 2, 1}, {0.1, 3, 1}, {0.84, 9, 6}}

// statistic is the mean clipped gradient at point, as a function of the rows.
type statistic struct {
	clipper

	point linalg.Matrix
	// target estimates the statistic of the real rows, from spentShare of the budget.
	target     linalg.Matrix
	spentShare float64
}

// Fit spends the whole of accountant, and returns the weights.
func Fit(input Input, accountant *dp.Accountant) linalg.Matrix {
	assertBoundedFeatures(input.Layout)
	f := &fitter{
		Input: input, accountant: accountant, rows: dp.SelectRows(input.Data),
		optimizer: input.Layout.NewOptimizer(maxRate, initialDamping),
	}
	f.chooseLimits()
	var s *statistic
	for _, stage := range stages {
		synthetic := f.sampleRows(stage.share)
		s = f.releaseStatistic(s, synthetic, stage.share)
		f.optimizer.ResetSlopes()
		average := input.Layout.NewWeights()
		for step := range stage.stepCount {
			if step > 0 {
				synthetic = f.sampleRows(stage.share)
			}
			rows := chain.ListRows(len(synthetic[0]), maxHessianRowCount)
			hessian := f.Layout.NewHessian(f.optimizer.Weights, synthetic, rows, s.weighCurvatures)
			ridges, thresholds := f.chooseRidges(s, hessian)
			f.optimizer.TakeStep(s.measureGap(synthetic), hessian, ridges, thresholds)
			if step >= stage.stepCount-stage.averagedCount {
				linalg.AddScaled(average.Data, f.optimizer.Weights.Data, 1/float32(stage.averagedCount))
			}
		}
		f.optimizer.Weights = average
	}
	return f.optimizer.Weights
}

// chooseLimits clips harder at a small site, whose effects would otherwise be lost, and spends less there on classes
// that are too rare to learn.
func (f *fitter) chooseLimits() {
	const clipFactor, minClippedFraction, maxClippedFraction = 1.2, 0.01, 0.3
	const minCurvatureFloor, maxCurvatureFloor = 0.005, 0.02
	const weightNoiseFactor, lowestWeightNoise, highestWeightNoise = 3, 0.3, 0.5
	const outputNoiseFactor, lowestOutputNoise, highestOutputNoise = 5, 0.9, 1.3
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
	f.curvatureFloor = min(max(noise, minCurvatureFloor), maxCurvatureFloor)
	f.maxOutputNoise = min(max(outputNoiseFactor*math.Sqrt(noise), lowestOutputNoise), highestOutputNoise)
	f.maxWeightNoise = max(highestWeightNoise-weightNoiseFactor*noise, lowestWeightNoise)
	f.syntheticRowCount = min(max(2/(noise*noise), 2*minSyntheticRowCount), maxSyntheticRowCount)
}

// sampleRows draws from the current weights. A stage with less budget has more noise, and needs fewer rows.
func (f *fitter) sampleRows(share float64) [][]byte {
	rowCount := max(math.Sqrt(share)*f.syntheticRowCount, minSyntheticRowCount)
	columns := make([][]byte, len(f.Data.Schema.Columns))
	for index := range columns {
		columns[index] = make([]byte, int(rowCount))
	}
	f.sampleCount++
	// The weights absorb the sampling error of these rows. With constant seeds, every site would have the same error,
	// which does not average out in the view. RowCount is released, and its noise differs between fits.
	seed := [32]byte{f.sampleCount}
	binary.LittleEndian.PutUint64(seed[1:], math.Float64bits(f.RowCount))
	f.Layout.Compile(f.optimizer.Weights).Sample(seed, columns)
	return columns
}

// chooseScales gives the nodes' residuals about equal variances.
func (f *fitter) chooseScales(hessian *chain.Hessian) (scales []float32) {
	for index, node := range f.Layout.Nodes {
		floor := f.curvatureFloor
		if unit := float64(hessian.Units[index]); node.Kind == chain.NodeLocation {
			floor *= unit * unit
		}
		scale := 1 / math.Sqrt(float64(hessian.Curvatures[index])+floor)
		if factor, isScaled := f.OutcomeScales[f.Layout.Columns[node.Column].Index]; isScaled {
			scale *= factor
		}
		scales = append(scales, float32(scale))
	}
	return scales
}

func (f *fitter) getSensitivity() int64 { return int64(f.Data.Schema.RowBound()) * rowNorm }

// releaseStatistic measures the real rows at the current weights, from which synthetic was drawn. previous, if
// not nil, contributes its own estimate of the gap between the real and the synthetic rows.
func (f *fitter) releaseStatistic(previous *statistic, synthetic [][]byte, share float64) *statistic {
	s := &statistic{point: f.Layout.NewWeights(), target: f.Layout.NewWeights(), spentShare: share}
	copy(s.point.Data, f.optimizer.Weights.Data)
	rows := chain.ListRows(len(synthetic[0]), maxHessianRowCount)
	s.clipper = clipper{layout: f.Layout, scales: f.chooseScales(f.Layout.NewHessian(s.point, synthetic, rows, nil))}
	s.chooseClipNorm(s.point, synthetic, rows, f.clippedFraction)

	var indexes []int
	var sums []int64
	for index, sum := range s.sumGradients(s.point, f.Data.Columns, f.rows) {
		if f.Layout.IsRead(index/s.point.ColumnCount, index%s.point.ColumnCount) {
			indexes = append(indexes, index)
			sums = append(sums, sum)
		}
	}
	for position, sum := range f.accountant.ReleaseVector("chain gradient", sums, f.getSensitivity(), share).Values {
		s.target.Data[indexes[position]] = float32(sum / f.RowCount * s.getUnit(indexes[position]%s.point.ColumnCount))
	}
	if previous != nil {
		s.spentShare += previous.spentShare
		fraction := float32(previous.spentShare / s.spentShare)
		gap := s.measureGap(synthetic)
		linalg.AddScaled(s.target.Data, previous.measureGap(synthetic).Data, fraction)
		linalg.AddScaled(s.target.Data, gap.Data, -fraction)
	}
	return s
}

// measureGap returns target minus the statistic of synthetic. Its mean is zero if those rows are drawn from the true
// weights, whatever the point and the clipping are.
func (s *statistic) measureGap(synthetic [][]byte) linalg.Matrix {
	gap, rowCount := s.layout.NewWeights(), len(synthetic[0])
	for index, sum := range s.sumGradients(s.point, synthetic, chain.ListRows(rowCount, rowCount)) {
		gap.Data[index] = s.target.Data[index] - float32(
			float64(sum)/float64(rowCount)*s.getUnit(index%gap.ColumnCount),
		)
	}
	return gap
}

// chooseRidges shrinks each node just enough that its noise is within the limits.
// Noise averages out over the sites of a pool, and shrinkage does not. thresholds spares the weights that stand
// clear of the noise.
func (f *fitter) chooseRidges(s *statistic, hessian *chain.Hessian) (ridges, thresholds []float32) {
	const maxRidgeRatio = 1e4
	ridges, thresholds = make([]float32, len(f.Layout.Nodes)), make([]float32, len(f.Layout.Nodes))
	diagonals := hessian.Diagonal.Transpose()
	for node := range ridges {
		sigma := f.accountant.ComputeSigma(f.getSensitivity(), s.spentShare) * s.getUnit(node) / f.RowCount
		predictNoise := func(ridge float64) float64 {
			variance := 0.0
			for _, value := range diagonals.Row(node) {
				variance += float64(value) / ((float64(value) + ridge) * (float64(value) + ridge))
			}
			return sigma * float64(hessian.Units[node]) * math.Sqrt(variance/float64(hessian.Curvatures[node]))
		}
		limit, weightLimit := f.maxOutputNoise, f.maxWeightNoise
		if f.Data.Schema.IsOutcome(f.Layout.Columns[f.Layout.Nodes[node].Column].Index) {
			limit, weightLimit = maxOutcomeNoise, maxOutcomeWeightNoise
		} else if !f.Layout.Nodes[node].Kind.ReadsAllFeatures() {
			limit = maxSparseNoise
		}
		ridge := sigma * float64(hessian.Units[node]) / weightLimit
		for ridge < maxRidgeRatio*sigma && predictNoise(ridge) > limit {
			ridge *= 1.15
		}
		ridges[node], thresholds[node] = float32(ridge), float32(maxShrinkage*sigma/ridge)
	}
	return ridges, thresholds
}
