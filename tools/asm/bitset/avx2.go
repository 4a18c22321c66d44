package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneSize       = 16
	avx2VectorSize = 2 * laneSize
	// partitionVectorCount vectors of codes need 12 of the 16 registers.
	partitionVectorCount = 4
)

// declareLaneTable declares a vector whose two lanes hold getEntry(0) to getEntry(15).
func declareLaneTable(name string, getEntry func(nibble uint8) int) operand.Mem {
	entries := make([]byte, avx2VectorSize)
	for index := range entries {
		entries[index] = byte(getEntry(uint8(index % laneSize)))
	}
	return build.ConstData(name, operand.String(entries))
}

func newZeroVector() reg.VecVirtual {
	vector := build.YMM()
	build.VPXOR(vector, vector, vector)
	return vector
}

func loadVector(source operand.Mem) reg.VecVirtual {
	vector := build.YMM()
	build.VMOVDQU(source, vector)
	return vector
}

func loadNibbles(source, nibbleMask operand.Mem) (low, high reg.VecVirtual) {
	low = build.YMM()
	build.VMOVDQU(source, low)
	return splitNibbles(low, build.YMM(), nibbleMask)
}

// splitNibbles moves the high nibbles of low to high, and returns both.
func splitNibbles(low, high reg.VecVirtual, nibbleMask operand.Mem) (_, _ reg.VecVirtual) {
	build.VPSRLQ(operand.U8(4), low, high)
	build.VPAND(nibbleMask, low, low)
	build.VPAND(nibbleMask, high, high)
	return low, high
}

