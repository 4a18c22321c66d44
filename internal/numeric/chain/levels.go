package chain

import "math"

// ComputeLevelProbabilities returns, row by row, the probability of each level of a column that the sampler draws
// as a number, given the earlier columns. None is zero, and all are equal on every processor.
func (s *Sampler) ComputeLevelProbabilities(column int, columns [][]byte) []float32 {
	const minProbability = 1e-20
	step := s.findStep(column)
	locations, logScales := s.evaluateFunction(step.Values[0], columns), s.evaluateFunction(step.Values[1], columns)
	probabilities := make([]float32, 0, len(locations)*(len(step.CutPoints)+1))
	for row, location := range locations {
		// The conversions keep the compiler from fusing a product with a sum.
		slope := float64(math.Log2E * computePowerOfTwo(-min(max(logScales[row], minScaleOutput), maxScaleOutput)))
		previous := 0.0
		for _, cutPoint := range step.CutPoints {
			cumulative := 1 / (1 + computePowerOfTwo(int64(float64(location-int64(cutPoint))*slope)))
			probabilities = append(probabilities, float32(cumulative-previous+minProbability))
			previous = cumulative
		}
		probabilities = append(probabilities, float32(1-previous+minProbability))
	}
	return probabilities
}

// evaluateFunction returns each row's output, in units of 1/outputUnit.
func (s *Sampler) evaluateFunction(function Function, columns [][]byte) []int64 {
	outputs := make([]int64, len(columns[0]))
	for row := range outputs {
		outputs[row] = int64(function.Intercept)
	}
	weights := function.Weights
	for index := 0; len(weights) > 0; index++ {
		step := &s.Steps[index]
		var terms [256]int64
		for feature, values := range step.Features {
			for code, value := range values {
				terms[code] += int64(weights[feature]) * int64(value)
			}
		}
		for row, code := range columns[step.Column] {
			outputs[row] += terms[code]
		}
		weights = weights[len(step.Features):]
	}
	return outputs
}

// computePowerOfTwo returns 2^(exponent/outputUnit) to 0.3%. It is monotonic, and saturates at 2^±100.
func computePowerOfTwo(exponent int64) float64 {
	const exponentBias, mantissaBits, maxExponent = 1023, 52, 100 * outputUnit
	exponent = min(max(exponent, -maxExponent), maxExponent)
	fraction := exponent & (outputUnit - 1)
	correction := fraction * (outputUnit - fraction) * mantissaCorrection
	return math.Float64frombits(
		uint64((exponent+exponentBias*outputUnit)<<(mantissaBits-outputBits) - correction<<(mantissaBits-3*outputBits)),
	)
}
