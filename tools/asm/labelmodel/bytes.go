package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

func emitLookUpInputs() {
	const laneCount = 8
	lowWords := emit.DeclareWords("lowWords", func(lane int) int { return lane%2 - 1 })
	TEXT(
		"lookUpInputsAVX2",
		NOSPLIT,
		"func(inputs *[128]uint16, codes *[128]byte, entries *[256]uint32, keptBits int16)",
	)
	Pragma("noescape")
	Doc("lookUpInputsAVX2 writes the low and the high halves of the codes' entries to inputs and the vector after it.")
	inputs, codes := Mem{Base: Load(Param("inputs"), GP64())}, Mem{Base: Load(Param("codes"), GP64())}
	entries, keptBits := Mem{Base: Load(Param("entries"), GP64())}, emit.BroadcastWordParameter("keptBits")
	row := GP64()
	XORQ(row, row)
	Label("rows")
	var lows, highs [2]reg.VecVirtual
	for half := range lows {
		lows[half], highs[half] = YMM(), YMM()
		for lane := range laneCount {
			code, entry := GP64(), YMM()
			// A pack interleaves its operands in groups of four.
			MOVBLZX(codes.Idx(row, 1).Offset(lane/4*laneCount+4*half+lane%4), code.As32())
			if lane == 0 {
				VPBROADCASTD(entries.Idx(code, 4), lows[half])
				continue
			}
			VPBROADCASTD(entries.Idx(code, 4), entry)
			VPBLENDD(Imm(1<<lane), entry, lows[half], lows[half])
		}
		VPSRLD(Imm(16), lows[half], highs[half])
		VPAND(lowWords, lows[half], lows[half])
	}
	kept := YMM()
	VPACKUSDW(lows[1], lows[0], lows[0])
	VPACKUSDW(highs[1], highs[0], highs[0])
	VPAND(inputs.Idx(row, 2), keptBits, kept)
	VPOR(kept, lows[0], lows[0])
	VMOVDQU(lows[0], inputs.Idx(row, 2))
	VMOVDQU(highs[0], inputs.Idx(row, 2).Offset(emit.ByteVectorSize))
	ADDQ(Imm(2*laneCount), row)
	CMPQ(row, U32(emit.ByteVectorSize/2))
	JL(LabelRef("rows"))
	VZEROUPPER()
	RET()
}

func emitSumByteProducts() {
	const headerSize = 3
	TEXT("sumByteProductsAVX2", NOSPLIT, "func(products *[2][64]int32, inputs [][128]uint16, program [][2]int32)")
	Pragma("noescape")
	Doc("sumByteProductsAVX2 adds each block of program to products, which has the even rows and then the odd ones.")
	products, inputs := Mem{Base: Load(Param("products"), GP64())}, Load(Param("inputs").Base(), GP64())
	emit.SumByteBlocks(inputs, "program", headerSize, func(header Mem, sums []reg.VecVirtual) {
		second, selector, lowest, zero := GP64(), YMM(), YMM(), YMM()
		MOVL(header.Offset(emit.ByteTermSize), second.As32())
		VPBROADCASTD(header.Offset(emit.ByteTermSize+4), selector)
		VPBROADCASTD(header.Offset(2*emit.ByteTermSize+4), lowest)
		VPXOR(zero, zero, zero)
		for index, sum := range sums {
			factors := YMM()
			VMOVDQU(Mem{Base: inputs, Index: second, Scale: 1, Disp: index * vectorSize}, factors)
			VPMADDUBSW(selector, factors, factors)
			VPADDW(lowest, factors, factors)
			for parity, selectedWords := range []uint64{0b01010101, 0b10101010} {
				product, total := YMM(), products.Offset(parity*emit.ByteVectorSize+index*vectorSize)
				VPBLENDW(Imm(selectedWords), factors, zero, product)
				VPMADDWD(sum, product, product)
				VPADDD(total, product, product)
				VMOVDQU(product, total)
			}
		}
	})
	VZEROUPPER()
	RET()
}
