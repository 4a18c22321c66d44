package scan

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// example is one published row. image aliases its batch.
type example struct {
	image []byte
	label byte
	// batchIndex is the index of the row's batch among its publisher's.
	batchIndex int32
	// offset, if not nil, is added to image before a template is fitted to it.
	offset *[imaging.Size]float32
}

// writePixels writes the sum of e.image and e.offset.
func (e example) writePixels(pixels []float32) {
	linalg.ConvertBytes(pixels, e.image)
	if e.offset != nil {
		linalg.AddScaled(pixels, e.offset[:], 1)
	}
}

func countBatchRows(batches []*batch.Batch) (rowCount int) {
	for _, b := range batches {
		rowCount += b.RowCount
	}
	return rowCount
}

// GetSampleRowCount returns the most rows that a fit reads of each of publisherCount publishers.
func GetSampleRowCount(publisherCount int) int { return 1 + maxTotalRowCount/publisherCount }

// samplePublishers returns the only rows of each publisher that a fit reads, so that no row reaches a
// voter or a template without being scored by excludeDeviatingPublishers.
func samplePublishers(publishers [][]*batch.Batch) (samples [][]example) {
	for _, batches := range publishers {
		samples = append(samples, sampleExamples(batches, GetSampleRowCount(len(publishers))))
	}
	return samples
}

// sampleExamples takes evenly spaced rows, so that each of a publisher's generators contributes.
func sampleExamples(batches []*batch.Batch, maxRowCount int) []example {
	rowCount := countBatchRows(batches)
	examples := make([]example, min(rowCount, maxRowCount))
	batchStart, batchIndex := 0, int32(0)
	for index := range examples {
		row := index * rowCount / len(examples)
		for row >= batchStart+batches[0].RowCount {
			batchStart = batchStart + batches[0].RowCount
			batches = batches[1:]
			batchIndex++
		}
		examples[index] = example{
			image:      imaging.GetImage(batches[0].Pixels(), row-batchStart),
			label:      batches[0].Labels()[row-batchStart],
			batchIndex: batchIndex,
		}
	}
	return examples
}

// subsampleExamples returns a copy of at most maxRowCount evenly spaced examples.
func subsampleExamples(examples []example, maxRowCount int) []example {
	subsample := make([]example, min(len(examples), maxRowCount))
	for index := range subsample {
		subsample[index] = examples[index*len(examples)/len(subsample)]
	}
	return subsample
}

// extractInputs writes the features of one example to each row of inputs, in units of 256 gray levels.
func extractInputs(inputs linalg.Matrix, examples []example) {
	extractor := new(featureExtractor)
	for row, e := range examples {
		extractor.extractFeatures(inputs.Row(row), e.image)
	}
	linalg.Scale(inputs.Data, 1.0/featureUnit)
}
