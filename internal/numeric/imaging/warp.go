package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// WarpOrder is the number of spatial frequencies of a warp along each axis.
const WarpOrder = 4

const (
	axisParameterCount = WarpOrder * WarpOrder
	// WarpParameterCount is the length of a warp: horizontal parameters, then vertical ones. A
	// parameter of 1 displaces the image by one pixel, in root mean square.
	WarpParameterCount = 2 * axisParameterCount
)

// warpFields[axis] holds one displacement field in each row. A field is a sine along its own axis,
// so that no content crosses the border, and a cosine along the other.
var warpFields, identityCoordinates = buildWarpFields()

func buildWarpFields() (fields [2]linalg.Matrix, identity []float32) {
	identity = make([]float32, 2*Size)
	for axis := range fields {
		fields[axis] = linalg.NewMatrix(axisParameterCount, Size)
		for pixel := range Size {
			position := [2]int{pixel % Side, pixel / Side}
			identity[axis*Size+pixel] = float32(position[axis])
			for parameter := range axisParameterCount {
				along := math.Sin(computePhase(parameter/WarpOrder+1, position[axis]))
				across := cosines.Row(parameter % WarpOrder)[position[1-axis]]
				fields[axis].Row(parameter)[pixel] = float32(math.Sqrt(2*Side)*along) * across
			}
		}
	}
	return fields, identity
}

// ComputeWarpFrequency returns the spatial frequency of a warp parameter, from 1 upward.
func ComputeWarpFrequency(parameter int) float64 {
	parameter %= axisParameterCount
	return math.Hypot(float64(parameter/WarpOrder+1), float64(parameter%WarpOrder))
}

// ComputeCoordinates converts each row of warps to a row of 2·Size coordinates for Resample.
func ComputeCoordinates(coordinates, warps linalg.Matrix) {
	for row := range coordinates.RowCount {
		copy(coordinates.Row(row), identityCoordinates)
	}
	for axis, fields := range warpFields {
		parameters := warps.SliceColumns(axis*axisParameterCount, (axis+1)*axisParameterCount)
		linalg.AddProduct(coordinates.SliceColumns(axis*Size, (axis+1)*Size), parameters, fields)
	}
}

// ComputeWarpJacobian returns the derivative of the resampled template with respect to each warp
// parameter, one image in each row.
func ComputeWarpJacobian(template []float32) linalg.Matrix {
	jacobian := linalg.NewMatrix(WarpParameterCount, Size)
	for axis, step := range [2]int{1, Side} {
		for pixel := range Size {
			position := pixel / step % Side
			before := min(position, 1)
			after := min(Side-1-position, 1)
			gradient := (template[pixel+after*step] - template[pixel-before*step]) / 2
			for parameter := range axisParameterCount {
				jacobian.Row(axis*axisParameterCount + parameter)[pixel] = gradient * warpFields[axis].Row(parameter)[pixel]
			}
		}
	}
	return jacobian
}
