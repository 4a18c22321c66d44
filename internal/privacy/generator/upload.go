package generator

import (
	"cirrus.example/cirrus/internal/format/batch"
)

// uploadSampler is a Generator that encodes an upload without computing its rows first.
type uploadSampler interface {
	SampleUpload(seed [32]byte, rowCount int) batch.Upload
}

// SampleUpload returns the upload of the rows that g.Sample returns. Its Content may be passed to bufferpool.Put.
func SampleUpload(g Generator, seed [32]byte, rowCount int) batch.Upload {
	if direct, isDirect := g.(uploadSampler); isDirect {
		return direct.SampleUpload(seed, rowCount)
	}
	return g.Sample(seed, rowCount).EncodeUpload()
}
