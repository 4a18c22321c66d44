package chain

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/codesum"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// calibrationRowCount rows estimate the mean of a node's output to about 1% of its spread.
const calibrationRowCount = 12_288

// Compile returns the sampler of exactly the distribution that weights define.
func (l *Layout) Compile(weights linalg.Matrix) *Sampler {
	s := &Sampler{}
	for index := range l.Columns {
		s.Steps = append(s.Steps, l.compileStep(&l.Columns[index], weights))
	}
	return s
}

func (l *Layout) getOutputUnit(node int) float64 {
	if l.Nodes[node].Kind == NodeLocation {
		return locationUnit
	}
	return logitUnit
}

func roundValue[Integer int16 | int32](value, limit float64) Integer {
	return Integer(math.Round(min(max(value, -limit), limit)))
}

func (l *Layout) compileStep(c *Column, weights linalg.Matrix) Step {
	step := Step{Column: c.Index, HasMissingNode: c.HasMissingNode, Levels: c.levels}
	if !c.HasMissingNode {
		step.MissingThreshold = uint32(math.Round(c.Shares[c.MissingCode()] * (1 << probabilityBits)))
	}
	endNode := c.NodeOffset + c.NodeCount
	for node := c.NodeOffset; node < endNode; node++ {
		intercept := float64(weights.Row(0)[node]) * InterceptFeature * l.getOutputUnit(node)
		step.Intercepts = append(step.Intercepts, roundValue[int16](intercept, math.MaxInt16))
	}
	if c.IsNumber {
		for _, cutPoint := range c.cutPoints[1:len(c.levelShares)] {
			step.CutPoints = append(step.CutPoints, roundValue[int32](float64(cutPoint)*latentUnit, math.MaxInt32))
		}
	} else {
		lastGroup, cumulative := len(c.groupShares)-1, 0.0
		for _, level := range c.levels[lastGroup : len(c.levels)-1] {
			cumulative += c.levelShares[level] / c.groupShares[lastGroup]
			step.RestThresholds = append(step.RestThresholds, int32(cumulative*(1<<probabilityBits)))
		}
	}
	for feature := range c.Features.ColumnCount {
		values := make([]int16, len(c.Shares))
		for code := range values {
			values[code] = int16(c.Features.Row(code)[feature] * FeatureUnit)
		}
		integers := make([]int32, len(l.Nodes)-endNode)
		for index, weight := range weights.Row(c.FeatureOffset + feature)[endNode:] {
			unit := l.getOutputUnit(endNode+index) * (1 << weightShift) / FeatureUnit
			integers[index] = roundValue[int32](float64(weight)*unit, math.MaxInt32)
		}
		step.Features = append(step.Features, values)
		step.Weights = append(step.Weights, integers)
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
	s := l.Compile(weights)
	s.preparePrograms()
	rowSlices := make([][]codesum.Block, calibrationRowCount/codesum.SliceSize)
	for index := range rowSlices {
		rowSlices[index] = make([]codesum.Block, len(s.intercepts))
		s.resetSums(rowSlices[index])
	}
	source := rand.NewChaCha8([32]byte{})
	codes := make([]byte, codesum.SliceSize)
	for index := range l.Columns {
		p := &s.programs[index]
		shifts := l.calibrateStep(&l.Columns[index], p, rowSlices)
		calibrated := newProgram(p.Step, p.firstLane)
		for _, sums := range rowSlices {
			addShifts(sums, p.firstLane, shifts)
			calibrated.drawCodes(codes, sums, randomStream(source.Uint64()))
			p.addEffects(sums, codes)
		}
	}
	return &Sampler{Steps: s.Steps}
}

func addShifts(sums []codesum.Block, firstLane int, shifts []int16) {
	var entries [256]codesum.Entry
	var codes [codesum.SliceSize]byte
	for node, shift := range shifts {
		entries[0] = codesum.Entry{}
		codesum.AddLane(&entries[0], firstLane+node, shift)
		sums[(firstLane+node)/codesum.BlockWidth].AddEntries(&entries, codes[:])
	}
}

// calibrateStep changes the Step of p, and returns the change of each of its intercepts.
func (l *Layout) calibrateStep(c *Column, p *program, rowSlices [][]codesum.Block) []int16 {
	outputs := make([][]float32, c.NodeCount)
	for node := range outputs {
		lane, unit := p.firstLane+node, float32(l.getOutputUnit(c.NodeOffset+node))
		for _, sums := range rowSlices {
			for row := range codesum.SliceSize {
				outputs[node] = append(outputs[node], float32(sums[lane/codesum.BlockWidth].GetSum(row, lane))/unit)
			}
		}
	}
	// rowWeights holds each row's probability of an observed cell.
	rowWeights := slices.Repeat([]float32{1}, calibrationRowCount)
	var shifts []float64
	if missingShare := c.Shares[c.MissingCode()]; c.HasMissingNode {
		shifts = fitShifts(outputs[:1], rowWeights, []float64{1 - missingShare, missingShare})
		for row, logit := range outputs[0] {
			rowWeights[row] = computeSigmoid(-logit - float32(shifts[0]))
		}
		outputs = outputs[1:]
	}
	if c.IsNumber {
		p.CutPoints = fitCutPoints(outputs[0], outputs[1], rowWeights, c.levelShares)
	} else if len(outputs) > 0 {
		shifts = append(shifts, fitShifts(outputs, rowWeights, c.groupShares)...)
	}
	changes := make([]int16, len(shifts))
	for node, shift := range shifts {
		intercept := roundValue[int16](float64(p.Intercepts[node])+shift*logitUnit, math.MaxInt16/2)
		changes[node] = intercept - p.Intercepts[node]
		p.Intercepts[node] = intercept
	}
	return changes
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
func fitCutPoints(locations, logScales, rowWeights []float32, levelShares []float64) []int32 {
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
	cutPoints := make([]int32, len(levelShares)-1)
	cumulative := 0.0
	for level := range cutPoints {
		cumulative += levelShares[level]
		logit := computeLogit(min(cumulative, 1-1e-12))
		point, _ := slices.BinarySearch(logits, logit)
		point = min(max(point, 1), pointCount-1)
		fraction := (logit - logits[point-1]) / max(logits[point]-logits[point-1], 1e-9)
		cutPoint := firstPoint + spacing*(float64(point-1)+fraction)
		cutPoints[level] = roundValue[int32](cutPoint*latentUnit, math.MaxInt32/2)
	}
	slices.Sort(cutPoints)
	return cutPoints
}
