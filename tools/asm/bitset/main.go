// Command bitset generates the assembly kernels of internal/numeric/bitset.
package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

//go:generate go run . -out ../../../internal/numeric/bitset/kernels_amd64.s -stubs ../../../internal/numeric/bitset/kernels_amd64.go -pkg bitset

func main() {
	build.ConstraintExpr("!purego")
	generatePartitionAVX512()
	generateSumIntersectionsAVX512()
	nibbleMask := declareLaneTable("nibbleMask", func(uint8) int { return 0x0f })
	generatePartitionAVX2(nibbleMask)
	generateSumIntersectionsAVX2(nibbleMask)
	generateLookups("addLookupsAVX2", "uint16", nibbleMask, emitAddBytes)
	generateLookups("translateAVX2", "byte", nibbleMask, emitStoreBytes)
	generateSelectRangeAVX2()
	generateListRowsBMI1()
	generateCountByClass(tileSize)
	generateCountByClass(tileSize / 4)
	generateCountInterleaved()
	generateGatherCodes()
	generateSumByCode()
	generateNarrowCounts()
	generateMaximizeSurpluses()
	generateListRowsAVX2()
	generatePartitionIntervals()
	generateInterleaveAdjacent()
	counter := emit.NewBitCounter()
	generateTransposeBits(counter)
	generateSumRows(counter)
	generateElementwise(
		"subtractCountsAVX2",
		"uint16",
		func(second, first, output operand.Op) { build.VPSUBW(second, first, output) },
	)
	generateElementwise(
		"addCountsAVX2",
		"uint16",
		func(first, second, output operand.Op) { build.VPADDW(first, second, output) },
	)
	generateElementwise("intersectAVX2", "uint64", build.VPAND)
	generateElementwise("uniteAVX2", "uint64", build.VPOR)
	generateFindExcess()
	generateClearSmallShares()
	generateFindRepeats()
	generateInterleaveColumns()
	generateGatherRows()
	generateSelectRangeAVX512()
	generateListRows()
	generateAddLookupsAVX512()
	generateSelectMembers(nibbleMask)
	generateFindBounds("findBounds8AVX2", "byte", build.VPMINUB, build.VPMAXUB)
	generateFindBounds("findBounds16AVX2", "uint16", build.VPMINUW, build.VPMAXUW)
	generateFindBounds("findBounds32AVX2", "uint32", build.VPMINUD, build.VPMAXUD)
	build.Generate()
}

// prefetchDistance covers the latency of memory in a sequential pass. On a busy machine, a batch leaves the shared
// cache between its passes, and the processor follows neither short nor interleaved streams.
const prefetchDistance = 1024

func loadParameter(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// emitSumFunction processes the sets in groups of the given widths, in decreasing order. sumGroup
// writes to sums one total for each of pointers.
func emitSumFunction(
	name string,
	widths []int,
	sumGroup func(sums reg.Register, pointers []reg.Register, mask, weights, setSize reg.Register),
) {
	build.TEXT(name, build.NOSPLIT, "func(sums, sets, mask, weights *uint64, wordCount, stride, setCount int)")
	build.Pragma("noescape")
	sums := loadParameter("sums")
	sets := loadParameter("sets")
	mask := loadParameter("mask")
	weights := loadParameter("weights")
	setSize := loadParameter("wordCount")
	stride := loadParameter("stride")
	remaining := loadParameter("setCount")
	build.SHLQ(operand.U8(3), setSize)
	emitGroupLoops(remaining, widths, func(width int) {
		pointers := make([]reg.Register, width)
		for index := range pointers {
			pointers[index] = build.GP64()
			build.MOVQ(sets, pointers[index])
			build.LEAQ(operand.Mem{Base: sets, Index: stride, Scale: wordSize}, sets)
		}
		sumGroup(sums, pointers, mask, weights, setSize)
		build.ADDQ(operand.U8(width*wordSize), sums)
	})
	build.VZEROUPPER()
	build.RET()
}

// emitGroupLoops counts remaining down to zero in groups of the given widths, in decreasing order.
func emitGroupLoops(remaining reg.Register, widths []int, emitGroup func(width int)) {
	for _, width := range widths {
		start := fmt.Sprint("start", width)
		end := fmt.Sprint("end", width)
		build.Label(start)
		build.CMPQ(remaining, operand.U8(width))
		build.JLT(operand.LabelRef(end))
		emitGroup(width)
		build.SUBQ(operand.U8(width), remaining)
		build.JMP(operand.LabelRef(start))
		build.Label(end)
	}
}
