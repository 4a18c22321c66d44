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
	index := build.GP64()
	key := build.GP64()
	count := loadParameter("count")
	keyCount := build.AllocLocal(wordSize)
	build.MOVQ(build.Load(build.Param("keyCount"), key), keyCount)
	build.XORQ(index, index)
	build.Label("row")
	loadKey(index, key)
	build.CMPQ(key, keyCount)
	build.JGE(operand.LabelRef("done"))
	emitBody(index, key)
	build.INCQ(index)
	build.CMPQ(index, count)
	build.JLT(operand.LabelRef("row"))
	build.Label("done")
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
	getCell := addressColumns()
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

func generateCountInterleaved() {
	const counterSize = 2
	build.TEXT(
		"countInterleavedAMD64",
		build.NOSPLIT,
		"func(counts *[2048]uint16, interleaved *byte, rows *uint32, count, keyCount int) int",
	)
	build.Pragma("noescape")
	counts := loadParameter("counts")
	interleaved := loadParameter("interleaved")
	rows := loadParameter("rows")
	loadRow := func(index, row reg.Register) { build.MOVLQZX(operand.Mem{Base: rows, Index: index, Scale: 4}, row) }
	emitCheckedLoop(loadRow, func(_, row reg.Register) {
		for line := range tileSize {
			code := build.GP64()
			build.MOVBQZX(operand.Mem{Base: interleaved, Index: row, Scale: tileSize, Disp: line}, code)
			build.INCW(operand.Mem{Base: counts, Index: code, Scale: counterSize, Disp: line * 256 * counterSize})
		}
	})
}
