package linalg

import "math"

// Each function below gives a prefix of its input to a vector kernel, and finishes in Go.

// Dot returns the inner product of x and the first len(x) elements of y.
func Dot(x, y []float32) float32 {
	y = y[:len(x)]
	sum, prefixLength := dotPrefix(x, y)
	for index := prefixLength; index < len(x); index++ {
		sum += float32(x[index] * y[index])
	}
	return sum
}

// Combine sets y to yScale·y + xScale·x, using the first len(y) elements of x.
func Combine(y []float32, yScale float32, x []float32, xScale float32) {
	x = x[:len(y)]
	for index := combinePrefix(y, yScale, x, xScale); index < len(y); index++ {
		y[index] = float32(yScale*y[index]) + float32(xScale*x[index])
	}
}

// AddScaled adds scale·x to y, using the first len(y) elements of x.
func AddScaled(y, x []float32, scale float32) { Combine(y, 1, x, scale) }

// Scale multiplies the finite values of x by scale.
func Scale(x []float32, scale float32) { Combine(x, scale, x, 0) }

// MultiplyElements multiplies each element of y by the same element of x.
func MultiplyElements(y, x []float32) {
	x = x[:len(y)]
	for index := multiplyElementsPrefix(y, x); index < len(y); index++ {
		y[index] *= x[index]
	}
}

// RoundScaled multiplies x by scale and rounds to the nearest integers, ties to even.
func RoundScaled(x []float32, scale float32) {
	for index := roundScaledPrefix(x, scale); index < len(x); index++ {
		x[index] = float32(math.RoundToEven(float64(x[index] * scale)))
	}
}

// ConvertBytes writes the values of input to the start of output.
func ConvertBytes(output []float32, input []byte) {
	output = output[:len(input)]
	for index := convertBytesPrefix(output, input); index < len(input); index++ {
		output[index] = float32(input[index])
	}
}
