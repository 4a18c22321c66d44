package generator

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/privacy/generator/scan"
)

// SampleUpload returns the upload of the rows that g.Sample returns. Its Content may be passed to bufferpool.Put.
func SampleUpload(g Generator, seed [32]byte, rowCount int) batch.Upload {
	if scans, isScan := g.(*scan.Generator); isScan {
		return scans.SampleUpload(seed, rowCount)
	}
	return g.Sample(seed, rowCount).EncodeUpload()
}
