package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// Resample interpolates image bilinearly at Size points, and writes their values (0 to 255) to
// output. coordinates holds the points' Size columns, then their Size rows. Points outside the
// image take the value of the nearest border.
func Resample(output []float32, image []byte, coordinates []float32) {
	resample(
		(*[Size]float32)(output),
		(*[Size]byte)(image),
		(*[Size]float32)(coordinates),
		(*[Size]float32)(coordinates[Size:]),
	)
}

// Prefetch starts to load an image or a record into the processor's cache.
func Prefetch(content []byte) { prefetch(content) }

// Quantize writes gain·values to image, rounded and clamped to [0, 255].
func Quantize(image []byte, values []float32, gain float32) {
	quantize((*[Size]byte)(image), (*[Size]float32)(values), gain)
}

// AddTexture adds amplitudes·noise·clamp(gateSlope·value, 0, 1) to each value, so that dark
// backgrounds stay clean, and then sets values below blackLevel to zero.
func AddTexture(values, amplitudes, noise []float32, gateSlope, blackLevel float32) {
	addTexture((*[Size]float32)(values), (*[Size]float32)(amplitudes), (*[Size]float32)(noise), gateSlope, blackLevel)
}

func resamplePortable(output *[Size]float32, image *[Size]byte, x, y *[Size]float32) {
	for index := range output {
		column, xFraction := splitCoordinate(x[index])
		row, yFraction := splitCoordinate(y[index])
		corners := image[row*Side+column:]
		upper := interpolate(float32(corners[0]), float32(corners[1]), xFraction)
		lower := interpolate(float32(corners[Side]), float32(corners[Side+1]), xFraction)
		output[index] = interpolate(upper, lower, yFraction)
	}
}

func splitCoordinate(coordinate float32) (whole int, fraction float32) {
	if isPositive := coordinate > 0; !isPositive {
		return 0, 0
	}
	// Stopping just short of the last pixel keeps whole+1 inside the image.
	coordinate = min(coordinate, Side-1-1.0/4096)
	return int(coordinate), coordinate - float32(int(coordinate))
}

func interpolate(start, end, fraction float32) float32 {
	return linalg.MultiplyAdd(fraction, end-start, start)
}

func quantizePortable(image *[Size]byte, values *[Size]float32, gain float32) {
	for index, value := range values {
		image[index] = byte(math.RoundToEven(float64(min(max(gain*value, 0), 255))))
	}
}

func addTexturePortable(values, amplitudes, noise *[Size]float32, gateSlope, blackLevel float32) {
	for index, value := range values {
		value = linalg.MultiplyAdd(min(max(gateSlope*value, 0), 1)*amplitudes[index], noise[index], value)
		if value < blackLevel {
			value = 0
		}
		values[index] = value
	}
}
