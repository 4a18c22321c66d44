package scan

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/parallel"
	"cirrus.example/cirrus/internal/schema"
)

var ( //tune
	hiddenCount         = 64
	roundCount          = 1
	averagesParameters  = 0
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
	random := rand.New(rand.NewPCG(0, 0))
	shared := network{newLayer(featureCount, hiddenCount, random), newLayer(hiddenCount, len(e.classes), random)}
	for range roundCount {
		seed := random.Uint64()
		parallel.RunTasks(len(publishers), func(index int) {
			e.voters[index] = trainVoter(shared, index, sampleExamples(publishers[index]), e.classes, rand.New(rand.NewPCG(seed, uint64(index))))
		})
		if averagesParameters > 0 {
			e.averageParameters(shared)
		}
		if averagesParameters != 1 {
			shared = e.distillNetwork(shared, drawQueries(publishers, random.Uint64()), random)
		}
	}
	return quantizeNetwork(tableSchema, shared, e.classes, drawQueries(publishers, 0))
}

// averageParameters sets each parameter of shared to the trimmed mean of the voters' values.
func (e *ensemble) averageParameters(shared network) {
	const unit = 1 << 20
	values := make([]int32, len(e.voters))
	for layerIndex, l := range []layer{shared.hidden, shared.output} {
		for index := range l.Data {
			for publisher, v := range e.voters {
				values[publisher] = int32(unit * [2][]float32{v.hidden.Data, v.output.Data}[layerIndex][index])
			}
			l.Data[index] = computeTrimmedMean(values, e.colluderCount) / unit
		}
	}
}

// drawQueries returns the inputs on which the ensemble is distilled, equally many per publisher.
func drawQueries(publishers [][]*batch.Batch, seed uint64) linalg.Matrix {
	const maxRowsPerPublisher = 2000
	rowsPerPublisher := min(1+maxQueryCount/len(publishers), maxRowsPerPublisher)
	queries := linalg.NewMatrix(rowsPerPublisher*len(publishers), featureCount)
	parallel.RunTasks(len(publishers), func(publisher int) {
		examples, extractor := sampleExamples(publishers[publisher]), new(featureExtractor)
		random := rand.New(rand.NewPCG(uint64(publisher), seed))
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
func (e *ensemble) distillNetwork(initial network, queries linalg.Matrix, random *rand.Rand) network {
	const chunkSize = 48
	targets := linalg.NewMatrix(queries.RowCount, len(e.classes))
	parallel.RunTasks((queries.RowCount+chunkSize-1)/chunkSize, func(chunk int) {
		start, end := chunk*chunkSize, min((chunk+1)*chunkSize, queries.RowCount)
		e.predictProbabilities(targets.SliceRows(start, end), queries.SliceRows(start, end))
	})
	return trainingTask{
		learningRate: studentLearningRate,
		stepCount:    minStepCount + studentEpochCount*queries.RowCount/minibatchSize,
		drawExample: func(input, target []float32) {
			row := random.IntN(queries.RowCount)
			copy(input, queries.Row(row))
			addNoise(input, studentNoise, random)
			copy(target, targets.Row(row))
		},
	}.trainNetwork(initial)
}
