package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/linalg"
)

// WarpOrder is the number of spatial frequencies of a warp along each axis.
const WarpOrder = 4

const (
	axisParameterCount = WarpOrder * WarpOrder
	// WarpParameterCount is the length of a warp: horizontal parameters, then vertical ones. A
	// parameter of 1 displaces the image by one pixel, in root mean square.
	WarpParameterCount = 2 * axisParameterCount
)

// warpAxis holds the displacement fields along one axis. A field is a sine along that axis, so that no
// content crosses the border, and a cosine along the other. So it is a column times a row, and the
// coordinates of a warp are a product of WarpOrder+1 columns and rows, the identity included.
type warpAxis struct {
	// fields has one field in each row.
	fields linalg.Matrix
	// rowBasis maps the parameters to the concatenated rows, and identityRow is the last row.
	columns, rowBasis linalg.Matrix
	identityRow       []float32
}

var warpAxes = [2]warpAxis{buildWarpAxis(0), buildWarpAxis(1)}

func buildWarpAxis(axis int) warpAxis {
	a := warpAxis{
		fields: linalg.NewMatrix(axisParameterCount, Size), columns: linalg.NewMatrix(Side, WarpOrder+1),
		rowBasis: linalg.NewMatrix(axisParameterCount, WarpOrder*Side), identityRow: make([]float32, Side),
	}
	for parameter := range axisParameterCount {
		orders := [2]int{parameter / WarpOrder, parameter % WarpOrder}
		along, across := make([]float32, Side), cosines.Row(orders[1])
		for position := range along {
			along[position] = float32(math.Sqrt(2*Side) * math.Sin(computePhase(orders[0]+1, position)))
		}
		factors := [2][]float32{along, across}
		row, column, term := factors[axis], factors[1-axis], orders[1-axis]
		copy(a.rowBasis.Row(parameter)[term*Side:], row)
		for y, value := range column {
			a.columns.Row(y)[term] = value
			linalg.AddScaled(a.fields.Row(parameter)[y*Side:][:Side], row, value)
		}
	}
	for position := range Side {
		factors := [2]float32{float32(position), 1}
		a.identityRow[position] = factors[axis]
		a.columns.Row(position)[WarpOrder] = factors[1-axis]
	}
	return a
}

// ComputeWarpFrequency returns the spatial frequency of a warp parameter, from 1 upward.
func ComputeWarpFrequency(parameter int) float64 {
	parameter %= axisParameterCount
	return math.Hypot(float64(parameter/WarpOrder+1), float64(parameter%WarpOrder))
}

// ComputeCoordinates converts each row of warps to a row of 2·Size coordinates for Resample.
func ComputeCoordinates(coordinates, warps linalg.Matrix) {
	for axis := range warpAxes {
		a := &warpAxes[axis]
		// The rows of each warp are kept at the start of its coordinates, until those replace them.
		output := coordinates.SliceColumns(axis*Size, (axis+1)*Size)
		parameters := warps.SliceColumns(axis*axisParameterCount, (axis+1)*axisParameterCount)
		linalg.Multiply(output.SliceColumns(0, WarpOrder*Side), parameters, a.rowBasis)
		rows := linalg.NewMatrix(WarpOrder+1, Side)
		copy(rows.Row(WarpOrder), a.identityRow)
		for index := range output.RowCount {
			copy(rows.Data, output.Row(index)[:WarpOrder*Side])
			linalg.Multiply(linalg.WrapMatrix(output.Row(index), Side, Side), a.columns, rows)
		}
	}
}

// ComputeWarpJacobian returns the derivative of the resampled template with respect to each warp
// parameter, one image in each row.
func ComputeWarpJacobian(template []float32) linalg.Matrix {
	jacobian := linalg.NewMatrix(WarpParameterCount, Size)
	for axis, step := range [2]int{1, Side} {
		for pixel := range Size {
			position := pixel / step % Side
			before, after := min(position, 1), min(Side-1-position, 1)
			gradient := (template[pixel+after*step] - template[pixel-before*step]) / 2
			for parameter := range axisParameterCount {
				jacobian.Row(axis*axisParameterCount + parameter)[pixel] = gradient * warpAxes[axis].fields.Row(parameter)[pixel]
			}
		}
	}
	return jacobian
}
