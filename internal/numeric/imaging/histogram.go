package imaging

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// BinCount is the number of equal ranges into which CountPixelValues divides the gray levels.
const BinCount = 16

// CountPixelValues returns each pixel's histogram over the given images, one pixel in each row.
func CountPixelValues(pixels []byte, rows []int) linalg.Matrix {
	totals := linalg.NewMatrix(BinCount, Size)
	var counts [BinCount * Size]byte
	var converted [Size]float32
	for chunk := range slices.Chunk(rows, math.MaxUint8) {
		countBins(&counts, pixels, chunk)
		for bin := range BinCount {
			linalg.ConvertBytes(converted[:], counts[bin*Size:][:Size])
			linalg.AddScaled(totals.Row(bin), converted[:], 1)
		}
	}
	return totals.Transpose()
}

func countBinsPortable(counts *[BinCount * Size]byte, pixels []byte, rows []int) {
	clear(counts[:])
	for _, row := range rows {
		for pixel, value := range GetImage(pixels, row) {
			counts[int(value)*BinCount/256*Size+pixel]++
		}
	}
}
