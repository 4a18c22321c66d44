package linalg

import (
	"math"
	"runtime"
)

// The portable code below rounds as the AVX2 kernels do, operation for operation. An explicit float32
// conversion keeps the compiler from fusing a product with the sum that follows it.

// kernelStepLength is the number of elements in one step of a vector kernel.
const kernelStepLength = 16

// MultiplyAdd returns x·y + z with one rounding.
func MultiplyAdd(x, y, z float32) float32 {
	if runtime.GOARCH == "arm64" {
		return x*y + z // The compiler emits one FMADD.
	}
	return emulateMultiplyAdd(x, y, z)
}

func emulateMultiplyAdd(x, y, z float32) float32 {
	product, addend := float64(x)*float64(y), float64(z) // Both are exact.
	sum := product + addend
	if canBeTie(sum) {
		roundedAddend := sum - product
		if residual := (product - (sum - roundedAddend)) + (addend - roundedAddend); math.Abs(residual) > 0 {
			sum = math.Nextafter(sum, math.Copysign(math.Inf(1), residual))
		}
	}
	return float32(sum)
}

// canBeTie is true of every value halfway between two float32 values. Only there can a second rounding be wrong.
func canBeTie(value float64) bool {
	const halfUnit, minNormal = 1 << 28, 0x1p-126
	bits := math.Float64bits(value)
	// The subtraction leaves out zero, and the shift the sign.
	return bits&(2*halfUnit-1) == halfUnit || bits<<1-1 < math.Float64bits(minNormal)<<1
}

// addScaledPortable is MultiplyAdd for each element, with a call only for a rare one.
func addScaledPortable(y, x []float32, scale float32) {
	y = y[:len(x)]
	wideScale := float64(scale)
	for index := 0; index < len(x); index++ {
		// A loop without a call is several times faster.
		for ; index < len(x) && runtime.GOARCH != "arm64"; index++ {
			sum := wideScale*float64(x[index]) + float64(y[index])
			if canBeTie(sum) {
				break
			}
			y[index] = float32(sum)
		}
		if index < len(x) {
			y[index] = MultiplyAdd(scale, x[index], y[index])
		}
	}
}

func dotPrefixPortable(x, y []float32) (sum float32, length int) {
	length = len(x) &^ (kernelStepLength - 1)
	var lanes [kernelStepLength]float32
	for index := range length {
		lanes[index%kernelStepLength] = MultiplyAdd(x[index], y[index], lanes[index%kernelStepLength])
	}
	sumQuarter := func(lane int) float32 { return (lanes[lane] + lanes[lane+8]) + (lanes[lane+4] + lanes[lane+12]) }
	return (sumQuarter(0) + sumQuarter(1)) + (sumQuarter(2) + sumQuarter(3)), length
}

func combinePrefixPortable(y []float32, yScale float32, x []float32, xScale float32) (length int) {
	length = len(y) &^ (kernelStepLength - 1)
	for index := range length {
		y[index] = MultiplyAdd(xScale, x[index], float32(yScale*y[index]))
	}
	return length
}
