package chain

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// calibrationRowCount rows estimate the mean of a node's output to about 1% of its spread.
const calibrationRowCount = 12_288

// Compile returns the sampler of the distribution that weights define.
func (l *Layout) Compile(weights linalg.Matrix) *Sampler {
	s := &Sampler{}
	// inputs holds the features of each earlier step.
	var inputs [][]byteFeature
	for index := range l.Columns {
		c := &l.Columns[index]
		step := c.compileLevels()
		for node := c.NodeOffset; node < c.NodeOffset+c.NodeCount; node++ {
			if function := l.compileNode(weights, node, inputs); l.Nodes[node].Kind == NodeMissing {
				step.Missing = &function
			} else {
				step.Values = append(step.Values, function)
			}
		}
		var features []byteFeature
		for _, index := range c.orderFeatures() {
			feature := c.quantizeFeature(index)
			features, step.Features = append(features, feature), append(step.Features, feature.values)
		}
		inputs = append(inputs, features)
		s.Steps = append(s.Steps, step)
	}
	return s
}

// orderFeatures pairs a number's missing indicator with its first curve, because most missing and scale nodes read
// only those, and so skip the other pairs.
func (c *Column) orderFeatures() (features []int) {
	for feature := range c.Features.ColumnCount {
		features = append(features, c.FeatureOffset+feature)
	}
	if last := len(features) - 1; c.IsNumber && c.HasMissingNode && last > 0 {
		features = slices.Insert(features[:last], 1, features[last])
	}
	if len(features)%2 == 1 {
		features = append(features, -1)
	}
	return features
}

func roundValue(value, limit float64) float64 { return math.Round(min(max(value, -limit), limit)) }

func quantizeOutput(value float64) int16 { return int16(roundValue(value*outputUnit, math.MaxInt16)) }

// quantizeCutPoint rounds up, because a latent value is rounded to the nearest output before the comparison.
func quantizeCutPoint(value float64) int16 { return quantizeOutput(value + 0.5/outputUnit) }

func (f *Function) shiftIntercept(shift float64) {
	f.Intercept = quantizeOutput(float64(f.Intercept)/outputUnit + shift)
}

func (l *Layout) compileNode(weights linalg.Matrix, node int, inputs [][]byteFeature) Function {
	factor := 1.0
	if l.Nodes[node].Kind == NodeScale {
		factor = math.Log2E
	}
	var builder blockBuilder
	firstPair := 0
	for _, features := range inputs {
		quantized := make([]int32, len(features))
		for index, feature := range features {
			if feature.index >= 0 {
				weight := factor * float64(weights.Row(feature.index)[node]) * float64(feature.stride)
				if !math.IsNaN(weight) {
					quantized[index] = int32(roundValue(weight*weightUnit, maxWeight*weightUnit))
				}
			}
		}
		builder.addWeights(firstPair, features, quantized)
		firstPair += len(features) / 2
	}
	return Function{quantizeOutput(factor * float64(weights.Row(0)[node]) * InterceptFeature), builder.blocks}
}

// compileLevels returns the parts of a Step that the shares determine.
func (c *Column) compileLevels() Step {
	step := Step{Column: c.Index, Levels: c.levels}
	if share := c.Shares[c.MissingCode()]; share > 0.5/noiseCount {
		step.Missing = &Function{Intercept: quantizeOutput(computeLogit(min(share, 1-1e-9)))}
	}
	if c.IsNumber {
		for _, cutPoint := range c.cutPoints[1:len(c.levelShares)] {
			step.CutPoints = append(step.CutPoints, quantizeCutPoint(float64(cutPoint)))
		}
		return step
	}
	lastGroup, cumulative := len(c.groupShares)-1, 0.0
	for _, level := range c.levels[lastGroup : len(c.levels)-1] {
		cumulative += c.levelShares[level] / c.groupShares[lastGroup]
		step.RestThresholds = append(step.RestThresholds, int32(cumulative*restThresholdUnit))
	}
	return step
}

// Calibrate returns a sampler with the dependencies of weights, whose intercepts and cut points give every
// column its shares. Of the intercepts in weights, only those of scales matter.
func (l *Layout) Calibrate(weights linalg.Matrix) *Sampler {
	weights = cloneMatrix(weights)
	for node, intercept := range l.NewIndependentWeights().Row(0) {
		if l.Nodes[node].Kind != NodeScale {
			weights.Row(0)[node] = intercept
		}
	}
	l.pruneSecondCurves(weights)
	s := l.Compile(weights)
	random := rand.NewChaCha8([32]byte{})
	groups := make([]*rowGroup, calibrationRowCount/groupRowCount)
	for index := range groups {
		groups[index] = s.newRowGroup(random)
	}
	firstPair := 0
	for index := range s.Steps {
		step := &s.Steps[index]
		l.Columns[index].calibrateStep(step, groups)
		p := newProgram(step, firstPair)
		for _, group := range groups {
			p.drawCodes(group, &group.codes)
		}
		firstPair += len(step.Features) / 2
	}
	return s
}

