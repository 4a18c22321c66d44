// Command signature generates the AVX-512 IFMA kernels of internal/format/signature: arithmetic modulo
// 2^255 - 19 on eight elements at once. An element has five limbs of weight 2^(51*i). Every input and
// output limb is below 2^52, which is the width of the multiplier. scalar.go has the kernel for other processors.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/format/signature/kernel_amd64.s -stubs ../../../internal/format/signature/kernel_amd64.go -pkg signature

const (
	limbCount  = 5
	limbBits   = 51
	limbMask   = 1<<limbBits - 1
	vectorSize = 64
	// foldFactor is 2^255 modulo the prime.
	foldFactor = 19
)

type limbs [limbCount]reg.VecVirtual

func main() {
	ConstraintExpr("!purego")
	emitAdd()
	emitSubtract()
	emitMultiply()
	emitPrefetch()
	emitAddAffinePoint()
	emitPrefetchAffinePoint()
	Generate()
}

func startKernel(name, description string) (a, b limbs) {
	TEXT(name, NOSPLIT, "func(output, a, b *[5][8]uint64)")
	Pragma("noescape")
	Doc(name + " " + description + " output may be an input.")
	return loadLimbs("a"), loadLimbs("b")
}

func loadLimbs(parameter string) (loaded limbs) {
	base := Load(Param(parameter), GP64())
	for index := range loaded {
		loaded[index] = ZMM()
		VMOVDQU64(Mem{Base: base, Disp: index * vectorSize}, loaded[index])
	}
	return loaded
}

func broadcastConstant(value uint64) reg.VecVirtual {
	scalar := GP64()
	MOVQ(U64(value), scalar)
	vector := ZMM()
	VPBROADCASTQ(scalar, vector)
	return vector
}

func makeZero() reg.VecVirtual {
	vector := ZMM()
	VPXORQ(vector, vector, vector)
	return vector
}

// finishKernel carries once and stores the result. Limbs below 2^64 give limbs below 2^51 + 2^18.
func finishKernel(result limbs) {
	mask := broadcastConstant(limbMask)
	var carries limbs
	for index := range result {
		carries[index] = ZMM()
		VPSRLQ(U8(limbBits), result[index], carries[index])
		VPANDQ(mask, result[index], result[index])
	}
	VPMADD52LUQ(broadcastConstant(foldFactor), carries[limbCount-1], result[0])
	for index := 1; index < limbCount; index++ {
		VPADDQ(carries[index-1], result[index], result[index])
	}
	output := Load(Param("output"), GP64())
	for index := range result {
		VMOVDQU64(result[index], Mem{Base: output, Disp: index * vectorSize})
	}
	VZEROUPPER()
	RET()
}

func emitAdd() {
	a, b := startKernel("addElements", "computes a + b.")
	for index := range a {
		VPADDQ(b[index], a[index], a[index])
	}
	finishKernel(a)
}

// emitSubtract first adds four times the prime, each limb of which exceeds that of b.
func emitSubtract() {
	a, b := startKernel("subtractElements", "computes a - b.")
	lowBias := broadcastConstant(4 * (1<<limbBits - foldFactor))
	bias := broadcastConstant(4 * limbMask)
	VPADDQ(lowBias, a[0], a[0])
	for index := range a {
		if index > 0 {
			VPADDQ(bias, a[index], a[index])
		}
		VPSUBQ(b[index], a[index], a[index])
	}
	finishKernel(a)
}

func emitMultiply() {
	a, b := startKernel("multiplyElements", "computes a * b.")
	var product limbs
	for index := range product {
		product[index] = emitColumn(a, b, index)
		// The column five limbs higher counts 19 times, which is 1 + 2 + 16. The sum is below 2^61.
		upper := emitColumn(a, b, index+limbCount)
		VPADDQ(upper, product[index], product[index])
		VPADDQ(upper, upper, upper)
		VPADDQ(upper, product[index], product[index])
		VPSLLQ(U8(3), upper, upper)
		VPADDQ(upper, product[index], product[index])
	}
	finishKernel(product)
}

// emitColumn sums the partial products of weight 2^(51*column), to less than 15 * 2^52. The multiplier
// splits a product at bit 52, so the high half counts twice in the next column.
func emitColumn(a, b limbs, column int) reg.VecVirtual {
	sum := makeZero()
	for index := max(0, column-limbCount); index < min(limbCount, column); index++ {
		VPMADD52HUQ(a[index], b[column-1-index], sum)
	}
	VPADDQ(sum, sum, sum)
	for index := max(0, column-limbCount+1); index < min(limbCount, column+1); index++ {
		VPMADD52LUQ(a[index], b[column-index], sum)
	}
	return sum
}

func emitPrefetch() {
	const pointSize = 4 * limbCount * 8
	TEXT("prefetchPoint", NOSPLIT, "func(point *[4][5]uint64)")
	Pragma("noescape")
	Doc("prefetchPoint starts to load point into the processor's cache.")
	point := Load(Param("point"), GP64())
	for offset := 0; offset < pointSize; offset += vectorSize {
		PREFETCHT0(Mem{Base: point, Disp: offset})
	}
	RET()
}
