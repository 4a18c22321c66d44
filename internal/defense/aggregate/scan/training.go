package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// minibatchSize is a multiple of the height of every matrix kernel.
	minibatchSize = 192
	minStepCount  = 100
	noisePoolSize = 1 << 14
)

// getNoisePool returns standard normal values. A random window of them is one noise vector.
var getNoisePool = sync.OnceValue(func() []float32 {
	random := rand.New(rand.NewPCG(0, 0))
	normals := make([]float32, noisePoolSize+featureCount)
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
	// shardCount is the number of parts of a step that can run at once. It divides minibatchSize, and
	// does not affect the result.
	shardCount int
}

// trainNetwork fits the probabilities in targets. It overwrites inputs.
func (o trainingOptions) trainNetwork(inputs, targets linalg.Matrix, random *rand.Rand) network {
	components := findPrincipalComponents(inputs, o.componentCount)
	inputs = components.projectInPlace(inputs)
	t := o.newTrainer(inputs, targets, components, random)
	stepCount := minStepCount + o.epochCount*inputs.RowCount/minibatchSize
	runner := startShardRunner(o.shardCount)
	defer runner.stop()
	for step := range stepCount {
		t.drawMinibatch(random)
		runner.runShards(t.computeErrors)
		learningRate := o.learningRate * (1 - float64(step)/float64(stepCount))
		t.hiddenOptimizer.startStep(learningRate)
		t.outputOptimizer.startStep(learningRate)
		runner.runShards(t.updateParameters)
	}
	return network{components.foldIntoLayer(t.network.hidden), t.network.output}
}

// trainer divides each step into two phases: shards of the minibatch's rows compute their errors,
// and then shards of the parameters are updated from all rows.
type trainer struct {
	trainingOptions
	inputs, targets linalg.Matrix
	noiseSigma      float32

	network                          network
	hiddenOptimizer, outputOptimizer *optimizer
	// adversary is nil without adversarial training.
	adversary *adversary

	sourceRows, noiseOffsets [minibatchSize]int
	minibatch                minibatch
}

func (o trainingOptions) newTrainer(
	inputs, targets linalg.Matrix,
	components principalComponents,
	random *rand.Rand,
) *trainer {
	spread := components.computeSpread()
	inputScales := components.computeInputScales()
	activationScales := slices.Repeat([]float32{1}, o.hiddenCount)
	n := network{newLayer(inputScales, o.hiddenCount, random), newLayer(activationScales, targets.ColumnCount, random)}
	t := &trainer{
		trainingOptions: o, inputs: inputs, targets: targets, noiseSigma: o.relativeNoiseSigma * spread, network: n,
		hiddenOptimizer: newOptimizer(n.hidden, inputScales), outputOptimizer: newOptimizer(n.output, activationScales),
		minibatch: newMinibatch(n),
	}
	t.outputOptimizer.keepTransposed()
	if o.relativeTriggerNorm > 0 {
		t.adversary = newAdversary(n, o.relativeTriggerNorm*spread)
		t.hiddenOptimizer.keepTransposed()
	}
	return t
}

func (t *trainer) drawMinibatch(random *rand.Rand) {
	for row := range minibatchSize {
		t.sourceRows[row] = random.IntN(t.inputs.RowCount)
		t.noiseOffsets[row] = random.IntN(noisePoolSize)
	}
	if t.adversary != nil {
		t.adversary.firstClass = random.IntN(t.targets.ColumnCount)
	}
}

func (t *trainer) computeErrors(shard int) {
	start, end := getShardRange(minibatchSize, shard, t.shardCount)
	for row := start; row < end; row++ {
		copy(t.minibatch.targets.Row(row), t.targets.Row(t.sourceRows[row]))
		copy(t.minibatch.inputs.Row(row), t.inputs.Row(t.sourceRows[row]))
		linalg.AddScaled(t.minibatch.inputs.Row(row), getNoisePool()[t.noiseOffsets[row]:], t.noiseSigma)
	}
	if t.adversary != nil {
		t.adversary.addTriggers(t.minibatch.inputs, start, end)
		probe := t.adversary.probe.sliceRows(start, end)
		probe.computeErrors(t.network, t.outputOptimizer.transposed, nil)
		linalg.Multiply(t.adversary.gradients.SliceRows(start, end), probe.hiddenErrors, t.hiddenOptimizer.transposed)
	}
	t.minibatch.sliceRows(start, end).computeErrors(t.network, t.outputOptimizer.transposed, t.logitOffsets)
}

func (t *trainer) updateParameters(shard int) {
	t.outputOptimizer.updateShard(t.minibatch.activations, t.minibatch.outputErrors, shard, t.shardCount)
	t.hiddenOptimizer.updateShard(t.minibatch.inputs, t.minibatch.hiddenErrors, shard, t.shardCount)
	if t.adversary != nil && shard == 0 {
		t.adversary.updateTriggers()
	}
}

// minibatch holds the examples and intermediate values of one step.
type minibatch struct {
	inputs, targets, activations linalg.Matrix
	// The errors are the derivatives of the loss with respect to each layer's outputs.
	hiddenErrors, outputErrors linalg.Matrix
}

func newMinibatch(n network) minibatch {
	newRows := func(columnCount int) linalg.Matrix { return linalg.NewMatrix(minibatchSize, columnCount) }
	return minibatch{
		inputs: newRows(
			n.hidden.RowCount - 1,
		),
		targets:      newRows(n.output.ColumnCount),
		activations:  newRows(n.hidden.ColumnCount),
		hiddenErrors: newRows(n.hidden.ColumnCount),
		outputErrors: newRows(n.output.ColumnCount),
	}
}

func (m minibatch) sliceRows(start, end int) minibatch {
	return minibatch{
		inputs: m.inputs.SliceRows(
			start,
			end,
		),
		targets:      m.targets.SliceRows(start, end),
		activations:  m.activations.SliceRows(start, end),
		hiddenErrors: m.hiddenErrors.SliceRows(start, end),
		outputErrors: m.outputErrors.SliceRows(start, end),
	}
}

// computeErrors takes the transpose of the output layer's weights.
func (m minibatch) computeErrors(n network, transposedOutput linalg.Matrix, logitOffsets []float32) {
	n.computeLogits(m.outputErrors, m.activations, m.inputs)
	for logits := range slices.Chunk(m.outputErrors.Data, m.outputErrors.ColumnCount) {
		linalg.AddScaled(logits[:len(logitOffsets)], logitOffsets, 1)
		applySoftmax(logits)
	}
	linalg.AddScaled(m.outputErrors.Data, m.targets.Data, -1)
	linalg.Multiply(m.hiddenErrors, m.outputErrors, transposedOutput)
	hiddenErrors := m.hiddenErrors.Data[:len(m.activations.Data)]
	for index, activation := range m.activations.Data {
		activeMask := uint32(-int32(math.Float32bits(activation)) >> 31)
		hiddenErrors[index] = math.Float32frombits(math.Float32bits(hiddenErrors[index]) & activeMask)
	}
}
