package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// generateFindRepeats implements bitset.FindRepeats. It compares pivotCount rows at a time with all
// later rows, so it may read up to pivotCount-1 rows beyond the first startCount.
func generateFindRepeats() {
	const pivotCount, indexSize = 6, 4
	build.TEXT("findRepeatsAVX2", build.NOSPLIT,
		"func(codes, limitIndexes *byte, stride int, rows *uint32, count, startCount int, limits *[16]byte) uint32")
	build.Pragma("noescape")
	matrix := loadParameter("codes")
	limitIndexes := loadParameter("limitIndexes")
	stride := loadParameter("stride")
	rows := loadParameter("rows")
	limits := loadParameter("limits")
	count := loadParameter("count")
	startCount := loadParameter("startCount")
	addressRow := func(base, index reg.Register, offset int) operand.Mem {
		row := build.GP64()
		build.MOVLQZX(operand.Mem{Base: rows, Index: index, Scale: indexSize, Disp: offset * indexSize}, row)
		build.IMULQ(stride, row)
		return operand.Mem{Base: base, Index: row, Scale: 1}
	}
	start := build.GP64()
	index := build.GP64()
	isRepeated := newZeroVector()
	build.XORQ(start, start)

	build.Label("block")
	var pivots, counts [pivotCount]reg.VecVirtual
	for offset := range pivots {
		pivots[offset], counts[offset] = build.YMM(), newZeroVector()
		build.VMOVDQU(addressRow(matrix, start, offset), pivots[offset])
	}
	build.MOVQ(start, index)
	build.Label("row")
	codes := build.YMM()
	build.VMOVDQU(addressRow(matrix, index, 0), codes)
	for offset := range pivots {
		isEqual := build.YMM()
		build.VPCMPEQB(codes, pivots[offset], isEqual)
		build.VPSUBB(isEqual, counts[offset], counts[offset])
	}
	build.INCQ(index)
	build.CMPQ(index, count)
	build.JLT(operand.LabelRef("row"))

	table := build.YMM()
	build.VBROADCASTI128(operand.Mem{Base: limits}, table)
	for offset := range pivots {
		limit := build.YMM()
		build.VPSHUFB(addressRow(limitIndexes, start, offset), table, limit)
		build.VPSUBUSB(limit, counts[offset], limit)
		build.VPOR(limit, isRepeated, isRepeated)
	}
	build.ADDQ(operand.U8(pivotCount), start)
	build.CMPQ(start, startCount)
	build.JLT(operand.LabelRef("block"))

	columns := build.GP32()
	build.VPCMPEQB(newZeroVector(), isRepeated, isRepeated)
	build.VPMOVMSKB(isRepeated, columns)
	build.NOTL(columns)
	build.Store(columns, build.ReturnIndex(0))
	build.VZEROUPPER()
	build.RET()
}
