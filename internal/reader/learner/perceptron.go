package learner

import (
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
)

const (
	hiddenUnitCount = 64
	minibatchSize   = 256
	maxStepCount    = 6000
	minStepCount    = 200
	// maxEpochCount limits overfitting to a small training set.
	maxEpochCount = 10
	learningRate  = 0.01
	weightDecay   = 3e-4
)

// perceptron has one hidden layer.
type perceptron struct {
	encoder *encoder
	network neural.Network
}

// trainPerceptron draws rows uniformly from sets. Its cost is bounded by 1.5 million draws.
func trainPerceptron(tableSchema *schema.Schema, sets []Examples, seed uint64) *perceptron {
	rowCounts := make([]float64, len(sets))
	for index, set := range sets {
		rowCounts[index] = float64(len(set.Rows))
	}
	rowCount := int(floats.Sum(rowCounts))
	random := rand.New(rand.NewPCG(seed, 0))
	m := &perceptron{encoder: newEncoder(tableSchema, sets)}
	m.network = neural.NewNetwork(m.encoder.featureCount, hiddenUnitCount, tableSchema.ClassCount(), random)
	setIndexes := distuv.NewCategorical(rowCounts, random)
	training := neural.Training{
		StepCount:     min(max(maxEpochCount*rowCount/minibatchSize, minStepCount), maxStepCount),
		MinibatchSize: minibatchSize, LearningRate: learningRate, WeightDecay: weightDecay,
	}
	training.Train(m.network, func(inputs, targets linalg.Matrix) {
		clear(targets.Data)
		for position := range minibatchSize {
			set := sets[int(setIndexes.Rand())]
			row := int(set.Rows[random.IntN(len(set.Rows))])
			m.encoder.encodeRow(inputs.Row(position), set.Columns, row)
			targets.Row(position)[set.Columns[tableSchema.LabelIndex()][row]] = 1
		}
	})
	return m
}

func (m *perceptron) predictProbabilities(test Examples) (probabilities []float32) {
	features := linalg.NewMatrix(minibatchSize, m.encoder.featureCount)
	activations := linalg.NewMatrix(minibatchSize, hiddenUnitCount)
	logits := linalg.NewMatrix(minibatchSize, m.network.Output.ColumnCount)
	for rows := range slices.Chunk(test.Rows, minibatchSize) {
		for position, row := range rows {
			m.encoder.encodeRow(features.Row(position), test.Columns, int(row))
		}
		m.network.ComputeLogits(logits, activations, features)
		for position := range rows {
			neural.ApplySoftmax(logits.Row(position))
			probabilities = append(probabilities, logits.Row(position)...)
		}
	}
	return probabilities
}
