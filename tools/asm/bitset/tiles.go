package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const tileSize = 8

// emitTileLoop transposes one 8x8 tile of bytes for every eight rows. getInput and getOutput
// return the address of one line of the tile that starts at row.
func emitTileLoop(getInput, getOutput func(row reg.Register, line int) operand.Mem) {
	row := build.GP64()
	rowCount := loadParameter("rowCount")
	build.XORQ(row, row)
	build.Label("tile")
	emitTransposition(func(line int) operand.Mem { return getInput(row, line) }, func(line int, lines reg.VecVirtual) {
		build.VMOVQ(lines, getOutput(row, line))
		build.VMOVHPS(lines, getOutput(row, line+1))
	})
	build.ADDQ(operand.U8(tileSize), row)
	build.CMPQ(row, rowCount)
	build.JLT(operand.LabelRef("tile"))
	build.RET()
}

// emitTransposition passes each even line of a transposed tile, and the next line, to storeLines.
func emitTransposition(getInput func(line int) operand.Mem, storeLines func(line int, lines reg.VecVirtual)) {
	var pairs [tileSize / 2]reg.VecVirtual
	for index := range pairs {
		even := build.XMM()
		odd := build.XMM()
		build.VMOVQ(getInput(2*index), even)
		build.VMOVQ(getInput(2*index+1), odd)
		build.VPUNPCKLBW(odd, even, even)
		pairs[index] = even
	}
	for half, unpackWords := range []func(...operand.Op){build.VPUNPCKLWD, build.VPUNPCKHWD} {
		first := build.XMM()
		second := build.XMM()
		unpackWords(pairs[1], pairs[0], first)
		unpackWords(pairs[3], pairs[2], second)
		for quarter, unpackDoublewords := range []func(...operand.Op){build.VPUNPCKLDQ, build.VPUNPCKHDQ} {
			lines := build.XMM()
			unpackDoublewords(second, first, lines)
			storeLines(4*half+2*quarter, lines)
		}
	}
}

// addressColumns addresses the lines of a tile through the parameter "columns".
func addressColumns() func(reg.Register, int) operand.Mem {
	array := loadParameter("columns")
	var columns [tileSize]reg.Register
	for line := range columns {
		columns[line] = build.GP64()
		build.MOVQ(operand.Mem{Base: array, Disp: line * wordSize}, columns[line])
	}
	return func(row reg.Register, line int) operand.Mem {
		return operand.Mem{Base: columns[line], Index: row, Scale: 1}
	}
}

func generateInterleaveColumns() {
	build.TEXT(
		"interleaveColumnsAVX2",
		build.NOSPLIT,
		"func(interleaved *byte, stride int, columns *[8]*byte, rowCount int)",
	)
	build.Pragma("noescape")
	interleaved := loadParameter("interleaved")
	stride := loadParameter("stride")
	build.SUBQ(stride, interleaved)
	// The lines are stored in order.
	emitTileLoop(addressColumns(), func(reg.Register, int) operand.Mem {
		build.ADDQ(stride, interleaved)
		return operand.Mem{Base: interleaved}
	})
}

func generateGatherRows() {
	build.TEXT(
		"gatherRowsAVX2",
		build.NOSPLIT,
		"func(columns *[8]*byte, interleaved *byte, rows *uint32, rowCount int)",
	)
	build.Pragma("noescape")
	interleaved := loadParameter("interleaved")
	rows := loadParameter("rows")
	emitTileLoop(func(row reg.Register, line int) operand.Mem {
		sourceRow := build.GP64()
		build.MOVLQZX(operand.Mem{Base: rows, Index: row, Scale: 4, Disp: 4 * line}, sourceRow)
		return operand.Mem{Base: interleaved, Index: sourceRow, Scale: tileSize}
	}, addressColumns())
}
