package generator

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// uploadSampler is a Generator that encodes an upload without computing its rows first.
type uploadSampler interface {
	SampleUpload(seed [32]byte, rowCount int) batch.Upload
}

// Sample is g.Sample under the constraints of tableSchema. It fails if few of the generator's rows pass them.
func Sample(tableSchema *schema.Schema, g Generator, seed [32]byte, rowCount int) (*batch.Batch, error) {
	rows, _, err := batch.DrawValidRows(tableSchema, seed, rowCount,
		func(seed [32]byte, rowCount int) (*batch.Batch, []float32) { return g.Sample(seed, rowCount), nil })
	return rows, err
}

// SampleUpload returns the upload of the rows that Sample returns. Its Content may be passed to bufferpool.Put.
func SampleUpload(tableSchema *schema.Schema, g Generator, seed [32]byte, rowCount int) (batch.Upload, error) {
	if direct, isDirect := g.(uploadSampler); isDirect && len(tableSchema.Constraints) == 0 {
		return direct.SampleUpload(seed, rowCount), nil
	}
	rows, err := Sample(tableSchema, g, seed, rowCount)
	if err != nil {
		return batch.Upload{}, err
	}
	return rows.EncodeUpload(), nil
}
