package scan

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/parallel"
	"cirrus.example/cirrus/internal/schema"
)

var ( //tune
	studentHiddenCount  = 64
	studentEpochCount   = 12
	studentLearningRate = 0.01
	maxQueryCount       = 60_000
	queryNoise          = 0.15
	studentNoise        = 0.05
)

// Fit requires more than 2*colluderCount publishers, each with at least one row.
func Fit(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) *Model {
	labelShares := make([][]float64, len(publishers))
	parallel.RunTasks(len(publishers), func(index int) {
		labelShares[index] = computeLabelShares(sampleExamples(publishers[index]), tableSchema.ClassCount())
	})
	e := &ensemble{voters: make([]voter, len(publishers)), classes: selectClasses(labelShares, colluderCount), colluderCount: colluderCount}
	if len(e.classes) == 0 {
		return newUniformModel(tableSchema)
	}
	parallel.RunTasks(len(publishers), func(index int) {
		e.voters[index] = trainVoter(index, sampleExamples(publishers[index]), e.classes)
	})
	queries := drawQueries(publishers)
	return quantizeNetwork(tableSchema, e.distillNetwork(queries), e.classes, queries)
}

// drawQueries returns the inputs on which the ensemble is distilled, equally many per publisher.
func drawQueries(publishers [][]*batch.Batch) linalg.Matrix {
	const maxRowsPerPublisher = 2000
	rowsPerPublisher := min(1+maxQueryCount/len(publishers), maxRowsPerPublisher)
	queries := linalg.NewMatrix(rowsPerPublisher*len(publishers), featureCount)
	parallel.RunTasks(len(publishers), func(publisher int) {
		examples, extractor := sampleExamples(publishers[publisher]), new(featureExtractor)
		random := rand.New(rand.NewPCG(uint64(publisher), 2))
		for index := range rowsPerPublisher {
			query := queries.Row(publisher*rowsPerPublisher + index)
			extractor.extractInput(query, examples[random.IntN(len(examples))].image)
			addNoise(query, queryNoise, random)
		}
	})
	return queries
}

// distillNetwork trains one network to imitate the ensemble, so that the cost of rendering does not
// grow with the number of publishers. The network never sees a published label.
func (e *ensemble) distillNetwork(queries linalg.Matrix) network {
	const chunkSize = 48
	targets := linalg.NewMatrix(queries.RowCount, len(e.classes))
	parallel.RunTasks((queries.RowCount+chunkSize-1)/chunkSize, func(chunk int) {
		start, end := chunk*chunkSize, min((chunk+1)*chunkSize, queries.RowCount)
		e.predictProbabilities(targets.SliceRows(start, end), queries.SliceRows(start, end))
	})
	random := rand.New(rand.NewPCG(0, 3))
	return trainingTask{
		hiddenCount: studentHiddenCount, classCount: len(e.classes), learningRate: studentLearningRate,
		stepCount: minStepCount + studentEpochCount*queries.RowCount/minibatchSize,
		drawExample: func(input, target []float32) {
			row := random.IntN(queries.RowCount)
			copy(input, queries.Row(row))
			addNoise(input, studentNoise, random)
			copy(target, targets.Row(row))
		},
	}.trainNetwork(random)
}
