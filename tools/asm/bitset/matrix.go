package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateTransposeBits transposes each of blockCount blocks of eight vectors in place.
func generateTransposeBits(counter emit.BitCounter) {
	build.TEXT("transposeBitsAVX2", build.NOSPLIT, "func(blocks *byte, blockCount int)")
	build.Pragma("noescape")
	block, remaining := loadParameter("blocks"), loadParameter("blockCount")
	build.Label("block")
	var vectors [tileSize]reg.VecVirtual
	for index := range vectors {
		vectors[index] = loadVector(operand.Mem{Base: block, Disp: index * avx2VectorSize})
	}
	counter.TransposeBits(&vectors)
	for index, vector := range vectors {
		build.VMOVDQU(vector, operand.Mem{Base: block, Disp: index * avx2VectorSize})
	}
	build.ADDQ(operand.U32(tileSize*avx2VectorSize), block)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
}

// generateSumRows adds the bits of groupCount groups of 16 rows to counts.
func generateSumRows(counter emit.BitCounter) {
	const indexSize, rowShift = 4, 5
	build.TEXT("sumRowsAVX2", build.NOSPLIT, "func(counts *[256]uint16, panel *byte, rows *uint32, groupCount int)")
	build.Pragma("noescape")
	panel, rows, remaining := loadParameter("panel"), loadParameter("rows"), loadParameter("groupCount")

	build.Label("chunk")
	groupCount := build.GP64()
	build.MOVQ(operand.U32(emit.MaxBitGroupCount), groupCount)
	build.CMPQ(remaining, groupCount)
	build.CMOVQLT(remaining, groupCount)
	build.SUBQ(groupCount, remaining)
	sums := counter.CountBits("group", groupCount, func(index int) reg.VecVirtual {
		offset := build.GP64()
		build.MOVL(operand.Mem{Base: rows, Disp: index * indexSize}, offset.As32())
		build.SHLQ(operand.U8(rowShift), offset)
		return loadVector(operand.Mem{Base: panel, Index: offset, Scale: 1})
	}, func() { build.ADDQ(operand.U8(emit.BitGroupSize*indexSize), rows) })
	counts := loadParameter("counts")
	for _, sum := range sums {
		emitAddBytes(counts, sum)
	}
	build.TESTQ(remaining, remaining)
	build.JNZ(operand.LabelRef("chunk"))
	build.VZEROUPPER()
	build.RET()
}

// emitAddBytes adds the 32 unsigned bytes of values to the 16-bit words at output, and advances output.
func emitAddBytes(output reg.Register, values reg.VecVirtual) {
	upper := build.XMM()
	build.VEXTRACTI128(operand.U8(1), values, upper)
	for index, half := range []reg.Register{values.AsX(), upper} {
		words := build.YMM()
		address := operand.Mem{Base: output, Disp: index * avx2VectorSize}
		build.VPMOVZXBW(half, words)
		build.VPADDW(address, words, words)
		build.VMOVDQU(words, address)
	}
	build.ADDQ(operand.U8(2*avx2VectorSize), output)
}
