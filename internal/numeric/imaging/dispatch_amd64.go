//go:build !purego

package imaging

import (
	"cirrus.example/cirrus/internal/base/simd"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

func hasAVX512() bool { return linalg.HasAVX2 && linalg.HasAVX512 && simd.HasAVX512 }

// transformBytesVector reports whether it has a kernel for blockSide.
func transformBytesVector(coefficients []float32, image *[Size]byte, blockSide int) bool {
	switch {
	case hasAVX512() && blockSide == 12:
		transformBytes12AVX512(&coefficients[0], &image[0], &cosines.Data[0], &transposedCosines.Data[0])
	case hasAVX512() && blockSide == 16:
		transformBytes16AVX512(&coefficients[0], &image[0], &cosines.Data[0], &transposedCosines.Data[0])
	default:
		return false
	}
	return true
}

// invertVector reports whether it has a kernel for blockSide.
func invertVector(values *[Size]float32, coefficients []float32, blockSide int) bool {
	switch {
	case hasAVX512() && blockSide == 12:
		invert12AVX512(&values[0], &coefficients[0], &cosines.Data[0], &transposedCosines.Data[0])
	case hasAVX512() && blockSide == 16:
		invert16AVX512(&values[0], &coefficients[0], &cosines.Data[0], &transposedCosines.Data[0])
	default:
		return false
	}
	return true
}

func resample(output *[Size]float32, image *[Size]byte, x, y *[Size]float32) {
	switch {
	case hasAVX512():
		resampleAVX512(&output[0], &image[0], &x[0], &y[0])
	case linalg.HasAVX2:
		resampleAVX2(&output[0], &image[0], &x[0], &y[0])
	default:
		resamplePortable(output, image, x, y)
	}
}

func countBins(counts *[BinCount * Size]byte, pixels []byte, rows []int) {
	if !linalg.HasAVX2 || len(rows) < binGroupSize {
		countBinsPortable(counts, pixels, rows)
		return
	}
	for _, row := range rows {
		_ = GetImage(pixels, row) // The kernel has no bounds checks of its own.
	}
	if hasAVX512() {
		const stripSize = 64
		for start := 0; start < Size; start += stripSize {
			start := min(start, Size-stripSize)
			countBinsAVX512(&counts[start], &pixels[start], &rows[0], len(rows))
		}
		return
	}
	const stripSize = 32
	groupCount := len(rows) / binGroupSize
	for start := 0; start < Size; start += stripSize {
		start := min(start, Size-stripSize)
		countBinsAVX2(&counts[start], &pixels[start], &rows[0], groupCount)
	}
	addBins(counts, pixels, rows[groupCount*binGroupSize:])
}

func transformFeatures(features, mean *Features, image *[Size]byte) {
	if linalg.HasAVX2 {
		transformFeaturesAVX2(
			&features[0],
			&mean[0],
			&image[0],
			&featureBasis.vertical[0][0][0],
			&featureBasis.horizontal[0][0][0][0],
		)
	} else {
		transformFeaturesPortable(features, mean, image)
	}
}

func quantize(image *[Size]byte, values *[Size]float32, gain float32) {
	switch {
	case hasAVX512():
		quantizeAVX512(&image[0], &values[0], gain)
	case linalg.HasAVX2:
		quantizeAVX2(&image[0], &values[0], gain)
	default:
		quantizePortable(image, values, gain)
	}
}

func addTexture(values, amplitudes, noise *[Size]float32, gateSlope, blackLevel float32) {
	switch {
	case hasAVX512():
		addTextureAVX512(&values[0], &amplitudes[0], &noise[0], gateSlope, blackLevel)
	case linalg.HasAVX2:
		addTextureAVX2(&values[0], &amplitudes[0], &noise[0], gateSlope, blackLevel)
	default:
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

func invertBlock(image *[Size]byte, block *integerBlock) {
	switch {
	case hasAVX512():
		invertBlockAVX512(&image[0], &block[0], &pairedBasis[0][0][0])
	case linalg.HasAVX2:
		invertBlockAVX2(&image[0], &block[0], &pairedBasis[0][0][0])
	default:
		invertBlockPortable(image, block)
	}
}

func (c *Combiner) combineVector(imageCount int) bool {
	if !linalg.HasAVX2 {
		return false
	}
	// Both heights divide CombinationCount.
	combineStrip, height := combineStripAVX2, 6
	if hasAVX512() {
		combineStrip, height = combineStripAVX512, 12
	}
	for start := 0; start < Size; start += stripWidth {
		terms := &c.terms[start/stripWidth*c.pairCount][0][0]
		for index := 0; index < imageCount; index += height {
			combineStrip(&c.Images[index][start], &c.mean[start], &c.Factors[index][0], terms, c.pairCount)
		}
	}
	return true
}