// pruneSecondCurves zeroes the weak effects of second curves on missing and scale nodes. Few of those effects are
// real, and each costs the sampler a term.
func (l *Layout) pruneSecondCurves(weights linalg.Matrix) {
	const minWeight = 0.1 / higherCurveScale
	for index := range l.Columns {
		if c := &l.Columns[index]; c.IsNumber && len(c.levelShares) > primaryCurveCount {
			for node, weight := range weights.Row(c.FeatureOffset + 1) {
				if !l.Nodes[node].Kind.ReadsAllFeatures() && max(weight, -weight) < minWeight {
					weights.Row(c.FeatureOffset + 1)[node] = 0
				}
			}
		}
	}
}

// calibrateStep takes rows whose earlier columns are drawn.
func (c *Column) calibrateStep(step *Step, groups []*rowGroup) {
	outputs := make([][]float32, len(step.listFunctions()))
	for index, function := range step.listFunctions() {
		node := newNodeProgram(function)
		for _, group := range groups {
			for _, output := range node.computeOutputs(group, &group.outputs[0]) {
				outputs[index] = append(outputs[index], float32(output)/outputUnit)
			}
		}
	}
	// rowWeights holds each row's probability of an observed cell.
	rowWeights := slices.Repeat([]float32{1}, calibrationRowCount)
	if missingShare := c.Shares[c.MissingCode()]; c.HasMissingNode {
		logits := outputs[len(step.Values):]
		shift := fitShifts(logits, rowWeights, []float64{1 - missingShare, missingShare})[0]
		step.Missing.shiftIntercept(shift)
		for row, logit := range logits[0] {
			rowWeights[row] = computeSigmoid(-logit - float32(shift))
		}
	}
	if c.IsNumber {
		linalg.Scale(outputs[1], math.Ln2)
		step.CutPoints = fitCutPoints(outputs[0], outputs[1], rowWeights, c.levelShares)
		return
	}
	for index, shift := range fitShifts(outputs[:len(step.Values)], rowWeights, c.groupShares) {
		step.Values[index].shiftIntercept(shift)
	}
}

// fitShifts returns what must be added to each of logits so that the weighted mean probabilities equal shares.
func fitShifts(logits [][]float32, rowWeights []float32, shares []float64) []float64 {
	const maxIterationCount, tolerance, minShare = 60, 0.002, 1e-7
	firstGroup := len(shares) - len(logits)
	odds := linalg.NewMatrix(len(shares), len(rowWeights))
	for group := range shares {
		for row := range rowWeights {
			odds.Row(group)[row] = 1
			if group >= firstGroup {
				odds.Row(group)[row] = computeExp(logits[group-firstGroup][row])
			}
		}
	}
	shifts, steps := make([]float64, len(shares)), make([]float64, len(shares))
	normalizers := make([]float32, len(rowWeights))
	for range maxIterationCount {
		clear(normalizers)
		for group, shift := range shifts {
			linalg.AddScaled(normalizers, odds.Row(group), computeExp(float32(shift)))
		}
		for row, weight := range rowWeights {
			normalizers[row] = weight / normalizers[row]
		}
		for group, share := range shares {
			mass := float64(linalg.Dot(normalizers, odds.Row(group))*computeExp(float32(shifts[group]))) + 1e-30
			steps[group] = math.Log(max(share, minShare) / mass)
		}
		floats.AddConst(-steps[0], steps)
		floats.Add(shifts, steps)
		if floats.Norm(steps, math.Inf(1)) < tolerance {
			break
		}
	}
	return shifts[firstGroup:]
}

// fitCutPoints returns the quantiles of the weighted mixture of the rows' logistic distributions. It
// interpolates the logit of the mixture's distribution function, which is linear in the tails.
func fitCutPoints(locations, logScales, rowWeights []float32, levelShares []float64) []int16 {
	const pointCount, firstPoint, spacing, minMass = 129, -8, 0.125, 1e-30
	var below, above [pointCount]float64
	for row, location := range locations {
		precision := math.Exp(-float64(clampValue(logScales[row], minLogScale, maxLogScale)))
		odds := math.Exp(min(max((firstPoint-float64(location))*precision, -700), 100))
		ratio := math.Exp(spacing * precision)
		for point := range pointCount {
			mass := float64(rowWeights[row]) / (1 + odds)
			above[point] += mass
			below[point] += mass * odds
			odds *= ratio
		}
	}
	logits := make([]float64, pointCount)
	for point := range logits {
		logits[point] = math.Log((below[point] + minMass) / (above[point] + minMass))
	}
	cutPoints := make([]int16, len(levelShares)-1)
	cumulative := 0.0
	for level := range cutPoints {
		cumulative += levelShares[level]
		logit := computeLogit(min(cumulative, 1-1e-12))
		point, _ := slices.BinarySearch(logits, logit)
		point = min(max(point, 1), pointCount-1)
		fraction := (logit - logits[point-1]) / max(logits[point]-logits[point-1], 1e-9)
		cutPoint := firstPoint + spacing*(float64(point-1)+fraction)
		cutPoints[level] = quantizeCutPoint(cutPoint)
	}
	slices.Sort(cutPoints)
	return cutPoints
}
