//go:build !purego

package linalg

import "golang.org/x/sys/cpu"

// HasAVX2 and HasAVX512 select the kernels. Only tests change them.
var (
	HasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasFMA
	HasAVX512 = HasAVX2 && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL
)

// tileKernel computes height rows of one column panel. Strides are in bytes.
type tileKernel struct {
	height   int
	multiply func(c, a, b *float32, mask *int32, lastOffset, cStride, aRowStride, aDepthStride, bStride, depth int, accumulate bool)
}

// The kernels for a panel of i+1 vectors are at index i, tallest first.
var (
	avx512Kernels = [][3]tileKernel{
		{{12, multiply12x1AVX512}, {4, multiply4x1AVX512}, {1, multiply1x1AVX512}},
		{{12, multiply12x2AVX512}, {4, multiply4x2AVX512}, {1, multiply1x2AVX512}},
		{{6, multiply6x3AVX512}, {4, multiply4x3AVX512}, {1, multiply1x3AVX512}},
		{{6, multiply6x4AVX512}, {4, multiply4x4AVX512}, {1, multiply1x4AVX512}},
	}
	avx2Kernels = [][3]tileKernel{
		{{6, multiply6x1AVX2}, {4, multiply4x1AVX2}, {1, multiply1x1AVX2}},
		{{6, multiply6x2AVX2}, {4, multiply4x2AVX2}, {1, multiply1x2AVX2}},
	}
)

// laneMasks[16-n:] enables the first n lanes of a vector.
var laneMasks = [32]int32{-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1}

// multiplyBlock does not pack its operands: at this project's sizes they fit in the second-level
// cache, and packing would dominate the many small products of the DCT.
func multiplyBlock(p *product) {
	if !HasAVX2 {
		multiplyBlockPortable(p)
		return
	}
	kernels := avx2Kernels
	laneShift := 3
	if HasAVX512 {
		kernels = avx512Kernels
		laneShift = 4
	}
	panelWidth := len(kernels) << laneShift
	for column := 0; column < p.columnCount; column += panelWidth {
		width := min(panelWidth, p.columnCount-column)
		lastVector := (width - 1) >> laneShift
		mask := &laneMasks[16-(width-lastVector<<laneShift)]
		row := 0
		for _, kernel := range &kernels[lastVector] {
			for ; row+kernel.height <= p.rowCount; row += kernel.height {
				kernel.multiply(
					&p.c[row*p.cStride+column],
					&p.a[row*p.aRowStride],
					&p.b[column],
					mask,
					4*(width-1<<laneShift),
					4*p.cStride,
					4*p.aRowStride,
					4*p.aDepthStride,
					4*p.bStride,
					p.depth,
					p.accumulate,
				)
			}
		}
	}
}

// computePrefixLength returns how many of length elements the vector kernels can process.
func computePrefixLength(length int) int {
	if !HasAVX2 {
		return 0
	}
	return length &^ (kernelStepLength - 1)
}

func dotPrefix(x, y []float32) (sum float32, length int) {
	if !HasAVX2 {
		return dotPrefixPortable(x, y)
	}
	length = computePrefixLength(len(x))
	if length > 0 {
		sum = dotAVX2(&x[0], &y[0], length)
	}
	return sum, length
}

func combinePrefix(y []float32, yScale float32, x []float32, xScale float32) (length int) {
	if !HasAVX2 {
		return combinePrefixPortable(y, yScale, x, xScale)
	}
	length = computePrefixLength(len(y))
	if length > 0 {
		combineAVX2(&y[0], &x[0], length, yScale, xScale)
	}
	return length
}

func multiplyElementsPrefix(y, x []float32) (length int) {
	length = computePrefixLength(len(y))
	if length > 0 {
		multiplyElementsAVX2(&y[0], &x[0], length)
	}
	return length
}

func roundScaledPrefix(x []float32, scale float32) (length int) {
	length = computePrefixLength(len(x))
	if length > 0 {
		roundScaledAVX2(&x[0], length, scale)
	}
	return length
}

func convertBytesPrefix(output []float32, input []byte) (length int) {
	length = computePrefixLength(len(input))
	if length > 0 {
		convertBytesAVX2(&output[0], &input[0], length)
	}
	return length
}
