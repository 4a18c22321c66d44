//go:build !purego

package imaging

import (
	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

func resample(output *[Size]float32, image *[Size]byte, x, y *[Size]float32) {
	switch {
	case linalg.HasAVX512 && cpu.X86.HasAVX512VBMI:
		resampleAVX512(&output[0], &image[0], &x[0], &y[0])
	case linalg.HasAVX2:
		resampleAVX2(&output[0], &image[0], &x[0], &y[0])
	default:
		resamplePortable(output, image, x, y)
	}
}

func countBins(counts *[BinCount * Size]byte, pixels []byte, rows []int) {
	if !linalg.HasAVX2 {
		countBinsPortable(counts, pixels, rows)
		return
	}
	for _, row := range rows {
		_ = GetImage(pixels, row) // The kernel has no bounds checks of its own.
	}
	const stripSize = 32
	for start := 0; start < Size; start += stripSize {
		start := min(start, Size-stripSize)
		countBinsAVX2(&counts[start], &pixels[start], &rows[0], len(rows))
	}
}

func quantize(image *[Size]byte, values *[Size]float32, gain float32) {
	if linalg.HasAVX2 {
		quantizeAVX2(&image[0], &values[0], gain)
	} else {
		quantizePortable(image, values, gain)
	}
}

func addTexture(values, amplitudes, noise *[Size]float32, gateSlope, blackLevel float32) {
	if linalg.HasAVX2 {
		addTextureAVX2(&values[0], &amplitudes[0], &noise[0], gateSlope, blackLevel)
	} else {
		addTexturePortable(values, amplitudes, noise, gateSlope, blackLevel)
	}
}

func addImage(sums *[Size]uint32, image *[Size]byte) {
	if linalg.HasAVX2 {
		addImageAVX2(&sums[0], &image[0])
	} else {
		addImagePortable(sums, image)
	}
}

func quantizeBands(record *[RecordSize]byte, values *bandValues) {
	if linalg.HasAVX2 {
		clear(record[:scaleOffset])
		quantizeBandsAVX2(&record[0], &record[scaleOffset], &values[0][0], &bands[0].planeOffset, bandCount)
	} else {
		quantizeBandsPortable(record, values)
	}
}

func dequantizeBands(values *bandIntegers, record *[RecordSize]byte) {
	if linalg.HasAVX2 {
		dequantizeBandsAVX2(&record[0], &record[scaleOffset], &values[0][0], &bands[0].planeOffset, bandCount)
	} else {
		dequantizeBandsPortable(values, record)
	}
}

func invertBlock(image *[Size]byte, block *integerBlock) {
	if linalg.HasAVX2 {
		invertBlockAVX2(&image[0], &block[0], &pairedBasis[0][0][0])
	} else {
		invertBlockPortable(image, block)
	}
}
