package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// layer is an affine map. Its last row holds the biases.
type layer struct{ linalg.Matrix }

// newLayer draws weights that suit inputs which are standardized when multiplied by inputScales.
func newLayer(inputScales []float32, outputCount int, random *rand.Rand) layer {
	l := layer{linalg.NewMatrix(len(inputScales)+1, outputCount)}
	for index := range l.getWeights().Data {
		l.Data[index] = inputScales[index/outputCount] * (2*random.Float32() - 1) / float32(
			math.Sqrt(float64(len(inputScales))),
		)
	}
	return l
}

func (l layer) getWeights() linalg.Matrix { return l.SliceRows(0, l.RowCount-1) }
func (l layer) getBiases() []float32      { return l.Row(l.RowCount - 1) }

func (l layer) computeOutputs(outputs, inputs linalg.Matrix) {
	for row := range outputs.RowCount {
		copy(outputs.Row(row), l.getBiases())
	}
	linalg.AddProduct(outputs, inputs, l.getWeights())
}

// network is a classifier with one hidden layer of rectified linear units.
type network struct{ hidden, output layer }

func (n network) computeLogits(logits, activations, inputs linalg.Matrix) {
	n.hidden.computeOutputs(activations, inputs)
	for index, value := range activations.Data {
		// Integer max compiles to a conditional move, and a negative float is a negative integer.
		activations.Data[index] = math.Float32frombits(uint32(max(int32(math.Float32bits(value)), 0)))
	}
	n.output.computeOutputs(logits, activations)
}

// applySoftmax replaces logits with probabilities.
func applySoftmax(logits []float32) {
	// Flushing negligible probabilities to zero avoids slow subnormal arithmetic.
	const maxGap = 14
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
