package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/linalg"
)

// optimizer is the Adam state of one layer.
type optimizer struct {
	parameters, gradients, means, squares layer
	// rowScales multiplies the learning rate of each row of parameters.
	rowScales []float32
	stepCount float64
}

func newOptimizer(l layer, inputScales []float32) *optimizer {
	newState := func() layer { return layer{linalg.NewMatrix(l.RowCount, l.ColumnCount)} }
	return &optimizer{
		parameters: l, gradients: newState(), means: newState(), squares: newState(),
		rowScales: append(slices.Clone(inputScales), 1),
	}
}

func (o *optimizer) updateLayer(inputs, outputErrors linalg.Matrix, learningRate float64) {
	// minGradient keeps the moments of an inactive unit from decaying to subnormal values.
	const meanDecay, squareDecay, epsilon, minGradient = 0.9, 0.999, 1e-4, 1e-12
	clear(o.gradients.Data)
	linalg.AddTransposedProduct(o.gradients.getWeights(), inputs, outputErrors)
	for row := range outputErrors.RowCount {
		linalg.AddScaled(o.gradients.getBiases(), outputErrors.Row(row), 1)
	}
	o.stepCount++
	stepSize := float32(learningRate * math.Sqrt(1-math.Pow(squareDecay, o.stepCount)) / (1 - math.Pow(meanDecay, o.stepCount)))
	for row, scale := range o.rowScales {
		parameters, means, squares := o.parameters.Row(row), o.means.Row(row), o.squares.Row(row)
		for column, gradient := range o.gradients.Row(row) {
			gradient += minGradient
			mean := means[column] + (1-meanDecay)*(gradient-means[column])
			square := squares[column] + (1-squareDecay)*(gradient*gradient-squares[column])
			means[column], squares[column] = mean, square
			parameters[column] -= scale * stepSize * mean / (float32(math.Sqrt(float64(square))) + epsilon)
		}
	}
}