// generatePartitionAVX2 translates 128 codes at a time, then writes two words of every set.
func generatePartitionAVX2(nibbleMask operand.Mem) {
	const codeCount = partitionVectorCount * avx2VectorSize
	build.TEXT(
		"partitionAVX2",
		build.NOSPLIT,
		"func(sets *uint64, codes *byte, steps *[3]uint64, stepCount, wordCount, setCount int)",
	)
	build.Pragma("noescape")
	sets := loadParameter("sets")
	codes := loadParameter("codes")
	wordCount := loadParameter("wordCount")
	remaining := loadParameter("wordCount")

	build.Label("block")
	bins := emitTranslation(codes, nibbleMask)
	bin := newZeroVector()
	minusOne := build.YMM()
	output := build.GP64()
	setCount := loadParameter("setCount")
	build.VPCMPEQB(bin, bin, minusOne)
	build.MOVQ(sets, output)
	build.Label("set")
	for index := range bins {
		isEqual := build.YMM()
		rowBits := build.GP32()
		build.VPCMPEQB(bin, bins[index], isEqual)
		build.VPMOVMSKB(isEqual, rowBits)
		build.MOVL(rowBits, operand.Mem{Base: output, Disp: index * avx2VectorSize / 8})
	}
	build.LEAQ(operand.Mem{Base: output, Index: wordCount, Scale: wordSize}, output)
	build.VPSUBB(minusOne, bin, bin)
	build.DECQ(setCount)
	build.JNZ(operand.LabelRef("set"))

	build.ADDQ(operand.U32(codeCount), codes)
	build.ADDQ(operand.U32(codeCount/8), sets)
	build.SUBQ(operand.U32(codeCount/8/wordSize), remaining)
	build.JGT(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
}

// generatePartitionIntervals implements bitset.PartitionIntervals for 512 codes at a time, which fill one cache
// line of every set. It first writes the rows above each set, and then keeps those that the next set lacks.
func generatePartitionIntervals() {
	const vectorCount, lineSize = 8, 64
	build.TEXT("partitionIntervalsAVX2", build.NOSPLIT,
		"func(sets *uint64, codes, lastCodes *byte, boundCount, wordCount int)")
	build.Pragma("noescape")
	sets, codes, lastCodes := loadParameter("sets"), loadParameter("codes"), loadParameter("lastCodes")
	boundCount, wordCount := loadParameter("boundCount"), loadParameter("wordCount")
	signBits := loadVector(declareLaneTable("signBits", func(uint8) int { return 0x80 }))
	emitSetLoop := func(label string, start operand.Mem, emitBody func(output operand.Mem, index reg.Register)) {
		output, index := build.GP64(), build.GP64()
		build.LEAQ(start, output)
		build.XORQ(index, index)
		build.Label(label)
		emitBody(operand.Mem{Base: output}, index)
		build.LEAQ(operand.Mem{Base: output, Index: wordCount, Scale: wordSize}, output)
		build.INCQ(index)
		build.CMPQ(index, boundCount)
		build.JLT(operand.LabelRef(label))
	}

	// The sets of the next call mostly follow these.
	featureSize := build.GP64()
	build.LEAQ(operand.Mem{Base: boundCount, Disp: 1}, featureSize)
	build.IMULQ(wordCount, featureSize)
	build.SHLQ(operand.U8(3), featureSize)
	remaining := loadParameter("wordCount")
	build.Label("block")
	build.PREFETCHT0(operand.Mem{Base: sets, Index: featureSize, Scale: 1})
	for half := range 2 {
		var vectors [vectorCount]reg.VecVirtual
		for index := range vectors {
			vectors[index] = build.YMM()
			build.VPXOR(operand.Mem{Base: codes, Disp: index * avx2VectorSize}, signBits, vectors[index])
		}
		build.ADDQ(operand.U32(vectorCount*avx2VectorSize), codes)
		start := operand.Mem{Base: sets, Index: wordCount, Scale: wordSize, Disp: half * avx2VectorSize}
		emitSetLoop(fmt.Sprint("bound", half), start, func(output operand.Mem, index reg.Register) {
			bound := build.YMM()
			if half == 0 {
				build.PREFETCHT0(output.Idx(featureSize, 1))
			}
			build.VPBROADCASTB(operand.Mem{Base: lastCodes, Index: index, Scale: 1}, bound)
			build.VPXOR(signBits, bound, bound)
			for index, vector := range vectors {
				isAbove, rowBits := build.YMM(), build.GP32()
				build.VPCMPGTB(bound, vector, isAbove)
				build.VPMOVMSKB(isAbove, rowBits)
				build.MOVL(rowBits, output.Offset(index*avx2VectorSize/8))
			}
		})
	}
	build.ADDQ(operand.U8(lineSize), sets)
	build.SUBQ(operand.U8(lineSize/wordSize), remaining)
	build.JGT(operand.LabelRef("block"))

	build.Load(build.Param("sets"), sets)
	build.MOVQ(wordCount, remaining)
	build.Label("vector")
	previous := newZeroVector()
	build.VPCMPEQB(previous, previous, previous)
	emitSetLoop("set", operand.Mem{Base: sets}, func(output operand.Mem, _ reg.Register) {
		next := loadVector(output.Idx(wordCount, wordSize))
		build.VPXOR(next, previous, previous)
		build.VMOVDQU(previous, output)
		build.VMOVDQA(next, previous)
	})
	build.ADDQ(operand.U8(avx2VectorSize), sets)
	build.SUBQ(operand.U8(avx2VectorSize/wordSize), remaining)
	build.JGT(operand.LabelRef("vector"))
	build.VZEROUPPER()
	build.RET()
}

// generateSelectRangeAVX2 selects the codes that exceed bounds[0] by at most bounds[1].
func generateSelectRangeAVX2() {
	build.TEXT("selectRangeAVX2", build.NOSPLIT, "func(set *uint64, codes *byte, bounds *[2]byte, wordCount int)")
	build.Pragma("noescape")
	set := loadParameter("set")
	codes := loadParameter("codes")
	bounds := loadParameter("bounds")
	remaining := loadParameter("wordCount")
	low := build.YMM()
	maxOffset := build.YMM()
	build.VPBROADCASTB(operand.Mem{Base: bounds}, low)
	build.VPBROADCASTB(operand.Mem{Base: bounds, Disp: 1}, maxOffset)
	build.Label("word")
	build.PREFETCHT0(operand.Mem{Base: codes, Disp: prefetchDistance})
	for half := range 2 {
		offsets := build.YMM()
		isInside := build.YMM()
		rowBits := build.GP32()
		build.VMOVDQU(operand.Mem{Base: codes, Disp: half * avx2VectorSize}, offsets)
		build.VPSUBB(low, offsets, offsets)
		build.VPMINUB(maxOffset, offsets, isInside)
		build.VPCMPEQB(offsets, isInside, isInside)
		build.VPMOVMSKB(isInside, rowBits)
		build.MOVL(rowBits, operand.Mem{Base: set, Disp: half * wordSize / 2})
	}
	build.ADDQ(operand.U8(2*avx2VectorSize), codes)
	build.ADDQ(operand.U8(wordSize), set)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("word"))
	build.VZEROUPPER()
	build.RET()
}

