package neural

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const meanDecay, squareDecay = 0.9, 0.999

// Training describes the minimization of cross-entropy by Adam.
type Training struct {
	StepCount, MinibatchSize int
	// LearningRate falls linearly to zero.
	LearningRate float64
	// WeightDecay is the coefficient of half the squared weights in the mean loss.
	WeightDecay float32
	// LogitOffsets, if not nil, is added to the logits during training only.
	LogitOffsets []float32
	// AdversarialRadii, if not nil, holds the semi-axis of an ellipsoid for each input. Each row is displaced within it
	// so that its loss rises most, to first order (Goodfellow et al.'s fast gradient method).
	AdversarialRadii []float32
}

// Train updates n. Before each step, fillMinibatch overwrites the inputs and their target probabilities.
func (t Training) Train(n Network, fillMinibatch func(inputs, targets linalg.Matrix)) {
	newRows := func(columnCount int) linalg.Matrix { return linalg.NewMatrix(t.MinibatchSize, columnCount) }
	inputs := newRows(n.Hidden.RowCount - 1)
	targets := newRows(n.Output.ColumnCount)
	activations := newRows(n.Hidden.ColumnCount)
	// The errors are the derivatives of the loss with respect to each layer's outputs.
	hiddenErrors := newRows(n.Hidden.ColumnCount)
	outputErrors := newRows(n.Output.ColumnCount)
	hiddenOptimizer := newOptimizer(n.Hidden)
	outputOptimizer := newOptimizer(n.Output)
	computeErrors := func() {
		n.ComputeLogits(outputErrors, activations, inputs)
		for logits := range slices.Chunk(outputErrors.Data, outputErrors.ColumnCount) {
			linalg.AddScaled(logits[:len(t.LogitOffsets)], t.LogitOffsets, 1)
			ApplySoftmax(logits)
		}
		linalg.AddScaled(outputErrors.Data, targets.Data, -1)
		linalg.Multiply(hiddenErrors, outputErrors, n.Output.GetWeights().Transpose())
		for index, activation := range activations.Data {
			activeMask := uint32(-int32(math.Float32bits(activation)) >> 31)
			hiddenErrors.Data[index] = math.Float32frombits(math.Float32bits(hiddenErrors.Data[index]) & activeMask)
		}
	}
	inputErrors := newRows(inputs.ColumnCount)
	for step := range t.StepCount {
		fillMinibatch(inputs, targets)
		if computeErrors(); t.AdversarialRadii != nil {
			linalg.Multiply(inputErrors, hiddenErrors, n.Hidden.GetWeights().Transpose())
			t.displaceInputs(inputs, inputErrors)
			computeErrors()
		}
		stepSize := t.computeStepSize(step)
		outputOptimizer.updateLayer(activations, outputErrors, stepSize, t.WeightDecay)
		hiddenOptimizer.updateLayer(inputs, hiddenErrors, stepSize, t.WeightDecay)
	}
}

// displaceInputs overwrites gradients.
func (t Training) displaceInputs(inputs, gradients linalg.Matrix) {
	// Below minSquaredNorm, the row is classified so surely that its gradient is rounding error.
	const minSquaredNorm = 1e-30
	for row := range inputs.RowCount {
		gradient, squaredNorm := gradients.Row(row), float32(0)
		for index, radius := range t.AdversarialRadii {
			scaled := radius * gradient[index]
			gradient[index], squaredNorm = radius*scaled, squaredNorm+scaled*scaled
		}
		if squaredNorm > minSquaredNorm {
			linalg.AddScaled(inputs.Row(row), gradient, float32(1/math.Sqrt(float64(squaredNorm))))
		}
	}
}

// computeStepSize includes the bias correction of the moments.
func (t Training) computeStepSize(step int) float32 {
	learningRate := t.LearningRate * (1 - float64(step)/float64(t.StepCount))
	updateCount := float64(step + 1)
	return float32(
		learningRate * math.Sqrt(1-math.Pow(squareDecay, updateCount)) / (1 - math.Pow(meanDecay, updateCount)),
	)
}

// optimizer is the Adam state of one layer.
type optimizer struct {
	parameters, gradients Layer
	means, squares        []float32
}

func newOptimizer(l Layer) optimizer {
	return optimizer{
		parameters: l, gradients: NewLayer(l.RowCount-1, l.ColumnCount),
		means: make([]float32, len(l.Data)), squares: make([]float32, len(l.Data)),
	}
}

func (o optimizer) updateLayer(inputs, outputErrors linalg.Matrix, stepSize, weightDecay float32) {
	// minGradient keeps the moments of an inactive unit from decaying to subnormal values.
	const epsilon, minGradient = 1e-4, 1e-12
	linalg.Combine(o.gradients.GetWeights().Data, 0, o.parameters.Data, weightDecay*float32(inputs.RowCount))
	linalg.AddTransposedProduct(o.gradients.GetWeights(), inputs, outputErrors)
	clear(o.gradients.GetBiases())
	for row := range outputErrors.RowCount {
		linalg.AddScaled(o.gradients.GetBiases(), outputErrors.Row(row), 1)
	}
	parameters := o.parameters.Data[:len(o.gradients.Data)]
	means := o.means[:len(parameters)]
	squares := o.squares[:len(parameters)]
	for index, gradient := range o.gradients.Data {
		gradient += minGradient
		means[index] += (1 - meanDecay) * (gradient - means[index])
		squares[index] += (1 - squareDecay) * (gradient*gradient - squares[index])
		parameters[index] -= stepSize * means[index] / (float32(math.Sqrt(float64(squares[index]))) + epsilon)
	}
}
