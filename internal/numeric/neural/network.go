// Package neural trains and evaluates classifiers with one hidden layer of rectified linear units.
package neural

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// Layer is an affine map. It has one row of weights for each input, and then the biases.
type Layer struct{ linalg.Matrix }

// NewLayer returns a layer of zeros.
func NewLayer(inputCount, outputCount int) Layer {
	return Layer{linalg.NewMatrix(inputCount+1, outputCount)}
}

// GetWeights returns a view of all rows but the last.
func (l Layer) GetWeights() linalg.Matrix { return l.SliceRows(0, l.RowCount-1) }

// GetBiases returns a view of the last row.
func (l Layer) GetBiases() []float32 { return l.Row(l.RowCount - 1) }

// ComputeOutputs maps each row of inputs to a row of outputs.
func (l Layer) ComputeOutputs(outputs, inputs linalg.Matrix) {
	for row := range outputs.RowCount {
		copy(outputs.Row(row), l.GetBiases())
	}
	linalg.AddProduct(outputs, inputs, l.GetWeights())
}

// Compose returns the layer that applies l and then next.
func (l Layer) Compose(next Layer) Layer {
	composed := NewLayer(l.RowCount-1, next.ColumnCount)
	linalg.Multiply(composed.Matrix, l.Matrix, next.GetWeights())
	linalg.AddScaled(composed.GetBiases(), next.GetBiases(), 1)
	return composed
}

// Network is a classifier with one hidden layer.
type Network struct{ Hidden, Output Layer }

// NewNetwork draws initial weights that suit inputs of about unit variance.
func NewNetwork(inputCount, hiddenCount, classCount int, random *rand.Rand) Network {
	n := Network{NewLayer(inputCount, hiddenCount), NewLayer(hiddenCount, classCount)}
	for _, weights := range []linalg.Matrix{n.Hidden.GetWeights(), n.Output.GetWeights()} {
		for index := range weights.Data {
			weights.Data[index] = (2*random.Float32() - 1) / float32(math.Sqrt(float64(weights.RowCount)))
		}
	}
	return n
}

// ComputeLogits also writes the values of the hidden units to activations, which must be contiguous.
func (n Network) ComputeLogits(logits, activations, inputs linalg.Matrix) {
	n.Hidden.ComputeOutputs(activations, inputs)
	for index, value := range activations.Data {
		// Integer max compiles to a conditional move, and a negative float is a negative integer.
		activations.Data[index] = math.Float32frombits(uint32(max(int32(math.Float32bits(value)), 0)))
	}
	n.Output.ComputeOutputs(logits, activations)
}

// ApplySoftmax replaces logits with probabilities.
func ApplySoftmax(logits []float32) {
	// Flushing negligible probabilities to zero avoids slow subnormal arithmetic.
	const maxGap = 30
	largest := slices.Max(logits)
	sum := float32(0)
	for class, logit := range logits {
		logits[class] = 0
		if largest-logit < maxGap {
			logits[class] = float32(math.Exp(float64(logit - largest)))
		}
		sum += logits[class]
	}
	linalg.Scale(logits, 1/sum)
}
