package imaging

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// BinCount is the number of equal ranges into which a PixelHistogram divides the gray levels.
const BinCount = 16

// HistogramChunkSize is the number of images that a PixelHistogram counts in bytes, in groups of binGroupSize.
const HistogramChunkSize, binGroupSize = 15 * binGroupSize, 16

// PixelHistogram holds, for each bin and pixel, a number of images.
type PixelHistogram [BinCount * Size]float32

// AddImages counts the given images of pixels.
func (h *PixelHistogram) AddImages(pixels []byte, rows []int) {
	var counts [BinCount * Size]byte
	var converted [Size]float32
	for chunk := range slices.Chunk(rows, HistogramChunkSize) {
		countBins(&counts, pixels, chunk)
		for bin := range BinCount {
			linalg.ConvertBytes(converted[:], counts[bin*Size:][:Size])
			linalg.AddScaled(h[bin*Size:][:Size], converted[:], 1)
		}
	}
}

// GroupByPixel returns one pixel's counts in each row.
func (h *PixelHistogram) GroupByPixel() linalg.Matrix {
	return linalg.WrapMatrix(h[:], BinCount, Size).Transpose()
}

func countBinsPortable(counts *[BinCount * Size]byte, pixels []byte, rows []int) {
	clear(counts[:])
	addBins(counts, pixels, rows)
}

func addBins(counts *[BinCount * Size]byte, pixels []byte, rows []int) {
	for _, row := range rows {
		for pixel, value := range GetImage(pixels, row) {
			counts[int(value)*BinCount/256*Size+pixel]++
		}
	}
}
