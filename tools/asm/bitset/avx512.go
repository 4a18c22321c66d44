package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorSize     = 64
	wordSize       = 8
	blockWordCount = vectorSize / wordSize
)

// generatePartitionAVX512 translates 512 codes at a time, then writes one cache line of every set.
func generatePartitionAVX512() {
	build.TEXT(
		"partitionAVX512",
		build.NOSPLIT,
		"func(sets *uint64, codes *byte, binOfCode *[256]byte, wordCount, setCount int)",
	)
	build.Pragma("noescape")
	sets := loadParameter("sets")
	codes := loadParameter("codes")
	table := loadParameter("binOfCode")
	wordCount := loadParameter("wordCount")
	setCount := loadParameter("setCount")
	remaining := loadParameter("wordCount")
	var quarters [4]reg.VecVirtual
	for index := range quarters {
		quarters[index] = build.ZMM()
		build.VMOVDQU64(operand.Mem{Base: table, Disp: index * vectorSize}, quarters[index])
	}

	build.Label("block")
	var bins [blockWordCount]reg.VecVirtual
	for index := range bins {
		upper := build.ZMM()
		isUpper := build.K()
		bins[index] = build.ZMM()
		build.VMOVDQU64(operand.Mem{Base: codes, Disp: index * vectorSize}, upper)
		build.VMOVDQA64(upper, bins[index])
		build.VPMOVB2M(upper, isUpper)
		build.VPERMI2B(quarters[1], quarters[0], bins[index])
		build.VPERMI2B(quarters[3], quarters[2], upper)
		build.VPBLENDMB(upper, bins[index], isUpper, bins[index])
	}
	bin := build.GP64()
	output := build.GP64()
	broadcast := build.ZMM()
	build.XORQ(bin, bin)
	build.MOVQ(sets, output)
	build.Label("set")
	build.VPBROADCASTB(bin.As32(), broadcast)
	for index := range bins {
		isEqual := build.K()
		build.VPCMPEQB(broadcast, bins[index], isEqual)
		build.KMOVQ(isEqual, operand.Mem{Base: output, Disp: index * wordSize})
	}
	build.LEAQ(operand.Mem{Base: output, Index: wordCount, Scale: wordSize}, output)
	build.INCQ(bin)
	build.CMPQ(bin, setCount)
	build.JLT(operand.LabelRef("set"))

	build.ADDQ(operand.U32(blockWordCount*vectorSize), codes)
	build.ADDQ(operand.U32(vectorSize), sets)
	build.SUBQ(operand.U32(blockWordCount), remaining)
	build.JGT(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
}

// generateSumIntersectionsAVX512 handles four sets at a time, which share the loads of mask and weights.
func generateSumIntersectionsAVX512() {
	emitSumFunction(
		"sumIntersectionsAVX512",
		[]int{4, 1},
		func(sums reg.Register, pointers []reg.Register, mask, weights, setSize reg.Register) {
			for index, total := range emitWeightedCounts(pointers, mask, weights, setSize) {
				emitHorizontalSum(total, operand.Mem{Base: sums, Disp: index * wordSize})
			}
		},
	)
}

// emitWeightedCounts returns the lane totals of the sets at pointers.
func emitWeightedCounts(pointers []reg.Register, mask, weights, setSize reg.Register) []reg.VecVirtual {
	totals := make([]reg.VecVirtual, len(pointers))
	for index := range totals {
		totals[index] = build.ZMM()
		build.VPXORQ(totals[index], totals[index], totals[index])
	}
	offset := build.GP64()
	maskVector := build.ZMM()
	weightVector := build.ZMM()
	loop := fmt.Sprint("loop", len(pointers))
	build.XORQ(offset, offset)
	build.Label(loop)
	build.VMOVDQU64(operand.Mem{Base: mask, Index: offset, Scale: 1}, maskVector)
	build.VMOVDQU64(operand.Mem{Base: weights, Index: offset, Scale: 1}, weightVector)
	for index, total := range totals {
		counts := build.ZMM()
		build.VPANDQ(operand.Mem{Base: pointers[index], Index: offset, Scale: 1}, maskVector, counts)
		build.VPOPCNTQ(counts, counts)
		build.VPMADD52LUQ(weightVector, counts, total)
	}
	build.ADDQ(operand.U8(vectorSize), offset)
	build.CMPQ(offset, setSize)
	build.JLT(operand.LabelRef(loop))
	return totals
}

func emitHorizontalSum(total reg.VecVirtual, output operand.Mem) {
	rotated := build.ZMM()
	for _, laneCount := range []uint8{4, 2, 1} {
		build.VALIGNQ(operand.U8(laneCount), total, total, rotated)
		build.VPADDQ(rotated, total, total)
	}
	build.VMOVQ(total.AsX(), output)
}
