package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const meanDecay, squareDecay = 0.9, 0.999

// optimizer is the Adam state of one layer.
type optimizer struct {
	parameters, gradients, means, squares layer
	// rowScales multiplies the learning rate of each row of parameters.
	rowScales []float32
	// transposed is empty, or a copy of the weights that follows each update.
	transposed linalg.Matrix
	stepCount  float64
	stepSize   float32
}

func newOptimizer(l layer, inputScales []float32) *optimizer {
	newState := func() layer { return layer{linalg.NewMatrix(l.RowCount, l.ColumnCount)} }
	return &optimizer{
		parameters: l, gradients: newState(), means: newState(), squares: newState(),
		rowScales: append(slices.Clone(inputScales), 1),
	}
}

func (o *optimizer) keepTransposed() { o.transposed = o.parameters.getWeights().Transpose() }

func (o *optimizer) startStep(learningRate float64) {
	o.stepCount++
	o.stepSize = float32(
		learningRate * math.Sqrt(1-math.Pow(squareDecay, o.stepCount)) / (1 - math.Pow(meanDecay, o.stepCount)),
	)
}

// updateShard updates one part of the weights' rows. The last shard also has the biases.
func (o *optimizer) updateShard(inputs, outputErrors linalg.Matrix, shard, shardCount int) {
	start, end := getShardRange(inputs.ColumnCount, shard, shardCount)
	gradients := o.gradients.SliceRows(start, end)
	clear(gradients.Data)
	linalg.AddTransposedProduct(gradients, inputs.SliceColumns(start, end), outputErrors)
	for row := start; row < end; row++ {
		o.updateRow(row)
	}
	for column := range o.transposed.RowCount {
		transposed := o.transposed.Row(column)[start:end]
		for offset := range transposed {
			transposed[offset] = o.parameters.Data[(start+offset)*o.parameters.Stride+column]
		}
	}
	if shard == shardCount-1 {
		clear(o.gradients.getBiases())
		for row := range outputErrors.RowCount {
			linalg.AddScaled(o.gradients.getBiases(), outputErrors.Row(row), 1)
		}
		o.updateRow(end)
	}
}

func (o *optimizer) updateRow(row int) {
	// minGradient keeps the moments of an inactive unit from decaying to subnormal values.
	const epsilon, minGradient = 1e-4, 1e-12
	gradients := o.gradients.Row(row)
	parameters := o.parameters.Row(row)[:len(gradients)]
	means := o.means.Row(row)[:len(gradients)]
	squares := o.squares.Row(row)[:len(gradients)]
	stepSize := o.rowScales[row] * o.stepSize
	for column, gradient := range gradients {
		gradient += minGradient
		means[column] += (1 - meanDecay) * (gradient - means[column])
		squares[column] += (1 - squareDecay) * (gradient*gradient - squares[column])
		parameters[column] -= stepSize * means[column] / (float32(math.Sqrt(float64(squares[column]))) + epsilon)
	}
}
