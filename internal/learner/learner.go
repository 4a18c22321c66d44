// Package learner trains a small neural network to predict the label of a table or of scans. It
// measures how useful rows are for training, with no machine learning framework.
package learner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/schema"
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

// Examples is a set of rows: the Columns of a batch.Batch or of a dataset.Dataset.
type Examples struct {
	Columns [][]byte
}

// Model is a perceptron with one hidden layer. It is safe for concurrent use.
type Model struct {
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

func (m *Model) newActivations() activations {
	return activations{
		linalg.NewMatrix(minibatchSize, m.encoder.featureCount),
		linalg.NewMatrix(minibatchSize, hiddenUnitCount),
		linalg.NewMatrix(minibatchSize, m.schema.ClassCount()),
	}
}

// Train fits a model to rows drawn uniformly from sets. Its cost is bounded by 1.5 million draws.
func Train(tableSchema *schema.Schema, sets []Examples, seed uint64) (*Model, error) {
	rowCounts := make([]float64, len(sets))
	for index, set := range sets {
		rowCounts[index] = float64(len(set.Columns[tableSchema.LabelIndex()]))
	}
	rowCount := int(floats.Sum(rowCounts))
	if rowCount == 0 {
		return nil, fmt.Errorf("table %q has no rows to train on", tableSchema.Name)
	}
	random, features := rand.New(rand.NewPCG(seed, 0)), newEncoder(tableSchema, sets)
	m := &Model{tableSchema, features, newLayer(features.featureCount, hiddenUnitCount, random), newLayer(hiddenUnitCount, tableSchema.ClassCount(), random)}
	setIndexes := distuv.NewCategorical(rowCounts, random)
	values, gradients := m.newActivations(), m.newActivations()
	stepCount := min(max(maxEpochCount*rowCount/minibatchSize, minStepCount), maxStepCount)
	for step := range stepCount {
		for position := range minibatchSize {
			setIndex := int(setIndexes.Rand())
			row := random.IntN(int(rowCounts[setIndex]))
			features.encodeRow(values.features.Row(position), sets[setIndex].Columns, row)
			sets[setIndex].writeTarget(gradients.probabilities.Row(position), tableSchema.LabelIndex(), row)
		}
		m.runForwardPass(values)
		m.runBackwardPass(values, gradients, learningRate*(1-float32(step)/float32(stepCount)))
	}
	return m, nil
}

func (e Examples) writeTarget(target []float32, labelIndex, row int) {
	clear(target)
	target[e.Columns[labelIndex][row]] = 1
}

func (m *Model) runForwardPass(values activations) {
	linalg.Multiply(values.hidden, values.features, m.hidden.weights)
	for index, value := range values.hidden.Data {
		values.hidden.Data[index] = max(value, 0)
	}
	linalg.Multiply(values.probabilities, values.hidden, m.output.weights)
	for position := range minibatchSize {
		logits := values.probabilities.Row(position)
		largest, sum := slices.Max(logits), float32(0)
		for class, logit := range logits {
			logits[class] = float32(math.Exp(float64(logit - largest)))
			sum += logits[class]
		}
		linalg.Scale(logits, 1/sum)
	}
}

// runBackwardPass minimizes cross-entropy. On entry, gradients.probabilities holds the targets.
func (m *Model) runBackwardPass(values, gradients activations, rate float32) {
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

// predictProbabilities returns the row-major class probabilities of the rows in columns.
func (m *Model) predictProbabilities(columns [][]byte) (probabilities []float32) {
	rowCount, values := len(columns[m.schema.LabelIndex()]), m.newActivations()
	for firstRow := 0; firstRow < rowCount; firstRow += minibatchSize {
		count := min(minibatchSize, rowCount-firstRow)
		for position := range count {
			m.encoder.encodeRow(values.features.Row(position), columns, firstRow+position)
		}
		m.runForwardPass(values)
		for position := range count {
			probabilities = append(probabilities, values.probabilities.Row(position)...)
		}
	}
	return probabilities
}
