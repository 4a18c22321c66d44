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

// addressArray addresses the lines of a tile through the named parameter, an array of pointers to columns.
func addressArray(name string, columnCount int) func(reg.Register, int) operand.Mem {
	array := loadParameter(name)
	columns := make([]reg.Register, columnCount)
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
	emitTileLoop(addressArray("columns", tileSize), func(reg.Register, int) operand.Mem {
		build.ADDQ(stride, interleaved)
		return operand.Mem{Base: interleaved}
	})
}

// generateInterleaveAdjacent is generateInterleaveColumns for a stride of 8, and 32 rows at a time.
func generateInterleaveAdjacent() {
	build.TEXT("interleaveAdjacentAVX2", build.NOSPLIT, "func(interleaved *byte, columns *[8]*byte, rowCount int)")
	build.Pragma("noescape")
	interleaved, rowCount, row := loadParameter("interleaved"), loadParameter("rowCount"), build.GP64()
	getCell := addressArray("columns", tileSize)
	build.XORQ(row, row)
	build.Label("tile")
	var vectors [tileSize]reg.VecVirtual
	for line := range vectors {
		vectors[line] = loadVector(getCell(row, line))
		build.PREFETCHT0(getCell(row, line).Offset(prefetchDistance / 2))
		if line%2 == 0 {
			build.PREFETCHT0(
				operand.Mem{
					Base:  interleaved,
					Index: row,
					Scale: tileSize,
					Disp:  2*prefetchDistance + line*avx2VectorSize,
				},
			)
		}
	}
	for stage, unpack := range [][2]func(...operand.Op){
		{build.VPUNPCKLBW, build.VPUNPCKHBW}, {build.VPUNPCKLWD, build.VPUNPCKHWD}, {build.VPUNPCKLDQ, build.VPUNPCKHDQ},
	} {
		// Each group has one range of the rows, and each of its vectors some of the columns.
		groupSize, inputs := tileSize>>stage, vectors
		for index := 0; index < tileSize; index += 2 {
			for half := range unpack {
				output := build.YMM()
				unpack[half](inputs[index+1], inputs[index], output)
				vectors[index/groupSize*groupSize+half*groupSize/2+index%groupSize/2] = output
			}
		}
	}
	for index := 0; index < tileSize; index += 2 {
		for lane, selector := range []operand.U8{0x20, 0x31} {
			rows := build.YMM()
			build.VPERM2I128(selector, vectors[index+1], vectors[index], rows)
			build.VMOVDQU(
				rows,
				operand.Mem{Base: interleaved, Index: row, Scale: tileSize, Disp: (lane*tileSize + index) * laneSize},
			)
		}
	}
	build.ADDQ(operand.U8(avx2VectorSize), row)
	build.CMPQ(row, rowCount)
	build.JLT(operand.LabelRef("tile"))
	build.VZEROUPPER()
	build.RET()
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
	getOutput := addressArray("columns", tileSize)
	emitTileLoop(func(row reg.Register, line int) operand.Mem {
		sourceRow := build.GP64()
		build.PREFETCHT0(getOutput(row, line).Offset(prefetchDistance / 4))
		build.MOVLQZX(operand.Mem{Base: rows, Index: row, Scale: 4, Disp: 4 * line}, sourceRow)
		return operand.Mem{Base: interleaved, Index: sourceRow, Scale: tileSize}
	}, getOutput)
}
