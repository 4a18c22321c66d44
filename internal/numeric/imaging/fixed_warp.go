package imaging

import "math"

const (
	// paddedSide is Side in whole vectors.
	paddedSide = 32
	// A parameter of one pixel is warpUnit, a basis value of 1 is warpBasisUnit, and so a coordinate has 8 fractional bits.
	warpUnit, warpBasisUnit = 1 << 10, 1 << 14
	// Each windowStep pixels of a row read windowSize pixels around them, so a shift is clamped at 4 to 11 pixels.
	windowStep, windowSize = 8, 16
)

// WarpBasis holds the displacement fields of one axis. Field WarpOrder*i+j is function i along that axis times
// function j across it, which is a cosine. The kernel reads the fields in this order.
type WarpBasis struct{ along, across [WarpOrder][paddedSide]int16 }

var (
	// SineWarps has the fields of ComputeCoordinates, under which no content crosses the border.
	SineWarps = newWarpBasis(func(index, position int) float64 {
		return math.Sqrt2 * math.Sin(computePhase(index+1, position))
	})
	// CosineWarps has the lowest frequencies of the DCT, with a root mean square of 1.
	CosineWarps = newWarpBasis(computeUnitCosine)
)

func computeUnitCosine(frequency, position int) float64 {
	return math.Sqrt(float64(min(frequency+1, 2))) * math.Cos(computePhase(frequency, position))
}

func newWarpBasis(computeAlong func(index, position int) float64) *WarpBasis {
	b := new(WarpBasis)
	for index := range WarpOrder {
		for position := range Side {
			b.along[index][position] = RoundToWord(computeAlong(index, position) * warpBasisUnit)
			b.across[index][position] = RoundToWord(computeUnitCosine(index, position) * warpBasisUnit)
		}
	}
	return b
}

// Warper resamples along one axis at a time, which needs no gather. That equals Resample to first order in the displacement.
// The zero value is ready to use.
type Warper struct {
	// Input is the transposed image.
	Input, Output PaddedImage
	upright       PaddedImage
}

// WarpImage sets Output. parameters holds WarpParameterCount displacements in pixels, the horizontal ones first.
func (w *Warper) WarpImage(basis *WarpBasis, parameters []float32) {
	var rounded [WarpParameterCount]int16
	for index, value := range parameters[:WarpParameterCount] {
		rounded[index] = int16(min(max(int64(value*warpUnit), -math.MaxInt16), math.MaxInt16))
	}
	shiftRows(&w.Output, &w.Input, basis, (*[axisParameterCount]int16)(rounded[axisParameterCount:]))
	transposeImage(&w.upright.Pixels, &w.Output.Pixels)
	shiftRows(&w.Output, &w.upright, basis, (*[axisParameterCount]int16)(rounded[:]))
}

func transposeImagePortable(output, input *[Size]byte) {
	for pixel, value := range input {
		output[transposeIndex(pixel)] = value
	}
}

// shiftRowsPortable interpolates each row linearly, at 64 steps in a pixel.
func shiftRowsPortable(output, input *PaddedImage, basis *WarpBasis, parameters *[axisParameterCount]int16) {
	for y := range Side {
		var factors [WarpOrder]int16
		for index, parameter := range parameters {
			factors[index/WarpOrder] += multiplyFractions(parameter, basis.across[index%WarpOrder][y])
		}
		row := input.Pixels[y*Side:][:Side]
		for x := range Side {
			start := x/windowStep*windowStep - (windowSize-windowStep)/2
			offset := int16(x-start)<<8 + 2
			for index, factor := range factors {
				offset += multiplyFractions(factor, basis.along[index][x])
			}
			position := min(max(start<<8+int(offset), max(start, 0)<<8), min(start+windowSize-1, Side-1)<<8)
			left, right, weight := row[position>>8], row[min(position>>8+1, Side-1)], position>>2&63
			output.Pixels[y*Side+x] = byte((int(left)*(64-weight) + int(right)*weight + 32) >> 6)
		}
	}
}