// generateLookups translates 128 codes at a time. emitOutput writes one vector of entries, and advances output.
func generateLookups(
	name, outputType string,
	nibbleMask operand.Mem,
	emitOutput func(output reg.Register, entries reg.VecVirtual),
) {
	const codeCount = partitionVectorCount * avx2VectorSize
	build.TEXT(
		name,
		build.NOSPLIT,
		"func(output *"+outputType+", codes *byte, steps *[3]uint64, stepCount, codeCount int)",
	)
	build.Pragma("noescape")
	output := loadParameter("output")
	codes := loadParameter("codes")
	remaining := loadParameter("codeCount")
	build.Label("block")
	for offset := 0; offset < codeCount; offset += vectorSize {
		build.PREFETCHT0(operand.Mem{Base: codes, Disp: prefetchDistance + offset})
	}
	for _, entries := range emitTranslation(codes, nibbleMask) {
		emitOutput(output, entries)
	}
	build.ADDQ(operand.U32(codeCount), codes)
	build.SUBQ(operand.U32(codeCount), remaining)
	build.JGT(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
}

func emitStoreBytes(output reg.Register, values reg.VecVirtual) {
	build.VMOVDQU(values, operand.Mem{Base: output})
	build.ADDQ(operand.U8(avx2VectorSize), output)
}

// emitTranslation applies the steps that bitset.appendLookupSteps describes.
func emitTranslation(codes reg.Register, nibbleMask operand.Mem) (bins [partitionVectorCount]reg.VecVirtual) {
	var low, high [partitionVectorCount]reg.VecVirtual
	for index := range bins {
		low[index], high[index] = loadNibbles(operand.Mem{Base: codes, Disp: index * avx2VectorSize}, nibbleMask)
		bins[index] = newZeroVector()
	}
	step := loadParameter("steps")
	stepCount := loadParameter("stepCount")
	differences := build.YMM()
	threshold := build.YMM()
	build.Label("step")
	build.VBROADCASTI128(operand.Mem{Base: step}, differences)
	build.VPBROADCASTB(operand.Mem{Base: step, Disp: laneSize}, threshold)
	for index := range bins {
		control := build.YMM()
		build.VPCMPGTB(high[index], threshold, control)
		build.VPOR(low[index], control, control)
		build.VPSHUFB(control, differences, control)
		build.VPXOR(control, bins[index], bins[index])
	}
	build.ADDQ(operand.U8(laneSize+wordSize), step)
	build.DECQ(stepCount)
	build.JNZ(operand.LabelRef("step"))
	return bins
}

// generateSumIntersectionsAVX2 looks up 4 + count for each low nibble and 4 - count for each high
// one, so that one sum of absolute differences yields each word's bit count.
func generateSumIntersectionsAVX2(nibbleMask operand.Mem) {
	lowTable := declareLaneTable("lowNibbleCounts", func(nibble uint8) int { return 4 + bits.OnesCount8(nibble) })
	highTable := declareLaneTable("highNibbleCounts", func(nibble uint8) int { return 4 - bits.OnesCount8(nibble) })
	emitSumFunction(
		"sumIntersectionsAVX2",
		[]int{4, 3, 2, 1},
		func(sums reg.Register, pointers []reg.Register, mask, weights, setSize reg.Register) {
			totals := make([]splitTotal, len(pointers))
			for index := range totals {
				totals[index] = splitTotal{newZeroVector(), newZeroVector()}
			}
			lowCounts := build.YMM()
			highCounts := build.YMM()
			offset := build.GP64()
			build.VMOVDQU(lowTable, lowCounts)
			build.VMOVDQU(highTable, highCounts)
			weightVector := operand.Mem{Base: weights, Index: offset, Scale: 1}
			emitWeightLoops(fmt.Sprint(len(pointers)), weightVector, setSize, func(isWide bool) {
				lowMask, highMask := loadNibbles(operand.Mem{Base: mask, Index: offset, Scale: 1}, nibbleMask)
				lowWeights := build.YMM()
				highWeights := build.YMM()
				build.VMOVDQU(weightVector, lowWeights)
				if isWide {
					build.VPSRLQ(operand.U8(32), lowWeights, highWeights)
				}
				for index, total := range totals {
					counts := emitBitCounts(
						operand.Mem{Base: pointers[index], Index: offset, Scale: 1},
						lowMask,
						highMask,
						lowCounts,
						highCounts,
					)
					if isWide {
						emitMultiplyAdd(total.high, counts, highWeights, build.YMM())
					}
					emitMultiplyAdd(total.low, counts, lowWeights, counts)
				}
			})
			for index, total := range totals {
				total.storeSum(operand.Mem{Base: sums, Disp: index * wordSize})
			}
		},
	)
}

// emitWeightLoops advances the index of weights from 0 to setSize. It runs the cheaper body until
// it meets a weight of more than 32 bits.
func emitWeightLoops(labelSuffix string, weights operand.Mem, setSize reg.Register, emitBody func(isWide bool)) {
	narrow := "narrow" + labelSuffix
	wide := "wide" + labelSuffix
	done := "done" + labelSuffix
	emitIteration := func(label string) {
		emitBody(label == wide)
		build.ADDQ(operand.U8(avx2VectorSize), weights.Index)
		build.CMPQ(weights.Index, setSize)
		build.JLT(operand.LabelRef(label))
	}
	build.XORQ(weights.Index, weights.Index)
	build.Label(narrow)
	highBits := build.GP32()
	build.MOVL(weights.Offset(wordSize/2), highBits)
	for offset := wordSize; offset < avx2VectorSize; offset += wordSize {
		build.ORL(weights.Offset(offset+wordSize/2), highBits)
	}
	build.JNZ(operand.LabelRef(wide))
	emitIteration(narrow)
	build.JMP(operand.LabelRef(done))
	build.Label(wide)
	emitIteration(wide)
	build.Label(done)
}

func emitBitCounts(set operand.Mem, lowMask, highMask, lowCounts, highCounts reg.VecVirtual) reg.VecVirtual {
	low := build.YMM()
	high := build.YMM()
	build.VMOVDQU(set, low)
	build.VPSRLQ(operand.U8(4), low, high)
	build.VPAND(lowMask, low, low)
	build.VPAND(highMask, high, high)
	build.VPSHUFB(low, lowCounts, low)
	build.VPSHUFB(high, highCounts, high)
	build.VPSADBW(low, high, low)
	return low
}

func emitMultiplyAdd(total, counts, weights, product reg.VecVirtual) {
	build.VPMULUDQ(weights, counts, product)
	build.VPADDQ(product, total, total)
}

// splitTotal accumulates the products with each half of the weights, because AVX2 multiplies only
// 32-bit factors.
type splitTotal struct{ low, high reg.VecVirtual }

func (t splitTotal) storeSum(output operand.Mem) {
	build.VPSLLQ(operand.U8(32), t.high, t.high)
	build.VPADDQ(t.high, t.low, t.low)
	build.VEXTRACTI128(operand.U8(1), t.low, t.high.AsX())
	build.VPADDQ(t.high.AsX(), t.low.AsX(), t.low.AsX())
	build.VPSRLDQ(operand.U8(wordSize), t.low.AsX(), t.high.AsX())
	build.VPADDQ(t.high.AsX(), t.low.AsX(), t.low.AsX())
	build.VMOVQ(t.low.AsX(), output)
}
