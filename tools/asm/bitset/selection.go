package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// emitWordLoop runs emitBody for each index below the parameter "wordCount", which must be positive.
func emitWordLoop(emitBody func(word reg.Register)) {
	word, wordCount := build.GP64(), loadParameter("wordCount")
	build.XORQ(word, word)
	build.Label("word")
	emitBody(word)
	build.INCQ(word)
	build.CMPQ(word, wordCount)
	build.JLT(operand.LabelRef("word"))
}

// loadWord returns one word of a set as a mask, and the number of its rows.
func loadWord(set, word reg.Register) (isSelected reg.OpmaskVirtual, rowCount reg.GPVirtual) {
	address := operand.Mem{Base: set, Index: word, Scale: wordSize}
	isSelected, rowCount = build.K(), build.GP64()
	build.KMOVQ(address, isSelected)
	build.POPCNTQ(address, rowCount)
	return isSelected, rowCount
}

func generateSelectRangeAVX512() {
	const isLessOrEqual = 2
	build.TEXT("selectRangeAVX512", build.NOSPLIT, "func(set *uint64, codes *byte, bounds *[2]byte, wordCount int)")
	build.Pragma("noescape")
	set, codes, bounds := loadParameter("set"), loadParameter("codes"), loadParameter("bounds")
	low, maxOffset := build.ZMM(), build.ZMM()
	build.VPBROADCASTB(operand.Mem{Base: bounds}, low)
	build.VPBROADCASTB(operand.Mem{Base: bounds, Disp: 1}, maxOffset)
	emitWordLoop(func(word reg.Register) {
		offsets, isInside := emit.LoadZMM(operand.Mem{Base: codes}), build.K()
		build.VPSUBB(low, offsets, offsets)
		build.VPCMPUB(operand.U8(isLessOrEqual), maxOffset, offsets, isInside)
		build.KMOVQ(isInside, operand.Mem{Base: set, Index: word, Scale: wordSize})
		build.ADDQ(operand.U8(vectorSize), codes)
	})
	build.VZEROUPPER()
	build.RET()
}

// generateListRows has no branch for a word of up to 16 rows. It may write 64 entries beyond those that it counts.
func generateListRows() {
	const laneCount, rowSize = 16, 4
	offsets := emit.DeclareBytes("byteOffsets", func(index int) int { return index })
	build.TEXT("listRowsAVX512", build.NOSPLIT, "func(rows *uint32, set *uint64, wordCount int) int")
	build.Pragma("noescape")
	rows, set, count := loadParameter("rows"), loadParameter("set"), build.GP64()
	allOffsets, firstRow, step := emit.LoadZMM(offsets), emit.NewZeroZMM(), emit.BroadcastConstantZMM(vectorSize)
	build.XORQ(count, count)
	emitWordLoop(func(word reg.Register) {
		isSelected, rowCount := loadWord(set, word)
		selected := emit.LoadZMM(allOffsets)
		build.VPCOMPRESSB(allOffsets, isSelected, selected)
		for lane := range vectorSize / laneCount {
			widened := build.ZMM()
			if lane > 0 {
				build.VALIGND(operand.U8(laneCount/rowSize), selected, selected, selected)
			}
			build.VPMOVZXBD(selected.AsX(), widened)
			build.VPADDD(firstRow, widened, widened)
			build.VMOVDQU32(widened, operand.Mem{Base: rows, Index: count, Scale: rowSize, Disp: lane * vectorSize})
			if lane == 0 {
				build.CMPQ(rowCount, operand.U8(laneCount))
				build.JLE(operand.LabelRef("next"))
			}
		}
		build.Label("next")
		build.ADDQ(rowCount, count)
		build.VPADDD(step, firstRow, firstRow)
	})
	build.Store(count, build.ReturnIndex(0))
	build.VZEROUPPER()
	build.RET()
}

