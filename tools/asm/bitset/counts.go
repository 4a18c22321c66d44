package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateElementwise applies operation to size bytes, a positive multiple of the vector size.
func generateElementwise(name, elementType string, operation func(first, second, output operand.Op)) {
	build.TEXT(name, build.NOSPLIT, "func(output, first, second *"+elementType+", size int)")
	build.Pragma("noescape")
	output := loadParameter("output")
	first := loadParameter("first")
	second := loadParameter("second")
	size := loadParameter("size")
	offset := build.GP64()
	vector := build.YMM()
	build.XORQ(offset, offset)
	build.Label("vector")
	build.VMOVDQU(operand.Mem{Base: first, Index: offset, Scale: 1}, vector)
	operation(operand.Mem{Base: second, Index: offset, Scale: 1}, vector, vector)
	build.VMOVDQU(vector, operand.Mem{Base: output, Index: offset, Scale: 1})
	build.ADDQ(operand.U8(avx2VectorSize), offset)
	build.CMPQ(offset, size)
	build.JLT(operand.LabelRef("vector"))
	build.VZEROUPPER()
	build.RET()
}

// generateFindExcess implements bitset.FindExcess for a count that is a positive multiple of 8.
func generateFindExcess() {
	const laneCount, isGreater = 8, 0x1e
	build.TEXT(
		"findExcessAVX2",
		build.NOSPLIT,
		"func(hits, misses *uint16, odds *float32, scale, limit float32, count int) int",
	)
	build.Pragma("noescape")
	hits := loadParameter("hits")
	misses := loadParameter("misses")
	odds := loadParameter("odds")
	count := loadParameter("count")
	scale := emit.BroadcastParameter("scale")
	limit := emit.BroadcastParameter("limit")
	zero := newZeroVector()
	emitSearch(count, laneCount, func(index, laneBits reg.GPVirtual) {
		hitCounts := loadCounts(hits, index)
		missCounts := loadCounts(misses, index)
		expectedOdds := build.YMM()
		bound := build.YMM()
		surplus := build.YMM()
		build.VMULPS(operand.Mem{Base: odds, Index: index, Scale: 4}, scale, expectedOdds)
		build.VADDPS(hitCounts, missCounts, bound)
		build.VMULPS(expectedOdds, bound, bound)
		build.VMULPS(limit, bound, bound)
		build.VMULPS(expectedOdds, missCounts, surplus)
		build.VSUBPS(surplus, hitCounts, surplus)
		build.VMAXPS(zero, surplus, surplus)
		build.VMULPS(surplus, surplus, surplus)
		build.VCMPPS(operand.U8(isGreater), bound, surplus, surplus)
		build.VMOVMSKPS(surplus, laneBits.As32())
	})
}

// generateClearSmallShares zeroes blocks of 64 counts, up to the first that has a count above its limit.
// It returns that block's index, and one bit for each such count. count is a positive multiple of 64.
func generateClearSmallShares() {
	const laneCount, vectorCount, inOrder = 16, 4, 0xd8
	build.TEXT("clearSmallSharesAVX2", build.NOSPLIT,
		"func(counts, totals *uint16, shareAndMargin *[2]uint16, count int) (index int, isLarge uint64)")
	build.Pragma("noescape")
	counts := loadParameter("counts")
	totals := loadParameter("totals")
	parameters := loadParameter("shareAndMargin")
	count := loadParameter("count")
	share := build.YMM()
	margin := build.YMM()
	zero := newZeroVector()
	anySurplus := build.YMM()
	build.VPBROADCASTW(operand.Mem{Base: parameters}, share)
	build.VPBROADCASTW(operand.Mem{Base: parameters, Disp: 2}, margin)
	index := build.GP64()
	isLarge := build.GP64()
	build.XORQ(index, index)
	build.XORQ(isLarge, isLarge)
	addressVector := func(base reg.Register, vector int) operand.Mem {
		return operand.Mem{Base: base, Index: index, Scale: 2, Disp: vector * avx2VectorSize}
	}

	build.Label("block")
	var surpluses [vectorCount]reg.VecVirtual
	for vector := range surpluses {
		limits := build.YMM()
		surpluses[vector] = build.YMM()
		build.VPMULHUW(addressVector(totals, vector), share, limits)
		build.VPADDUSW(margin, limits, limits)
		build.VMOVDQU(addressVector(counts, vector), surpluses[vector])
		build.VPSUBUSW(limits, surpluses[vector], surpluses[vector])
	}
	build.VPOR(surpluses[0], surpluses[1], anySurplus)
	build.VPOR(surpluses[2], anySurplus, anySurplus)
	build.VPOR(surpluses[3], anySurplus, anySurplus)
	build.VPTEST(anySurplus, anySurplus)
	build.JNZ(operand.LabelRef("found"))
	for vector := range surpluses {
		build.VMOVDQU(zero, addressVector(counts, vector))
	}
	build.ADDQ(operand.U8(vectorCount*laneCount), index)
	build.CMPQ(index, count)
	build.JLT(operand.LabelRef("block"))
	build.JMP(operand.LabelRef("done"))

	build.Label("found")
	for half := range 2 {
		low := surpluses[2*half]
		high := surpluses[2*half+1]
		isWithin := build.GP64()
		build.VPCMPEQW(zero, low, low)
		build.VPCMPEQW(zero, high, high)
		build.VPACKSSWB(high, low, low)
		build.VPERMQ(operand.U8(inOrder), low, low)
		build.VPMOVMSKB(low, isWithin.As32())
		build.SHLQ(operand.U8(2*laneCount*half), isWithin)
		build.ORQ(isWithin, isLarge)
	}
	build.NOTQ(isLarge)
	build.Label("done")
	build.Store(index, build.Return("index"))
	build.Store(isLarge, build.Return("isLarge"))
	build.VZEROUPPER()
	build.RET()
}

