// Command codesum generates the vector kernels of internal/numeric/codesum.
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
)

func main() {
	ConstraintExpr("!purego")
	emitSumEntries("AVX2", YMM, 4)
	emitSumEntries("AVX512", ZMM, 8)
	emitLookUpLane()
	emitSumSquares()
	Generate()
}

// groupSize rows share each iteration over the columns. It divides sliceSize.
func emitSumEntries(suffix string, newVector func() reg.VecVirtual, groupSize int) {
	TEXT("sumEntries"+suffix, NOSPLIT, "func(sums [][64]byte, entries [][256][8]uint64, codes [][256]byte)")
	Pragma("noescape")
	Doc("sumEntries"+suffix+" is sumEntriesPortable without bounds checks. It rounds the rows up to whole groups,",
		"so sums must be a nonempty prefix of a Block.")
	sums := Load(Param("sums").Base(), GP64())
	rowCount := Load(Param("sums").Len(), GP64())
	firstCodes := Load(Param("codes").Base(), GP64())
	bias := broadcastBias(newVector())
	size := int(bias.Size())

	Label("rows")
	totals := make([][]reg.VecVirtual, groupSize)
	for row := range totals {
		totals[row] = make([]reg.VecVirtual, entrySize/size)
		for half := range totals[row] {
			totals[row][half] = newVector()
			VMOVAPS(bias, totals[row][half])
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
			VPADDQ(Mem{Base: entries, Index: offset, Scale: 1, Disp: half * size}, total, total)
		}
	}
	ADDQ(U32(256*entrySize), entries)
	ADDQ(U32(sliceSize), codes)
	Label("next_column")
	DECQ(columnCount)
	JGE(LabelRef("columns"))

	for row := range totals {
		for half, total := range totals[row] {
			VMOVUPS(total, Mem{Base: sums, Disp: row*entrySize + half*size})
		}
	}
	ADDQ(U32(groupSize*entrySize), sums)
	ADDQ(U8(groupSize), firstCodes)
	SUBQ(U8(groupSize), rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}

// broadcastBias returns 2^15 in every lane.
func broadcastBias(bias reg.VecVirtual) reg.VecVirtual {
	scalar := GP32()
	low := XMM()
	MOVL(U32(0x8000_8000), scalar)
	VMOVD(scalar, low)
	VPBROADCASTD(low, bias)
	return bias
}
