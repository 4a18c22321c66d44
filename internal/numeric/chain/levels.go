package chain

import (
	"math"
	"slices"
)

// An exponent of 1 is the integer 2^exponentBits.
const exponentBits = 15

// ComputeLevelProbabilities returns, row by row, the probability of each level of a column that the sampler draws
// as a number, given the earlier columns. None is zero, and all are equal on every processor.
func (s *Sampler) ComputeLevelProbabilities(column int, columns [][]byte) []float32 {
	const minProbability = 1e-20
	step := s.findStep(column)
	locations, logScales := s.evaluateNumberNodes(step, columns)
	probabilities := make([]float32, 0, len(locations)*(len(step.CutPoints)+1))
	for row, location := range locations {
		slope := math.Log2E * (1 << (exponentBits + scaleBits - outputBits)) / float64(computeScale(logScales[row]))
		previous := 0.0
		for _, cutPoint := range step.CutPoints {
			cumulative := 1 / (1 + computePowerOfTwo(int64((float64(location)-float64(cutPoint)+0.5)*slope)))
			probabilities = append(probabilities, float32(cumulative-previous+minProbability))
			previous = cumulative
		}
		probabilities = append(probabilities, float32(1-previous+minProbability))
	}
	return probabilities
}

// evaluateNumberNodes returns each row's location and log scale in step, given the earlier columns.
func (s *Sampler) evaluateNumberNodes(step *Step, columns [][]byte) (locations, logScales []int16) {
	s.prepareOnce.Do(s.preparePrograms)
	group := s.newRowGroup(nil)
	stepIndex := slices.IndexFunc(s.programs, func(p program) bool { return p.Step == step })
	nodes := s.programs[stepIndex].nodes
	for start := 0; start < len(columns[0]); start += groupRowCount {
		rowCount := min(groupRowCount, len(columns[0])-start)
		for index := range stepIndex {
			s.programs[index].loadCodes(group, columns[s.Steps[index].Column][start:][:rowCount])
		}
		locations = append(locations, nodes[locationNode].computeOutputs(group, &group.outputs[0])[:rowCount]...)
		logScales = append(logScales, nodes[scaleNode].computeOutputs(group, &group.outputs[0])[:rowCount]...)
	}
	return locations, logScales
}

// computePowerOfTwo returns 2^(exponent/2^exponentBits) to 0.3%. It is monotonic, and saturates at 2^±100.
func computePowerOfTwo(exponent int64) float64 {
	const exponentBias, mantissaBits, unit = 1023, 52, 1 << exponentBits
	// mantissaCorrection is unit times c in 2^f ≈ 1 + f - c·f·(1-f).
	const mantissaCorrection, maxExponent = 11_141, 100 * unit
	exponent = min(max(exponent, -maxExponent), maxExponent)
	fraction := exponent & (unit - 1)
	correction := fraction * (unit - fraction) * mantissaCorrection
	return math.Float64frombits(
		uint64((exponent+exponentBias*unit)<<(mantissaBits-exponentBits) - correction<<(mantissaBits-3*exponentBits)),
	)
}
