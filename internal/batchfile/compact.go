package batchfile

import (
	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/schema"
)

// The options are constant and valid, so the constructors cannot fail.
var (
	pixelEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
	pixelDecoder, _ = zstd.NewReader(nil)
)

// compressPixels entropy-codes pixels or, with prediction, each one's difference from the pixel above.
func compressPixels(output, residuals, pixels []byte, usesPrediction bool) []byte {
	if usesPrediction {
		copy(residuals, pixels[:schema.ImageSide])
		for index, pixel := range pixels[schema.ImageSide:] {
			residuals[index+schema.ImageSide] = pixel - pixels[index]
		}
		pixels = residuals
	}
	return pixelEncoder.EncodeAll(pixels, output[:0])
}

func decompressPixels(output, compressed []byte, usesPrediction bool) ([]byte, error) {
	pixels, err := pixelDecoder.DecodeAll(compressed, output[:0])
	for index := schema.ImageSide; usesPrediction && index < len(pixels); index++ {
		pixels[index] += pixels[index-schema.ImageSide]
	}
	return pixels, err
}
