package scan

import "cirrus.example/cirrus/internal/numeric/robust"

// winsorizeVectors returns the winsorized mean of each element of more than 2*colluderCount vectors.
func winsorizeVectors(vectors [][]float32, colluderCount int) []float32 {
	means := make([]float32, len(vectors[0]))
	values := make([]float64, len(vectors))
	for element := range means {
		for index, vector := range vectors {
			values[index] = float64(vector[element])
		}
		means[element] = float32(robust.ComputeWinsorizedMean(values, colluderCount))
	}
	return means
}

// weightedMean averages values whose weights are fixed. It holds scratch memory.
type weightedMean struct {
	weights, scratch []float64
	colluderCount    int
}

// newWeightedMean takes more than 2*colluderCount weights with a positive sum.
func newWeightedMean(weights []float64, colluderCount int) weightedMean {
	return weightedMean{weights, make([]float64, len(weights)), colluderCount}
}

// winsorizeValues returns a mean within the range of the honest values, whatever the colluders' values and all
// weights are: each value is first limited to the (colluderCount+1)-th lowest and highest.
func (m weightedMean) winsorizeValues(values []float32) float32 {
	for index, value := range values {
		m.scratch[index] = float64(value)
	}
	lowest, highest := robust.FindLimits(m.scratch, m.colluderCount)
	var sum, totalWeight float64
	for index, weight := range m.weights {
		sum += weight * min(max(float64(values[index]), lowest), highest)
		totalWeight += weight
	}
	return float32(sum / totalWeight)
}
