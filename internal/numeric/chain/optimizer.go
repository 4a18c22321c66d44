package chain

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// maxStepLength bounds the root mean square change of a node's log odds in one step.
	maxStepLength = 1.2
	// A step overshot if the slope along it reversed to more than maxOvershoot of what it was.
	maxOvershoot                       = 0.8
	rateDecrease, rateIncrease         = 0.6, 1.4
	defaultMinDamping, dampingDecrease = 0.01, 0.55
)

// Optimizer takes damped Newton steps on all nodes at once. It needs gradients only, never the likelihood.
type Optimizer struct {
	// Weights is the current point.
	Weights linalg.Matrix

	layout                 *Layout
	prior, step, gradient  linalg.Matrix
	rates, slopes          []float32
	maxRate, excessDamping float32
	// minDamping is relative to each node's curvature, and gradientDamping to the magnitude of each weight's gradient.
	minDamping, gradientDamping float32
}

// NewOptimizer starts from independent columns. maxRate is the largest fraction of a Newton step that it takes,
// and initialDamping is relative to each node's curvature.
func (l *Layout) NewOptimizer(maxRate, initialDamping float32) *Optimizer {
	return l.NewOptimizerFrom(l.NewIndependentWeights(), maxRate, initialDamping)
}

// NewOptimizerFrom starts from prior, toward which it also shrinks.
func (l *Layout) NewOptimizerFrom(prior linalg.Matrix, maxRate, initialDamping float32) *Optimizer {
	return &Optimizer{
		Weights: cloneMatrix(prior), layout: l, prior: prior, minDamping: defaultMinDamping,
		step: l.NewWeights(), gradient: l.NewWeights(), maxRate: maxRate, excessDamping: initialDamping,
		rates: slices.Repeat([]float32{maxRate}, len(l.Nodes)), slopes: make([]float32, len(l.Nodes)),
	}
}

// TakeStep takes the mean gradient of the log likelihood at Weights, which it overwrites. ridges holds
// each node's prior precision, divided by the row count. The prior is linear beyond each node's element of
// thresholds, if that is not nil, so it barely shrinks a strong effect. Between two common missing indicators it even
// flattens, because tests that are ordered together have nearly unbounded weights.
func (o *Optimizer) TakeStep(gradient linalg.Matrix, hessian *Hessian, ridges, thresholds []float32) {
	penalties, isCommonIndicator := o.layout.NewWeights(), o.layout.markCommonIndicators()
	for index, weight := range o.Weights.Data {
		node, distance := index%len(ridges), weight-o.prior.Data[index]
		precision := ridges[node]
		if magnitude := max(distance, -distance); thresholds != nil && magnitude > thresholds[node] {
			precision *= thresholds[node] / magnitude
			if isCommonIndicator[index/len(ridges)] && isCommonIndicator[o.layout.Nodes[node].Feature] {
				precision *= thresholds[node] / magnitude
			}
		}
		gradient.Data[index] -= precision * distance
		penalties.Data[index] = precision + hessian.Curvatures[node]*(o.minDamping+o.excessDamping)
	}
	linalg.MultiplyElements(gradient.Data, o.layout.mask.Data)
	o.revertOvershoots(gradient)

	for index, slope := range gradient.Data {
		penalties.Data[index] += o.gradientDamping * max(slope, -slope)
	}
	o.excessDamping *= dampingDecrease
	direction := hessian.solveSystems(gradient, penalties)
	clear(o.step.Data)
	addScaledNodes(o.step, direction, o.limitRates(direction, hessian))
	linalg.AddScaled(o.Weights.Data, o.step.Data, 1)
	o.gradient = gradient
	o.slopes = o.layout.dotBlocks(gradient, o.step)
}

// markCommonIndicators reports, for each feature, whether it is the missing indicator of a column that is often
// missing and often observed. A flat prior would let the noise in a rarer one grow without limit.
func (l *Layout) markCommonIndicators() []bool {
	const minShare = 0.05
	isCommon := make([]bool, len(l.IsPrimary))
	for _, node := range l.Nodes {
		if c := &l.Columns[node.Column]; node.Kind == NodeMissing {
			isCommon[node.Feature] = min(c.Shares[c.MissingCode()], 1-c.Shares[c.MissingCode()]) >= minShare
		}
	}
	return isCommon
}

// ResetSlopes must precede a step whose gradient is not comparable to the last, such as one of other rows.
func (o *Optimizer) ResetSlopes() { clear(o.slopes) }

// revertOvershoots interpolates Weights and gradient back to where the slope along the last step is zero.
func (o *Optimizer) revertOvershoots(gradient linalg.Matrix) {
	fractions := make([]float32, len(o.rates))
	for node, ratio := range divideValues(o.layout.dotBlocks(gradient, o.step), o.slopes) {
		if overshoot := -ratio; overshoot > maxOvershoot {
			fractions[node] = -overshoot / (1 + overshoot)
			o.rates[node] *= rateDecrease
		} else {
			o.rates[node] = min(o.rates[node]*rateIncrease, o.maxRate)
		}
	}
	addScaledNodes(o.Weights, o.step, fractions)
	linalg.Combine(o.gradient.Data, -1, gradient.Data, 1)
	addScaledNodes(gradient, o.gradient, fractions)
}

// limitRates returns each node's fraction of direction. A weight's length counts even if few rows have its feature.
func (o *Optimizer) limitRates(direction linalg.Matrix, hessian *Hessian) []float32 {
	const minSquaredFeature = 0.5
	squaredLengths := make([]float32, len(o.rates))
	for feature := range direction.RowCount {
		diagonal := hessian.Diagonal.Row(feature)
		for node, value := range direction.Row(feature) {
			squaredLengths[node] += value * value * (diagonal[node]/hessian.Curvatures[node] + minSquaredFeature)
		}
	}
	rates := slices.Clone(o.rates)
	for node, squaredLength := range squaredLengths {
		length := hessian.Units[node] * float32(math.Sqrt(float64(squaredLength)))
		rates[node] = min(rates[node], maxStepLength/(length+1e-9))
		if n := o.layout.Nodes[node]; n.Kind == NodeScale && n.block != node {
			rates[node] = min(rates[node], rates[n.block])
			rates[n.block] = rates[node]
		}
	}
	if hessian.systems != nil {
		hessian.limitLogitChanges(rates, direction)
	}
	return rates
}
