package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/linalg"
)

// minibatchSize is a multiple of the height of every matrix kernel.
const minibatchSize = 192

// layer is an affine map. Its last row holds the biases.
type layer struct{ linalg.Matrix }

func newLayer(inputCount, outputCount int, random *rand.Rand) layer {
	l := layer{linalg.NewMatrix(inputCount+1, outputCount)}
	for index := range l.Data {
		l.Data[index] = (2*random.Float32() - 1) / float32(math.Sqrt(float64(inputCount)))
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
	largest, sum := slices.Max(logits), float32(0)
	for class, logit := range logits {
		logits[class] = 0
		if largest-logit < maxGap {
			logits[class] = float32(math.Exp(float64(logit - largest)))
		}
		sum += logits[class]
	}
	linalg.Scale(logits, 1/sum)
}

// trainingTask describes the minimization of cross-entropy by Adam.
type trainingTask struct {
	stepCount    int
	learningRate float64
	// logitOffsets, if not nil, is added to the logits during training only.
	logitOffsets []float32
	// drawExample writes an input and its target probabilities. target is initially zero.
	drawExample func(input, target []float32)
}

// trainNetwork returns a trained copy of initial.
func (t trainingTask) trainNetwork(initial network) network {
	n, hiddenCount, classCount := initial, initial.hidden.ColumnCount, initial.output.ColumnCount
	n.hidden.Data, n.output.Data = slices.Clone(n.hidden.Data), slices.Clone(n.output.Data)
	hiddenOptimizer, outputOptimizer := newOptimizer(n.hidden), newOptimizer(n.output)
	inputs := linalg.NewMatrix(minibatchSize, featureCount)
	activations, hiddenErrors := linalg.NewMatrix(minibatchSize, hiddenCount), linalg.NewMatrix(minibatchSize, hiddenCount)
	targets, outputErrors := linalg.NewMatrix(minibatchSize, classCount), linalg.NewMatrix(minibatchSize, classCount)
	for step := range t.stepCount {
		clear(targets.Data)
		for row := range minibatchSize {
			t.drawExample(inputs.Row(row), targets.Row(row))
		}
		n.computeLogits(outputErrors, activations, inputs)
		for logits := range slices.Chunk(outputErrors.Data, classCount) {
			linalg.AddScaled(logits[:len(t.logitOffsets)], t.logitOffsets, 1)
			applySoftmax(logits)
		}
		linalg.AddScaled(outputErrors.Data, targets.Data, -1)
		linalg.Multiply(hiddenErrors, outputErrors, n.output.getWeights().Transpose())
		for index, activation := range activations.Data {
			activeMask := uint32(-int32(math.Float32bits(activation)) >> 31)
			hiddenErrors.Data[index] = math.Float32frombits(math.Float32bits(hiddenErrors.Data[index]) & activeMask)
		}
		learningRate := t.learningRate * (1 - float64(step)/float64(t.stepCount))
		outputOptimizer.updateLayer(activations, outputErrors, learningRate)
		hiddenOptimizer.updateLayer(inputs, hiddenErrors, learningRate)
	}
	return n
}

// optimizer is the Adam state of one layer.
type optimizer struct {
	parameters, gradients layer
	means, squares        []float32
	stepCount             float64
}

func newOptimizer(l layer) *optimizer {
	return &optimizer{
		parameters: l, gradients: layer{linalg.NewMatrix(l.RowCount, l.ColumnCount)},
		means: make([]float32, len(l.Data)), squares: make([]float32, len(l.Data)),
	}
}

func (o *optimizer) updateLayer(inputs, outputErrors linalg.Matrix, learningRate float64) {
	// minGradient keeps the moments of an inactive unit from decaying to subnormal values.
	const meanDecay, squareDecay, epsilon, minGradient = 0.9, 0.99, 1e-4, 1e-12
	clear(o.gradients.Data)
	linalg.AddTransposedProduct(o.gradients.getWeights(), inputs, outputErrors)
	for row := range outputErrors.RowCount {
		linalg.AddScaled(o.gradients.getBiases(), outputErrors.Row(row), 1)
	}
	o.stepCount++
	stepSize := float32(learningRate * math.Sqrt(1-math.Pow(squareDecay, o.stepCount)) / (1 - math.Pow(meanDecay, o.stepCount)))
	for index, gradient := range o.gradients.Data {
		gradient += minGradient
		o.means[index] += (1 - meanDecay) * (gradient - o.means[index])
		o.squares[index] += (1 - squareDecay) * (gradient*gradient - o.squares[index])
		o.parameters.Data[index] -= stepSize * o.means[index] / (float32(math.Sqrt(float64(o.squares[index]))) + epsilon)
	}
}
