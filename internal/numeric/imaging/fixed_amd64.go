//go:build !purego

package imaging

import "cirrus.example/cirrus/internal/numeric/linalg"

func combineBytes(
	images *[FixedGroupSize]FixedImage, mean *FixedImage, factors []factorPairs, terms [][fixedStripWidth][2]int8,
) {
	if linalg.HasAVX2 {
		combineBytesAVX2(&images[0][0], &mean[0], &factors[0][0][0], &terms[0][0][0], len(factors))
	} else {
		combineBytesPortable(images, mean, factors, terms)
	}
}

func scaleNoise(coefficients, spectrum, noise, subtractedNoise *integerBlock) {
	if linalg.HasAVX2 {
		scaleNoiseAVX2(&coefficients[0], &spectrum[0], &noise[0], &subtractedNoise[0])
	} else {
		scaleNoisePortable(coefficients, spectrum, noise, subtractedNoise)
	}
}

func shadeImage(
	output *[Size]byte, image *FixedImage, texture *[Size]byte, amplitudes *[Size]int16, scale, blackLevel, gain int16,
) {
	if linalg.HasAVX2 {
		shadeImageAVX2(&output[0], &image[0], &texture[0], &amplitudes[0], scale, blackLevel, gain)
	} else {
		shadeImagePortable(output, image, texture, amplitudes, scale, blackLevel, gain)
	}
}

func addNoise(image *[Size]byte, noise *[Size]int16, scale int16) {
	if linalg.HasAVX2 {
		addNoiseAVX2(&image[0], &noise[0], scale)
	} else {
		addNoisePortable(image, noise, scale)
	}
}

func shiftRows(output, input *PaddedImage, basis *WarpBasis, parameters *[axisParameterCount]int16) {
	if linalg.HasAVX2 {
		shiftRowsAVX2(&output.Pixels[0], &input.Pixels[0], &basis.along[0][0], &parameters[0])
	} else {
		shiftRowsPortable(output, input, basis, parameters)
	}
}

func transposeImage(output, input *[Size]byte) {
	if linalg.HasAVX2 {
		transposeImageAVX2(&output[0], &input[0])
	} else {
		transposeImagePortable(output, input)
	}
}

// foldedCosines holds fixedCosines as transformFixedAVX2 reads them.
var foldedCosines = func() (tables struct {
	// horizontal[parity][pair] has the frequencies in the order that one interleaving of the parities undoes.
	horizontal [2][Side / 4][8][2]int16
	vertical   [Side / 2][RecordBlockSide][2]int16
},
) {
	for frequency := range fixedCosines {
		lane := frequency/4%2*4 + frequency/8*2 + frequency/2%2
		for position, cosine := range &fixedCosines[frequency] {
			tables.horizontal[frequency%2][position/2][lane][position%2] = cosine
			tables.vertical[position][frequency] = [2]int16{cosine, cosine}
		}
	}
	return tables
}()

func transformFixed(coefficients *FrequencyBlock, image *PaddedImage) {
	if linalg.HasAVX2 {
		transformFixedAVX2(
			&coefficients[0], &image.Pixels[0], &foldedCosines.vertical[0][0][0], &foldedCosines.horizontal[0][0][0][0],
		)
	} else {
		transformFixedPortable(coefficients, image)
	}
}
