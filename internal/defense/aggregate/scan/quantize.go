package scan

import (
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// maxExactSum is the magnitude up to which float32 sums of integers are exact in any order.
	maxExactSum = 1 << 24
	maxShift    = 24
)

// storedLayer computes (inputs·weights + biases) >> Shift.
type storedLayer struct {
	// Parameters is row-major: one row of weights for each input, then the biases.
	Parameters []int32 `json:"parameters"`
	Shift      uint8   `json:"shift"`
}

// quantizeNetwork converts n to fixed point. queries determines the range of the hidden units.
func quantizeNetwork(n neural.Network, queries linalg.Matrix) (hidden, output storedLayer) {
	activations := linalg.NewMatrix(queries.RowCount, n.Hidden.ColumnCount)
	n.Hidden.ComputeOutputs(activations, queries)
	activationUnit := maxActivation / float64(max(slices.Max(activations.Data), 1))
	return quantizeLayer(n.Hidden, featureUnit/256.0, activationUnit),
		quantizeLayer(n.Output, activationUnit, softlabel.LogitUnit)
}

// quantizeLayer uses the largest shift at which the layer is exact. inputUnit and outputUnit are
// the fixed-point values of 1.
func quantizeLayer(l neural.Layer, inputUnit, outputUnit float64) storedLayer {
	stored := storedLayer{Parameters: make([]int32, len(l.Data))}
	for shift := maxShift; ; shift-- {
		// A negative shift scales the outputs down instead of overflowing.
		stored.Shift = uint8(max(shift, 0))
		for index, parameter := range l.Data {
			value := float64(parameter) * outputUnit / inputUnit
			if isBias := index >= len(l.Data)-l.ColumnCount; isBias {
				value = float64(parameter)*outputUnit + 0.5 // The shift rounds down.
			}
			stored.Parameters[index] = int32(
				min(max(math.Round(math.Ldexp(value, shift)), math.MinInt32), math.MaxInt32),
			)
		}
		if stored.validate(l.RowCount-1, l.ColumnCount) == nil {
			return stored
		}
	}
}

// validate checks the layer's shape, and that no input can make a partial sum inexact.
func (s storedLayer) validate(inputCount, outputCount int) error {
	if len(s.Parameters) != (inputCount+1)*outputCount || s.Shift > maxShift {
		return fmt.Errorf("a layer has %d parameters and shift %d; expected %d and at most %d",
			len(s.Parameters), s.Shift, (inputCount+1)*outputCount, maxShift)
	}
	bounds := make([]int64, outputCount)
	for index, parameter := range s.Parameters {
		magnitude := max(int64(parameter), -int64(parameter))
		if index < inputCount*outputCount {
			magnitude *= maxActivation
		}
		bounds[index%outputCount] += magnitude
		if bounds[index%outputCount] > maxExactSum {
			return fmt.Errorf("output %d of a layer can exceed %d", index%outputCount, maxExactSum)
		}
	}
	return nil
}

// convertToFloats returns the same integers in the type of the matrix kernels.
func (s storedLayer) convertToFloats(inputCount int) neural.Layer {
	l := neural.NewLayer(inputCount, len(s.Parameters)/(inputCount+1))
	for index, parameter := range s.Parameters {
		l.Data[index] = float32(parameter)
	}
	return l
}