// emitSearch returns the first index below count for which emitTest sets its bit of laneBits, or else count.
func emitSearch(count reg.Register, laneCount uint8, emitTest func(index, laneBits reg.GPVirtual)) {
	index := build.GP64()
	laneBits := build.GP64()
	build.XORQ(index, index)
	build.Label("vector")
	emitTest(index, laneBits)
	build.TESTQ(laneBits, laneBits)
	build.JNZ(operand.LabelRef("found"))
	build.ADDQ(operand.U8(laneCount), index)
	build.CMPQ(index, count)
	build.JLT(operand.LabelRef("vector"))
	build.JMP(operand.LabelRef("done"))
	build.Label("found")
	build.BSFQ(laneBits, laneBits)
	build.ADDQ(laneBits, index)
	build.Label("done")
	build.Store(index, build.ReturnIndex(0))
	build.VZEROUPPER()
	build.RET()
}

func loadCounts(counts, index reg.Register) reg.VecVirtual {
	vector := build.YMM()
	build.VPMOVZXWD(operand.Mem{Base: counts, Index: index, Scale: 2}, vector)
	build.VCVTDQ2PS(vector, vector)
	return vector
}

// generateMaximizeSurpluses implements bitset.MaximizeSurpluses. AVX2 has no minimum of 64-bit integers, but with a
// bias they are positive doubles in the same order. Bits below the bias are unaffected.
func generateMaximizeSurpluses() {
	const indexBits, bias = 9, 1 << 62
	build.TEXT("maximizeSurplusesAVX2", build.NOSPLIT,
		"func(results *[4]int64, prefixes *uint64, count int, rowWeights *[4]int64, parameters *[4]uint64)")
	build.Pragma("noescape")
	broadcastWord := func(source operand.Mem) reg.VecVirtual {
		vector := build.YMM()
		build.VPBROADCASTQ(source, vector)
		return vector
	}
	broadcastConstant := func(name string, value uint64) reg.VecVirtual {
		return broadcastWord(build.ConstData(name, operand.U64(value)))
	}
	prefixes, remaining := loadParameter("prefixes"), loadParameter("count")
	rowWeights, parameters := loadVector(
		operand.Mem{Base: loadParameter("rowWeights")},
	), operand.Mem{
		Base: loadParameter("parameters"),
	}
	hitWeight, rowMask := broadcastWord(parameters), broadcastWord(parameters.Offset(wordSize))
	hitShift, hitMultiplier := broadcastWord(
		parameters.Offset(2*wordSize),
	), broadcastWord(
		parameters.Offset(3*wordSize),
	)
	startBits, startStep := broadcastConstant("startBias", bias), broadcastConstant("startStep", 1)
	endBits := broadcastConstant("endBias", 2*bias+(1<<indexBits-1)<<indexBits)
	endStep := broadcastConstant("endStep", 1<<indexBits)
	lowest, best := broadcastConstant("highestSurplus", bias+bias/2), broadcastConstant("zeroSurplus", bias)

	build.Label("prefix")
	surplus, hits := broadcastWord(operand.Mem{Base: prefixes}), build.YMM()
	build.VPSRLVQ(hitShift, surplus, hits)
	build.VPMULUDQ(hitMultiplier, hits, hits)
	build.VPSRLQ(operand.U8(32), hits, hits)
	build.VPMULDQ(hitWeight, hits, hits)
	build.VPAND(rowMask, surplus, surplus)
	build.VPMULDQ(rowWeights, surplus, surplus)
	build.VPADDQ(hits, surplus, surplus)
	build.VPSLLQ(operand.U8(2*indexBits), surplus, surplus)
	build.VPADDQ(startBits, surplus, hits)
	build.VMINPD(hits, lowest, lowest)
	build.VPADDQ(endBits, surplus, surplus)
	build.VPSUBQ(lowest, surplus, surplus)
	build.VMAXPD(surplus, best, best)
	build.VPSUBQ(startStep, startBits, startBits)
	build.VPSUBQ(endStep, endBits, endBits)
	build.ADDQ(operand.U8(wordSize), prefixes)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("prefix"))
	build.VMOVDQU(best, operand.Mem{Base: loadParameter("results")})
	build.VZEROUPPER()
	build.RET()
}
