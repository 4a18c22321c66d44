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

// generateSelectMembers looks up a byte of the CodeSet by each code's low nibble and highest bit, and tests the bit
// that the other three select.
func generateSelectMembers(nibbleMask operand.Mem) {
	bitTable := declareLaneTable("bitOfNibble", func(nibble uint8) int { return 1 << (nibble % 8) })
	highBit := declareLaneTable("highBit", func(uint8) int { return 0x80 })
	build.TEXT("selectMembersAVX2", build.NOSPLIT, "func(set *uint64, codes *byte, members *[32]byte, wordCount int)")
	build.Pragma("noescape")
	set, codes, members := loadParameter("set"), loadParameter("codes"), loadParameter("members")
	lowMembers, highMembers := build.YMM(), build.YMM()
	build.VBROADCASTI128(operand.Mem{Base: members}, lowMembers)
	build.VBROADCASTI128(operand.Mem{Base: members, Disp: laneSize}, highMembers)
	bitsByNibble, highBits, nibbleBits := loadVector(bitTable), loadVector(highBit), loadVector(nibbleMask)
	emitWordLoop(func(word reg.Register) {
		build.PREFETCHT0(operand.Mem{Base: codes, Disp: prefetchDistance})
		for half := range 2 {
			vector := loadVector(operand.Mem{Base: codes, Disp: half * avx2VectorSize})
			entries, highEntries, rowBits := build.YMM(), build.YMM(), build.GP32()
			// VPSHUFB yields zero for an index with the highest bit.
			build.VPSHUFB(vector, lowMembers, entries)
			build.VPXOR(highBits, vector, highEntries)
			build.VPSHUFB(highEntries, highMembers, highEntries)
			build.VPOR(highEntries, entries, entries)
			build.VPSRLQ(operand.U8(4), vector, vector)
			build.VPAND(nibbleBits, vector, vector)
			build.VPSHUFB(vector, bitsByNibble, vector)
			build.VPAND(vector, entries, entries)
			build.VPCMPEQB(vector, entries, entries)
			build.VPMOVMSKB(entries, rowBits)
			build.MOVL(rowBits, operand.Mem{Base: set, Index: word, Scale: wordSize, Disp: half * wordSize / 2})
		}
		build.ADDQ(operand.U8(2*avx2VectorSize), codes)
	})
	build.VZEROUPPER()
	build.RET()
}

// generateFindBounds writes the least and the greatest element in each lane of vectorCount vectors.
func generateFindBounds(name, elementType string, minimize, maximize func(...operand.Op)) {
	build.TEXT(name, build.NOSPLIT, "func(lanes, values *"+elementType+", vectorCount int)")
	build.Pragma("noescape")
	lanes, values, remaining := loadParameter("lanes"), loadParameter("values"), loadParameter("vectorCount")
	least, greatest := loadVector(operand.Mem{Base: values}), loadVector(operand.Mem{Base: values})
	build.Label("vector")
	vector := loadVector(operand.Mem{Base: values})
	minimize(vector, least, least)
	maximize(vector, greatest, greatest)
	build.ADDQ(operand.U8(avx2VectorSize), values)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("vector"))
	build.VMOVDQU(least, operand.Mem{Base: lanes})
	build.VMOVDQU(greatest, operand.Mem{Base: lanes, Disp: avx2VectorSize})
	build.VZEROUPPER()
	build.RET()
}
