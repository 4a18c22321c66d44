package imagefile

import (
	"bytes"
	"context"
	"image"
	"image/color"

	"golang.org/x/sync/semaphore"
)

// colorWeight is the memory that decoding a color pixel takes, relative to a gray one.
const colorWeight = 4

// These bound the bytes of files and the weighted pixels in memory, whatever the number of cores. Otherwise, one
// patient's large images could end the process. fileMemory is reserved first.
var (
	fileMemory    = semaphore.NewWeighted(2 * maxFileSize)
	decoderMemory = semaphore.NewWeighted(colorWeight * maxPixelCount)
)

func reserveMemory(memory *semaphore.Weighted, size int64) (release func()) {
	_ = memory.Acquire(context.Background(), size) // The context never ends.
	return func() { memory.Release(size) }
}

// reserveDecoderMemory reserves nothing for an image that decodeImage refuses.
func reserveDecoderMemory(content []byte) (release func()) {
	header, _, err := image.DecodeConfig(bytes.NewReader(content))
	if err != nil || checkDimensions(header.Width, header.Height) != nil {
		return func() {}
	}
	weight := int64(header.Width * header.Height)
	if header.ColorModel != color.GrayModel && header.ColorModel != color.Gray16Model {
		weight *= colorWeight
	}
	return reserveMemory(decoderMemory, weight)
}
