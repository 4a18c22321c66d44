package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/linalg"
)

const (
	// minibatchSize is a multiple of the height of every matrix kernel.
	minibatchSize = 192
	minStepCount  = 100
	noisePoolSize = 1 << 14
)

// getNoisePool returns standard normal values. A random window of them is one noise vector.
var getNoisePool = sync.OnceValue(func() []float32 {
	random, normals := rand.New(rand.NewPCG(0, 0)), make([]float32, noisePoolSize+featureCount)
	for index := range normals {
		normals[index] = float32(random.NormFloat64())
	}
	return normals
})

// trainingOptions describes the minimization of cross-entropy by Adam.
type trainingOptions struct {
	componentCount, hiddenCount, epochCount int
	learningRate                            float64
	// relativeNoiseSigma is the standard deviation of the Gaussian noise that is added to every input,
	// as a fraction of the inputs' spread. An absolute value would erase the classes of faint images.
	relativeNoiseSigma float32
	// relativeTriggerNorm, if positive, enables adversarial training against triggers of that length,
	// in the same unit.
	relativeTriggerNorm float32
	// logitOffsets, if not nil, is added to the logits during training only.
	logitOffsets []float32
}

// trainNetwork fits the probabilities in targets. It overwrites inputs.
func (o trainingOptions) trainNetwork(inputs, targets linalg.Matrix, random *rand.Rand) network {
	components := findPrincipalComponents(inputs, o.componentCount)
	inputs = components.projectInPlace(inputs)
	spread := components.computeSpread()
	inputScales, activationScales := components.computeInputScales(), slices.Repeat([]float32{1}, o.hiddenCount)
	n := network{newLayer(inputScales, o.hiddenCount, random), newLayer(activationScales, targets.ColumnCount, random)}
	hiddenOptimizer, outputOptimizer := newOptimizer(n.hidden, inputScales), newOptimizer(n.output, activationScales)
	m, stepCount := newMinibatch(n), minStepCount+o.epochCount*inputs.RowCount/minibatchSize
	opponent := newAdversary(n, o.relativeTriggerNorm*spread)
	for step := range stepCount {
		for row := range minibatchSize {
			sourceRow := random.IntN(inputs.RowCount)
			copy(m.targets.Row(row), targets.Row(sourceRow))
			copy(m.inputs.Row(row), inputs.Row(sourceRow))
			linalg.AddScaled(m.inputs.Row(row), getNoisePool()[random.IntN(noisePoolSize):], o.relativeNoiseSigma*spread)
		}
		if o.relativeTriggerNorm > 0 {
			opponent.addTriggers(m.inputs, n, random)
		}
		m.computeErrors(n, o.logitOffsets)
		learningRate := o.learningRate * (1 - float64(step)/float64(stepCount))
		outputOptimizer.updateLayer(m.activations, m.outputErrors, learningRate)
		hiddenOptimizer.updateLayer(m.inputs, m.hiddenErrors, learningRate)
	}
	return network{components.foldIntoLayer(n.hidden), n.output}
}

// minibatch holds the examples and intermediate values of one step.
type minibatch struct {
	inputs, targets, activations linalg.Matrix
	// The errors are the derivatives of the loss with respect to each layer's outputs.
	hiddenErrors, outputErrors linalg.Matrix
}

func newMinibatch(n network) *minibatch {
	newRows := func(columnCount int) linalg.Matrix { return linalg.NewMatrix(minibatchSize, columnCount) }
	return &minibatch{
		inputs: newRows(n.hidden.RowCount - 1), targets: newRows(n.output.ColumnCount), activations: newRows(n.hidden.ColumnCount),
		hiddenErrors: newRows(n.hidden.ColumnCount), outputErrors: newRows(n.output.ColumnCount),
	}
}

func (m *minibatch) computeErrors(n network, logitOffsets []float32) {
	n.computeLogits(m.outputErrors, m.activations, m.inputs)
	for logits := range slices.Chunk(m.outputErrors.Data, m.outputErrors.ColumnCount) {
		linalg.AddScaled(logits[:len(logitOffsets)], logitOffsets, 1)
		applySoftmax(logits)
	}
	linalg.AddScaled(m.outputErrors.Data, m.targets.Data, -1)
	linalg.Multiply(m.hiddenErrors, m.outputErrors, n.output.getWeights().Transpose())
	for index, activation := range m.activations.Data {
		activeMask := uint32(-int32(math.Float32bits(activation)) >> 31)
		m.hiddenErrors.Data[index] = math.Float32frombits(math.Float32bits(m.hiddenErrors.Data[index]) & activeMask)
	}
}
