// Command intmatrix generates the assembly kernels of internal/numeric/intmatrix.
package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

//go:generate go run . -out ../../../internal/numeric/intmatrix/kernels_amd64.s -stubs ../../../internal/numeric/intmatrix/kernels_amd64.go -pkg intmatrix

const vectorSize = 32

func main() {
	ConstraintExpr("!purego")
	generateTile(6)
	generateTile(1)
	generateInterleave()
	Generate()
}

func loadParameter(name string) reg.Register { return Load(Param(name), GP64()) }

// generateTile emits one tile of intmatrix.addPanelPortable. Strides are in bytes.
func generateTile(height int) {
	TEXT(fmt.Sprintf("addTile%dAVX2", height), NOSPLIT,
		"func(c *float32, a, b *int16, cStride, aRowStride, aPairStride, bStride, pairCount int, scale float32)")
	Pragma("noescape")
	sums := make([][2]reg.VecVirtual, height)
	for row := range sums {
		for half := range sums[row] {
			sums[row][half] = YMM()
			VPXOR(sums[row][half], sums[row][half], sums[row][half])
		}
	}
	// Each base register addresses three rows of A, at 0, 1 and 2 times the row stride.
	rowStride, bases := loadParameter("aRowStride"), []reg.Register{loadParameter("a")}
	if height > 3 {
		bases = append(bases, GP64())
		LEAQ(Mem{Base: bases[0], Index: rowStride, Scale: 2}, bases[1])
		ADDQ(rowStride, bases[1])
	}
	b, bStride := loadParameter("b"), loadParameter("bStride")
	pairStride, remaining := loadParameter("aPairStride"), loadParameter("pairCount")

	Label("pair")
	factors := [2]reg.VecVirtual{YMM(), YMM()}
	for half, factor := range factors {
		VMOVDQU(Mem{Base: b, Disp: half * vectorSize}, factor)
	}
	for row := range sums {
		address, words, product := Mem{Base: bases[row/3]}, YMM(), YMM()
		if row%3 != 0 {
			address.Index, address.Scale = rowStride, uint8(row%3)
		}
		VPBROADCASTD(address, words)
		VPMADDWD(factors[0], words, product)
		VPADDD(product, sums[row][0], sums[row][0])
		VPMADDWD(factors[1], words, words)
		VPADDD(words, sums[row][1], sums[row][1])
	}
	for _, base := range bases {
		ADDQ(pairStride, base)
	}
	ADDQ(bStride, b)
	DECQ(remaining)
	JNZ(LabelRef("pair"))

	c, cStride, scale := loadParameter("c"), loadParameter("cStride"), emit.BroadcastParameter("scale")
	for row := range sums {
		for half, sum := range sums[row] {
			address := Mem{Base: c, Disp: half * vectorSize}
			VCVTDQ2PS(sum, sum)
			VFMADD213PS(address, scale, sum)
			VMOVUPS(sum, address)
		}
		ADDQ(cStride, c)
	}
	VZEROUPPER()
	RET()
}

// generateInterleave alternates count words of first and second. count is a positive multiple of 16.
func generateInterleave() {
	const inOrder = 0xd8
	TEXT("interleaveAVX2", NOSPLIT, "func(output, first, second *int16, count int)")
	Pragma("noescape")
	output, count, index := loadParameter("output"), loadParameter("count"), GP64()
	inputs := []reg.Register{loadParameter("first"), loadParameter("second")}
	XORQ(index, index)
	Label("vector")
	vectors := [2]reg.VecVirtual{YMM(), YMM()}
	for input, vector := range vectors {
		VPERMQ(Imm(inOrder), Mem{Base: inputs[input], Index: index, Scale: 2}, vector)
	}
	for half, unpackWords := range []func(...Op){VPUNPCKLWD, VPUNPCKHWD} {
		pairs := YMM()
		unpackWords(vectors[1], vectors[0], pairs)
		VMOVDQU(pairs, Mem{Base: output, Index: index, Scale: 4, Disp: half * vectorSize})
	}
	ADDQ(Imm(vectorSize/2), index)
	CMPQ(index, count)
	JLT(LabelRef("vector"))
	VZEROUPPER()
	RET()
}
