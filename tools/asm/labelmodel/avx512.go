package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

const (
	// A pair of values for 64 rows has pairSize bytes, in quarterCount registers.
	pairSize, quarterCount = 256, 4
	// blockWidth second inputs share each load of the first inputs.
	blockWidth = 4
)

func newZeroQuarters() (quarters [quarterCount]reg.VecVirtual) {
	for index := range quarters {
		quarters[index] = emit.NewZeroZMM()
	}
	return quarters
}

func emitLookUpPairs() {
	address := emit.DeclareTransposition()
	TEXT("lookUpPairsAVX512", NOSPLIT,
		"func(pairs [][64]int32, codes [][64]byte, columns []int32, tables [][2][256]byte)")
	Pragma("noescape")
	Doc("lookUpPairsAVX512 sets half i of pairs to the entries of tables[i] for codes[columns[i]].")
	pairs, pairCount := Load(Param("pairs").Base(), GP64()), Load(Param("pairs").Len(), GP64())
	codes, columns := Load(Param("codes").Base(), GP64()), Load(Param("columns").Base(), GP64())
	tables := Load(Param("tables").Base(), GP64())
	transposition := emit.LoadZMM(address)
	loadCodes := func(half int) emit.Codes {
		offset, transposed := GP64(), ZMM()
		MOVL(Mem{Base: columns, Disp: 4 * half}, offset.As32())
		SHLQ(Imm(6), offset)
		VPERMB(Mem{Base: codes, Index: offset, Scale: 1}, transposition, transposed)
		return emit.NewCodes(transposed)
	}
	JMP(LabelRef("next"))
	Label("pairs")
	emit.StorePairs(loadCodes(0), loadCodes(1), Mem{Base: tables}, Mem{Base: pairs})
	ADDQ(Imm(8), columns)
	ADDQ(U32(2*emit.WordTableSize), tables)
	ADDQ(U32(pairSize), pairs)
	Label("next")
	DECQ(pairCount)
	JGE(LabelRef("pairs"))
	VZEROUPPER()
	RET()
}

func storeQuarters(quarters [quarterCount]reg.VecVirtual) {
	sums := Load(Param("sums"), GP64())
	for index, sum := range quarters {
		VMOVDQU64(sum, Mem{Base: sums, Disp: index * emit.ZMMSize})
	}
	VZEROUPPER()
	RET()
}

func emitSumPairs() {
	TEXT("sumPairsAVX512", NOSPLIT, "func(sums *[64]int32, pairs [][64]int32)")
	Pragma("noescape")
	Doc("sumPairsAVX512 sums both halves of all pairs.")
	pairs, pairCount := Load(Param("pairs").Base(), GP64()), Load(Param("pairs").Len(), GP64())
	ones, sums := emit.BroadcastConstantZMM(1<<16|1), newZeroQuarters()
	JMP(LabelRef("next"))
	Label("pairs")
	for quarter, sum := range sums {
		VPDPWSSD(Mem{Base: pairs, Disp: quarter * emit.ZMMSize}, ones, sum)
	}
	ADDQ(U32(pairSize), pairs)
	Label("next")
	DECQ(pairCount)
	JGE(LabelRef("pairs"))
	storeQuarters(sums)
}

func emitSumProducts() {
	TEXT(
		"sumProductsAVX512",
		NOSPLIT,
		"func(sums *[64]int32, inputs [][64]int32, weights [][4][2]int16, scale float32)",
	)
	Pragma("noescape")
	Doc("sumProductsAVX512 computes the quadratic form of addPanelPortable. len(inputs) must be even and positive.")
	inputs, inputEnd := Load(Param("inputs").Base(), GP64()), Load(Param("inputs").Len(), GP64())
	SHLQ(Imm(8), inputEnd)
	ADDQ(inputs, inputEnd)
	weights := Load(Param("weights").Base(), GP64())
	scale, sums := emit.BroadcastParameterTo("scale", ZMM()), newZeroQuarters()
	blockEnd, pairs := GP64(), GP64()
	MOVQ(inputs, blockEnd)

	Label("blocks")
	ADDQ(U32(blockWidth/2*pairSize), blockEnd)
	MOVQ(inputs, pairs)
	var products [blockWidth][quarterCount]reg.VecVirtual
	for second := range products {
		products[second] = newZeroQuarters()
	}
	Label("pairs")
	var firstInputs [quarterCount]reg.VecVirtual
	for quarter := range firstInputs {
		firstInputs[quarter] = emit.LoadZMM(Mem{Base: pairs, Disp: quarter * emit.ZMMSize})
	}
	for second := range products {
		factors := emit.BroadcastZMM(Mem{Base: weights, Disp: 4 * second})
		for quarter, product := range products[second] {
			VPDPWSSD(firstInputs[quarter], factors, product)
		}
	}
	ADDQ(Imm(4*blockWidth), weights)
	ADDQ(U32(pairSize), pairs)
	CMPQ(pairs, blockEnd)
	JB(LabelRef("pairs"))

	for second := range products {
		for quarter, product := range products[second] {
			input := emit.LoadZMM(Mem{Base: blockEnd, Disp: (second/2-blockWidth/2)*pairSize + quarter*emit.ZMMSize})
			if second%2 == 0 {
				VPSLLD(Imm(16), input, input)
			}
			VPSRAD(Imm(16), input, input)
			VCVTDQ2PS(product, product)
			VMULPS(scale, product, product)
			VCVTPS2DQ(product, product)
			VPMULLD(input, product, product)
			VPADDD(product, sums[quarter], sums[quarter])
		}
	}
	CMPQ(blockEnd, inputEnd)
	JB(LabelRef("blocks"))
	storeQuarters(sums)
}
