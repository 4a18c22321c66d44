package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

const cellShift = 3

// emitLookUpLane looks up all rows before it blends any, because a vector load of bytes that were just
// stored one by one would stall.
func emitLookUpLane() {
	TEXT("lookUpLaneAVX2", NOSPLIT, "func(codes []byte, firstSum *byte, table *[8192]byte, keptCode uint32)")
	Pragma("noescape")
	Doc("lookUpLaneAVX2 is lookUpLanePortable for a positive multiple of 32 rows of one Block.")
	codes := Load(Param("codes").Base(), GP64())
	rowCount := Load(Param("codes").Len(), GP64())
	sums := Load(Param("firstSum"), GP64())
	table := Load(Param("table"), GP64())
	staged := GP64()
	row := GP64()
	LEAQ(AllocLocal(sliceSize), staged)
	XORQ(row, row)
	Label("lookups")
	for offset := range vectorSize {
		value := GP64()
		MOVWLZX(Mem{Base: sums, Disp: offset * entrySize}, value.As32())
		SHRL(Imm(cellShift), value.As32())
		MOVBLZX(Mem{Base: table, Index: value, Scale: 1}, value.As32())
		MOVB(value.As8L(), Mem{Base: staged, Index: row, Scale: 1, Disp: offset})
	}
	ADDQ(U32(vectorSize*entrySize), sums)
	ADDQ(Imm(vectorSize), row)
	CMPQ(row, rowCount)
	JL(LabelRef("lookups"))

	scalar := XMM()
	keptCode := YMM()
	isKept := YMM()
	blended := YMM()
	VMOVD(Load(Param("keptCode"), GP32()), scalar)
	VPBROADCASTB(scalar, keptCode)
	XORQ(row, row)
	Label("blends")
	VPCMPEQB(Mem{Base: codes, Index: row, Scale: 1}, keptCode, isKept)
	VMOVDQU(Mem{Base: staged, Index: row, Scale: 1}, blended)
	VPBLENDVB(isKept, keptCode, blended, blended)
	VMOVDQU(blended, Mem{Base: codes, Index: row, Scale: 1})
	ADDQ(Imm(vectorSize), row)
	CMPQ(row, rowCount)
	JL(LabelRef("blends"))
	VZEROUPPER()
	RET()
}

func emitSumSquares() {
	TEXT("sumSquaresAVX2", NOSPLIT, "func(output []int64, rows [][64]byte, masks *[2][32]int16)")
	Pragma("noescape")
	Doc("sumSquaresAVX2 adds the squares of the lanes in masks[0], and subtracts those in masks[1].",
		"output must not be empty.")
	output := Load(Param("output").Base(), GP64())
	rowCount := Load(Param("output").Len(), GP64())
	rows := Load(Param("rows").Base(), GP64())
	masks := Load(Param("masks"), GP64())
	bias := broadcastBias(YMM())
	zero := YMM()
	VPXOR(zero, zero, zero)

	Label("rows")
	total := YMM()
	VPXOR(total, total, total)
	for half := range entrySize / vectorSize {
		lanes := YMM()
		VPXOR(Mem{Base: rows, Disp: half * vectorSize}, bias, lanes)
		for mask, accumulate := range []func(...Op){VPADDQ, VPSUBQ} {
			// Two squares fit in 32 bits only without a sign, so they are widened with zeros.
			squares := YMM()
			low := YMM()
			VPAND(Mem{Base: masks, Disp: mask*entrySize + half*vectorSize}, lanes, squares)
			VPMADDWD(lanes, squares, squares)
			VPUNPCKLDQ(zero, squares, low)
			VPUNPCKHDQ(zero, squares, squares)
			VPADDQ(low, squares, squares)
			accumulate(squares, total, total)
		}
	}
	VMOVQ(addLanes(total), Mem{Base: output})
	ADDQ(Imm(8), output)
	ADDQ(Imm(entrySize), rows)
	DECQ(rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}

// addLanes returns the sum of four 64-bit lanes in the lowest.
func addLanes(vector reg.VecVirtual) reg.VecVirtual {
	sum := XMM()
	upper := XMM()
	VEXTRACTI128(Imm(1), vector, sum)
	VPADDQ(vector.AsX(), sum, sum)
	VPUNPCKHQDQ(sum, sum, upper)
	VPADDQ(upper, sum, sum)
	return sum
}
