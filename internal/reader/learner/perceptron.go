package learner

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	hiddenUnitCount = 64
	minibatchSize   = 256
	maxStepCount    = 6000
	minStepCount    = 200
	// maxEpochCount limits overfitting to a small training set.
	maxEpochCount = 10
	learningRate  = 0.1
	momentum      = 0.9
	weightDecay   = 3e-4
)

// perceptron has one hidden layer.
type perceptron struct {
	schema         *schema.Schema
	encoder        *encoder
	hidden, output layer
}

type layer struct{ weights, velocity linalg.Matrix }

func newLayer(inputCount, outputCount int, random *rand.Rand) layer {
	l := layer{linalg.NewMatrix(inputCount, outputCount), linalg.NewMatrix(inputCount, outputCount)}
	for index := range l.weights.Data {
		l.weights.Data[index] = float32(random.NormFloat64() / math.Sqrt(float64(inputCount)))
	}
	return l
}

// updateWeights takes one step of gradient descent with momentum.
func (l layer) updateWeights(inputs, outputGradients linalg.Matrix, rate float32) {
	linalg.Combine(l.velocity.Data, momentum, l.weights.Data, weightDecay*minibatchSize)
	linalg.AddTransposedProduct(l.velocity, inputs, outputGradients)
	linalg.AddScaled(l.weights.Data, l.velocity.Data, -rate/minibatchSize)
}

// activations holds each layer's values for one minibatch.
type activations struct{ features, hidden, probabilities linalg.Matrix }

func (m *perceptron) newActivations() activations {
	return activations{
		linalg.NewMatrix(minibatchSize, m.encoder.featureCount),
		linalg.NewMatrix(minibatchSize, hiddenUnitCount),
		linalg.NewMatrix(minibatchSize, m.schema.ClassCount()),
	}
}

// trainPerceptron draws rows uniformly from sets. Its cost is bounded by 1.5 million draws.
func trainPerceptron(tableSchema *schema.Schema, sets []Examples, seed uint64) *perceptron {
	rowCounts := make([]float64, len(sets))
	for index, set := range sets {
		rowCounts[index] = float64(len(set.Rows))
	}
	rowCount := int(floats.Sum(rowCounts))
	random := rand.New(rand.NewPCG(seed, 0))
	features := newEncoder(tableSchema, sets)
	m := &perceptron{
		schema: tableSchema, encoder: features,
		hidden: newLayer(features.featureCount, hiddenUnitCount, random),
		output: newLayer(hiddenUnitCount, tableSchema.ClassCount(), random),
	}
	setIndexes := distuv.NewCategorical(rowCounts, random)
	values := m.newActivations()
	gradients := m.newActivations()
	stepCount := min(max(maxEpochCount*rowCount/minibatchSize, minStepCount), maxStepCount)
	for step := range stepCount {
		for position := range minibatchSize {
			setIndex := int(setIndexes.Rand())
			row := int(sets[setIndex].Rows[random.IntN(int(rowCounts[setIndex]))])
			features.encodeRow(values.features.Row(position), sets[setIndex].Columns, row)
			sets[setIndex].writeTarget(gradients.probabilities.Row(position), tableSchema.LabelIndex(), row)
		}
		m.runForwardPass(values)
		m.runBackwardPass(values, gradients, learningRate*(1-float32(step)/float32(stepCount)))
	}
	return m
}

func (e Examples) writeTarget(target []float32, labelIndex, row int) {
	clear(target)
	target[e.Columns[labelIndex][row]] = 1
}

func (m *perceptron) runForwardPass(values activations) {
	linalg.Multiply(values.hidden, values.features, m.hidden.weights)
	for index, value := range values.hidden.Data {
		values.hidden.Data[index] = max(value, 0)
	}
	linalg.Multiply(values.probabilities, values.hidden, m.output.weights)
	for position := range minibatchSize {
		logits := values.probabilities.Row(position)
		largest := slices.Max(logits)
		sum := float32(0)
		for class, logit := range logits {
			logits[class] = float32(math.Exp(float64(logit - largest)))
			sum += logits[class]
		}
		linalg.Scale(logits, 1/sum)
	}
}

// runBackwardPass minimizes cross-entropy. On entry, gradients.probabilities holds the targets.
func (m *perceptron) runBackwardPass(values, gradients activations, rate float32) {
	linalg.Combine(gradients.probabilities.Data, -1, values.probabilities.Data, 1)
	linalg.Multiply(gradients.hidden, gradients.probabilities, m.output.weights.Transpose())
	for index, value := range values.hidden.Data {
		if value == 0 {
			gradients.hidden.Data[index] = 0
		}
	}
	m.output.updateWeights(values.hidden, gradients.probabilities, rate)
	m.hidden.updateWeights(values.features, gradients.hidden, rate)
}

func (m *perceptron) predictProbabilities(test Examples) (probabilities []float32) {
	rowCount := len(test.Rows)
	values := m.newActivations()
	for firstRow := 0; firstRow < rowCount; firstRow += minibatchSize {
		count := min(minibatchSize, rowCount-firstRow)
		for position := range count {
			m.encoder.encodeRow(values.features.Row(position), test.Columns, int(test.Rows[firstRow+position]))
		}
		m.runForwardPass(values)
		for position := range count {
			probabilities = append(probabilities, values.probabilities.Row(position)...)
		}
	}
	return probabilities
}
