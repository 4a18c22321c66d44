//go:build !purego

package imaging

import "cirrus.example/cirrus/internal/linalg"

func resample(output *[Size]float32, image *[Size]byte, x, y *[Size]float32) {
	switch {
	case linalg.HasAVX512:
		resampleAVX512(&output[0], &image[0], &x[0], &y[0])
	case linalg.HasAVX2:
		resampleAVX2(&output[0], &image[0], &x[0], &y[0])
	default:
		resamplePortable(output, image, x, y)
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