func generateAddLookupsAVX512() {
	// The unpacks stay within lanes, so each lane gets 8 codes of each half.
	order := emit.DeclareBytes("unpackOrder", func(index int) int { return index/16*8 + index/8%2*32 + index%8 })
	build.TEXT("addLookupsAVX512", build.NOSPLIT, "func(sums *uint16, codes *byte, table *[256]byte, wordCount int)")
	build.Pragma("noescape")
	sums, codes, table := loadParameter("sums"), loadParameter("codes"), loadParameter("table")
	indexes, zero := emit.LoadZMM(order), emit.NewZeroZMM()
	emitWordLoop(func(reg.Register) {
		ordered := build.ZMM()
		build.VPERMB(operand.Mem{Base: codes}, indexes, ordered)
		entries := emit.NewCodes(ordered).LookUpBytes(operand.Mem{Base: table})
		for half, unpackBytes := range []func(...operand.Op){build.VPUNPCKLBW, build.VPUNPCKHBW} {
			words, address := build.ZMM(), operand.Mem{Base: sums, Disp: half * vectorSize}
			unpackBytes(zero, entries, words)
			build.VPADDW(address, words, words)
			build.VMOVDQU64(words, address)
		}
		build.ADDQ(operand.U32(2*vectorSize), sums)
		build.ADDQ(operand.U8(vectorSize), codes)
	})
	build.VZEROUPPER()
	build.RET()
}

// generateListRowsBMI1 has no branch for a word of up to 4 rows. rows must have 64 entries for each word.
func generateListRowsBMI1() {
	const rowsPerPass, rowSize = 4, 4
	build.TEXT("listRowsBMI1", build.NOSPLIT, "func(rows *uint32, set *uint64, wordCount int) int")
	build.Pragma("noescape")
	rows, set, count, firstRow := loadParameter("rows"), loadParameter("set"), build.GP64(), build.GP64()
	build.XORQ(count, count)
	build.XORQ(firstRow, firstRow)
	emitWordLoop(func(word reg.Register) {
		remaining, rowCount, output := build.GP64(), build.GP64(), build.GP64()
		build.MOVQ(operand.Mem{Base: set, Index: word, Scale: wordSize}, remaining)
		build.LEAQ(operand.Mem{Base: rows, Index: count, Scale: rowSize}, output)
		build.POPCNTQ(remaining, rowCount)
		build.ADDQ(rowCount, count)
		build.Label("rows")
		for index := range rowsPerPass {
			row := build.GP64()
			build.TZCNTQ(remaining, row)
			build.BLSRQ(remaining, remaining)
			build.ADDQ(firstRow, row)
			build.MOVL(row.As32(), operand.Mem{Base: output, Disp: index * rowSize})
		}
		build.ADDQ(operand.U8(rowsPerPass*rowSize), output)
		build.SUBQ(operand.U8(rowsPerPass), rowCount)
		build.JGT(operand.LabelRef("rows"))
		build.ADDQ(operand.U8(8*wordSize), firstRow)
	})
	build.Store(count, build.ReturnIndex(0))
	build.RET()
}

// generateListRowsAVX2 looks up the rows of each byte, without a branch. rows must have 64 entries for each word.
func generateListRowsAVX2() {
	const rowSize = 4
	build.TEXT("listRowsAVX2", build.NOSPLIT,
		"func(rows *uint32, set *uint64, wordCount int, offsets *[256][8]byte) int")
	build.Pragma("noescape")
	rows, set, offsets, count := loadParameter("rows"), loadParameter("set"), loadParameter("offsets"), build.GP64()
	firstRow := newZeroVector()
	step := loadVector(
		declareLaneTable("byteRowCount", func(index uint8) int { return 8 * int(1-min(index%rowSize, 1)) }),
	)
	build.XORQ(count, count)
	emitWordLoop(func(word reg.Register) {
		for index := range wordSize {
			rowBits, selected := build.GP64(), build.YMM()
			build.MOVBQZX(operand.Mem{Base: set, Index: word, Scale: wordSize, Disp: index}, rowBits)
			build.VPMOVZXBD(operand.Mem{Base: offsets, Index: rowBits, Scale: wordSize}, selected)
			build.VPADDD(firstRow, selected, selected)
			build.VMOVDQU(selected, operand.Mem{Base: rows, Index: count, Scale: rowSize})
			build.POPCNTQ(rowBits, rowBits)
			build.ADDQ(rowBits, count)
			build.VPADDD(step, firstRow, firstRow)
		}
	})
	build.Store(count, build.ReturnIndex(0))
	build.VZEROUPPER()
	build.RET()
}
