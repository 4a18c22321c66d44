// Command codesum generates the AVX2 kernels of internal/numeric/codesum.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/numeric/codesum/kernel_amd64.s -stubs ../../../internal/numeric/codesum/kernel_amd64.go -pkg codesum

const (
	entrySize  = 64
	entryShift = 6
	vectorSize = 32
	sliceSize  = 256
	// groupSize rows share each iteration over the columns. It divides sliceSize.
	groupSize = 4
)

func main() {
	ConstraintExpr("!purego")
	emitSumEntries()
	emitLookUpLane()
	emitSumSquares()
	Generate()
}

func emitSumEntries() {
	TEXT("sumEntriesAVX2", NOSPLIT, "func(sums [][64]byte, entries [][256][8]uint64, codes [][256]byte)")
	Pragma("noescape")
	Doc("sumEntriesAVX2 is sumEntriesPortable without bounds checks. It rounds the rows up to a multiple of 4,",
		"so sums must be a nonempty prefix of a Block.")
	sums := Load(Param("sums").Base(), GP64())
	rowCount := Load(Param("sums").Len(), GP64())
	firstCodes := Load(Param("codes").Base(), GP64())
	bias := broadcastBias()

	Label("rows")
	var totals [groupSize][entrySize / vectorSize]reg.VecVirtual
	for row := range totals {
		for half := range totals[row] {
			totals[row][half] = YMM()
			VMOVDQA(bias, totals[row][half])
		}
	}
	entries := Load(Param("entries").Base(), GP64())
	columnCount := Load(Param("entries").Len(), GP64())
	codes := GP64()
	MOVQ(firstCodes, codes)
	JMP(LabelRef("next_column"))
	Label("columns")
	for row := range totals {
		offset := GP64()
		MOVBLZX(Mem{Base: codes, Disp: row}, offset.As32())
		SHLL(Imm(entryShift), offset.As32())
		for half, total := range totals[row] {
			VPADDQ(Mem{Base: entries, Index: offset, Scale: 1, Disp: half * vectorSize}, total, total)
		}
	}
	ADDQ(U32(256*entrySize), entries)
	ADDQ(U32(sliceSize), codes)
	Label("next_column")
	DECQ(columnCount)
	JGE(LabelRef("columns"))

	for row := range totals {
		for half, total := range totals[row] {
			VMOVDQU(total, Mem{Base: sums, Disp: row*entrySize + half*vectorSize})
		}
	}
	ADDQ(U32(groupSize*entrySize), sums)
	ADDQ(Imm(groupSize), firstCodes)
	SUBQ(Imm(groupSize), rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}

// broadcastBias returns 2^15 in every lane.
func broadcastBias() reg.VecVirtual {
	scalar := GP32()
	low := XMM()
	bias := YMM()
	MOVL(U32(0x8000_8000), scalar)
	VMOVD(scalar, low)
	VPBROADCASTD(low, bias)
	return bias
}
