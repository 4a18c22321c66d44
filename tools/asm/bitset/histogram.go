package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// emitCheckedLoop runs emitBody for each index below the parameter "count", with the key that
// loadKey reads. It stops at a key of "keyCount" or more, and returns the index that it reached.
func emitCheckedLoop(loadKey, emitBody func(index, key reg.Register)) {
	emitLabeledLoop("", loadKey, emitBody)
}

// emitLabeledLoop is emitCheckedLoop for a function with several loops.
func emitLabeledLoop(labelSuffix string, loadKey, emitBody func(index, key reg.Register)) {
	index := build.GP64()
	key := build.GP64()
	count := loadParameter("count")
	keyCount := build.AllocLocal(wordSize)
	build.MOVQ(build.Load(build.Param("keyCount"), key), keyCount)
	build.XORQ(index, index)
	build.Label("row" + labelSuffix)
	loadKey(index, key)
	build.CMPQ(key, keyCount)
	build.JGE(operand.LabelRef("done" + labelSuffix))
	emitBody(index, key)
	build.INCQ(index)
	build.CMPQ(index, count)
	build.JLT(operand.LabelRef("row" + labelSuffix))
	build.Label("done" + labelSuffix)
	build.Store(index, build.ReturnIndex(0))
	build.RET()
}

// generateCountByClass needs 3 instructions for a cell, where the Go compiler emits 9.
func generateCountByClass(columnCount int) {
	const counterSize, classShift = 4, 13
	build.TEXT(
		fmt.Sprintf("countByClass%dAMD64", columnCount),
		build.NOSPLIT,
		"func(byClass *[8][256]uint32, labels *byte, columns *[8]*byte, count, keyCount int) int",
	)
	build.Pragma("noescape")
	getCell := addressArray("columns", tileSize)
	byClass := loadParameter("byClass")
	labels := loadParameter("labels")
	loadClass := func(row, class reg.Register) { build.MOVBQZX(operand.Mem{Base: labels, Index: row, Scale: 1}, class) }
	emitCheckedLoop(loadClass, func(row, counts reg.Register) {
		build.SHLQ(operand.U8(classShift), counts)
		build.ADDQ(byClass, counts)
		for line := range columnCount {
			code := build.GP64()
			build.MOVBQZX(getCell(row, line), code)
			build.INCL(operand.Mem{Base: counts, Index: code, Scale: counterSize, Disp: line * 256 * counterSize})
		}
	})
}

// generateCountInterleaved has one loop for each first column.
func generateCountInterleaved() {
	const counterSize = 2
	build.TEXT(
		"countInterleavedAMD64",
		build.NOSPLIT,
		"func(counts *[2048]uint16, interleaved *byte, rows *uint32, count, keyCount, firstColumn int) int",
	)
	build.Pragma("noescape")
	counts, interleaved, loadRow := loadParameter("counts"), loadParameter("interleaved"), addressRows()
	firstColumn := loadParameter("firstColumn")
	for first := range tileSize {
		next := fmt.Sprint("after", first)
		if first < tileSize-1 {
			build.CMPQ(firstColumn, operand.U8(first))
			build.JGT(operand.LabelRef(next))
		}
		emitLabeledLoop(fmt.Sprint(first), loadRow, func(_, row reg.Register) {
			for line := first; line < tileSize; line++ {
				code := build.GP64()
				build.MOVBQZX(operand.Mem{Base: interleaved, Index: row, Scale: tileSize, Disp: line}, code)
				build.INCW(operand.Mem{Base: counts, Index: code, Scale: counterSize, Disp: line * 256 * counterSize})
			}
		})
		if first < tileSize-1 {
			build.Label(next)
		}
	}
}

// addressRows returns the loadKey of a loop over the parameter "rows".
func addressRows() func(index, row reg.Register) {
	rows := loadParameter("rows")
	return func(index, row reg.Register) { build.MOVLQZX(operand.Mem{Base: rows, Index: index, Scale: 4}, row) }
}

func generateSumByCode() {
	const wordShift = 6
	build.TEXT("sumByCodeAMD64", build.NOSPLIT,
		"func(sums *[256]uint64, codes *byte, rows *uint32, weights *uint64, count, keyCount int) int")
	build.Pragma("noescape")
	sums, codes, weights := loadParameter("sums"), loadParameter("codes"), loadParameter("weights")
	emitCheckedLoop(addressRows(), func(_, row reg.Register) {
		code := build.GP64()
		build.MOVBQZX(operand.Mem{Base: codes, Index: row, Scale: 1}, code)
		build.SHRQ(operand.U8(wordShift), row)
		build.MOVQ(operand.Mem{Base: weights, Index: row, Scale: wordSize}, row)
		build.ADDQ(row, operand.Mem{Base: sums, Index: code, Scale: wordSize})
	})
}

func generateNarrowCounts() {
	const inOrder = 0xd8
	build.TEXT("narrowCountsAVX2", build.NOSPLIT, "func(output *[256]uint16, counts *[256]uint32)")
	build.Pragma("noescape")
	output, counts := loadParameter("output"), loadParameter("counts")
	for offset := 0; offset < 2*256; offset += avx2VectorSize {
		vector := loadVector(operand.Mem{Base: counts, Disp: 2 * offset})
		build.VPACKUSDW(operand.Mem{Base: counts, Disp: 2*offset + avx2VectorSize}, vector, vector)
		build.VPERMQ(operand.U8(inOrder), vector, vector)
		build.VMOVDQU(vector, operand.Mem{Base: output, Disp: offset})
	}
	build.VZEROUPPER()
	build.RET()
}

// generateGatherCodes reads four columns for each row, so a cell takes little more than its load and store.
func generateGatherCodes() {
	const columnCount = 4
	build.TEXT(
		"gatherCodesAMD64",
		build.NOSPLIT,
		"func(outputs, columns *[4]*byte, rows *uint32, count, keyCount int) int",
	)
	build.Pragma("noescape")
	getOutput, getCell := addressArray("outputs", columnCount), addressArray("columns", columnCount)
	emitCheckedLoop(addressRows(), func(index, row reg.Register) {
		for line := range columnCount {
			code := build.GP64()
			build.MOVBQZX(getCell(row, line), code)
			build.MOVB(code.As8L(), getOutput(index, line))
		}
	})
}
