package scan

import (
	"math/rand/v2"
	"sync"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

const (
	// maxSampleRowCount is the most rows that a fit reads of one publisher.
	maxSampleRowCount = 20_000
	// typicalBrightness centers the first input: the constant coefficient of gray level 72.
	typicalBrightness = 8
	noisePoolSize     = 1 << 14
)

// example is one published row. image aliases its batch.
type example struct {
	image []byte
	label byte
}

// sampleExamples takes evenly spaced rows, so that each of a publisher's generators contributes.
func sampleExamples(batches []*batch.Batch) []example {
	rowCount := 0
	for _, b := range batches {
		rowCount += b.RowCount
	}
	examples, batchStart := make([]example, min(rowCount, maxSampleRowCount)), 0
	for index := range examples {
		row := index * rowCount / len(examples)
		for row >= batchStart+batches[0].RowCount {
			batchStart, batches = batchStart+batches[0].RowCount, batches[1:]
		}
		examples[index] = example{imaging.GetImage(batches[0].Pixels(), row-batchStart), batches[0].Labels()[row-batchStart]}
	}
	return examples
}

// extractInput writes an image's features in the scale that training uses.
func (e *featureExtractor) extractInput(input []float32, image []byte) {
	e.extractFeatures(input, image)
	linalg.Scale(input, 1.0/featureUnit)
	input[0] -= typicalBrightness
}

var getNoisePool = sync.OnceValue(func() []float32 {
	random, normals := rand.New(rand.NewPCG(0, 0)), make([]float32, noisePoolSize+featureCount)
	for index := range normals {
		normals[index] = float32(random.NormFloat64())
	}
	return normals
})

// addNoise adds Gaussian noise of standard deviation sigma, from a random window of a fixed pool.
func addNoise(input []float32, sigma float64, random *rand.Rand) {
	linalg.AddScaled(input, getNoisePool()[random.IntN(noisePoolSize):], float32(sigma))
}
