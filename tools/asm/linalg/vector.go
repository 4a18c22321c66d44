package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateVectorKernels emits elementwise kernels. Their count is a positive multiple of 16.
func generateVectorKernels() {
	generateDot()
	generateCombine()
	generateMultiplyElements()
	generateRoundScaled()
	generateConvertBytes()
}

// emitLoop emits body twice for each 16 elements; half is 0 or 1.
func emitLoop(body func(index reg.Register, half int)) {
	index := GP64()
	count := Load(Param("count"), GP64())
	XORQ(index, index)
	Label("loop")
	body(index, 0)
	body(index, 1)
	ADDQ(Imm(16), index)
	CMPQ(index, count)
	JB(LabelRef("loop"))
}

func addressFloats(base, index reg.Register, half int) Mem {
	return Mem{Base: base, Index: index, Scale: 4, Disp: 32 * half}
}

func generateDot() {
	TEXT("dotAVX2", NOSPLIT, "func(x, y *float32, count int) float32")
	Pragma("noescape")
	x := Load(Param("x"), GP64())
	y := Load(Param("y"), GP64())
	sums := []reg.VecVirtual{YMM(), YMM()}
	for _, sum := range sums {
		VXORPS(sum, sum, sum)
	}
	emitLoop(func(index reg.Register, half int) {
		values := YMM()
		VMOVUPS(addressFloats(x, index, half), values)
		VFMADD231PS(addressFloats(y, index, half), values, sums[half])
	})
	total := XMM()
	VADDPS(sums[0], sums[1], sums[0])
	VEXTRACTF128(Imm(1), sums[0], total)
	VADDPS(sums[0].AsX(), total, total)
	VHADDPS(total, total, total)
	VHADDPS(total, total, total)
	VZEROUPPER()
	Store(total, ReturnIndex(0))
	RET()
}

func generateCombine() {
	TEXT("combineAVX2", NOSPLIT, "func(y, x *float32, count int, yScale, xScale float32)")
	Pragma("noescape")
	y := Load(Param("y"), GP64())
	x := Load(Param("x"), GP64())
	yScale := emit.BroadcastParameter("yScale")
	xScale := emit.BroadcastParameter("xScale")
	emitLoop(func(index reg.Register, half int) {
		values := YMM()
		VMULPS(addressFloats(y, index, half), yScale, values)
		VFMADD231PS(addressFloats(x, index, half), xScale, values)
		VMOVUPS(values, addressFloats(y, index, half))
	})
	VZEROUPPER()
	RET()
}

func generateMultiplyElements() {
	TEXT("multiplyElementsAVX2", NOSPLIT, "func(y, x *float32, count int)")
	Pragma("noescape")
	y := Load(Param("y"), GP64())
	x := Load(Param("x"), GP64())
	emitLoop(func(index reg.Register, half int) {
		values := YMM()
		VMOVUPS(addressFloats(y, index, half), values)
		VMULPS(addressFloats(x, index, half), values, values)
		VMOVUPS(values, addressFloats(y, index, half))
	})
	VZEROUPPER()
	RET()
}

func generateRoundScaled() {
	TEXT("roundScaledAVX2", NOSPLIT, "func(x *float32, count int, scale float32)")
	Pragma("noescape")
	x := Load(Param("x"), GP64())
	scale := emit.BroadcastParameter("scale")
	emitLoop(func(index reg.Register, half int) {
		values := YMM()
		VMULPS(addressFloats(x, index, half), scale, values)
		VROUNDPS(Imm(8), values, values)
		VMOVUPS(values, addressFloats(x, index, half))
	})
	VZEROUPPER()
	RET()
}

func generateConvertBytes() {
	TEXT("convertBytesAVX2", NOSPLIT, "func(output *float32, input *byte, count int)")
	Pragma("noescape")
	output := Load(Param("output"), GP64())
	input := Load(Param("input"), GP64())
	emitLoop(func(index reg.Register, half int) {
		values := YMM()
		VPMOVZXBD(Mem{Base: input, Index: index, Scale: 1, Disp: 8 * half}, values)
		VCVTDQ2PS(values, values)
		VMOVUPS(values, addressFloats(output, index, half))
	})
	VZEROUPPER()
	RET()
}
