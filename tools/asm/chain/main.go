// Command chain generates the vector kernels of the sampler in internal/numeric/chain.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

//go:generate go run . -out ../../../internal/numeric/chain/kernels_amd64.s -stubs ../../../internal/numeric/chain/kernels_amd64.go -pkg chain

// These repeat the constants of kernels.go.
const (
	vectorSize                     = 256
	blockShift, noiseShift         = 2, 1
	minScaleOutput, maxScaleOutput = -5171, 739
	cellCount                      = 16_384
	registerSize                   = 32
)

func main() {
	ConstraintExpr("!purego")
	emitSumBlocks()
	emitKeepBestChoice()
	emitDrawCells()
	emitLookUpFeatures()
	emitPrefetchOperands()
	emitSumBlocksAVX512()
	emitSearchFeatures()
	Generate()
}

// declareConstant declares a vector of copies of value.
func declareConstant(name string, value int) Mem {
	return emit.DeclareWords(name, func(int) int { return value })
}

func loadVector(source Op) reg.VecVirtual {
	vector := YMM()
	VMOVDQU(source, vector)
	return vector
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func emitReturn() {
	VZEROUPPER()
	RET()
}

func emitSumBlocks() {
	TEXT(
		"sumBlocksAVX2",
		NOSPLIT,
		"func(outputs *[128]int16, features [][128]int16, terms [][2]int32, intercept int16)",
	)
	Pragma("noescape")
	outputs, features := loadPointer("outputs"), Load(Param("features").Base(), GP64())
	intercept := emit.BroadcastWordParameter("intercept")
	for offset := 0; offset < vectorSize; offset += registerSize {
		VMOVDQU(intercept, outputs.Offset(offset))
	}
	emit.SumByteBlocks(features, "terms", 1, func(_ Mem, sums []reg.VecVirtual) {
		for index, sum := range sums {
			VPSRAW(Imm(blockShift), sum, sum)
			VPADDSW(outputs.Offset(index*registerSize), sum, sum)
			VMOVDQU(sum, outputs.Offset(index*registerSize))
		}
	})
	emitReturn()
}

// emitRowLoop emits body for each stepSize bytes of a vector. offset is that of their first byte.
func emitRowLoop(stepSize int, body func(offset reg.Register)) {
	offset := GP64()
	XORQ(offset, offset)
	Label("rows")
	body(offset)
	ADDQ(U32(stepSize), offset)
	CMPQ(offset, U32(vectorSize))
	JL(LabelRef("rows"))
}

func addNoise(logits, noise Mem) reg.VecVirtual {
	score := loadVector(noise)
	VPSRAW(Imm(noiseShift), score, score)
	VPADDSW(logits, score, score)
	return score
}

func emitKeepBestChoice() {
	TEXT("keepBestChoiceAVX2", NOSPLIT, "func(choices, scores, logits, noise *[128]int16, code int16)")
	Pragma("noescape")
	choices, scores := loadPointer("choices"), loadPointer("scores")
	logits, noise := loadPointer("logits"), loadPointer("noise")
	code := emit.BroadcastWordParameter("code")
	emitRowLoop(registerSize, func(offset reg.Register) {
		score, best := addNoise(logits.Idx(offset, 1), noise.Idx(offset, 1)), loadVector(scores.Idx(offset, 1))
		isBetter, choice := YMM(), loadVector(choices.Idx(offset, 1))
		VPCMPGTW(best, score, isBetter)
		VPMAXSW(best, score, score)
		VPBLENDVB(isBetter, code, choice, choice)
		VMOVDQU(score, scores.Idx(offset, 1))
		VMOVDQU(choice, choices.Idx(offset, 1))
	})
	emitReturn()
}

// emitDrawCells applies each step to all of a vector's registers in turn, because the steps form one long dependency chain.
func emitDrawCells() {
	minScale, maxScale := declareConstant("minScale", minScaleOutput), declareConstant("maxScale", maxScaleOutput)
	center := declareConstant("center", (minScaleOutput+maxScaleOutput)/2)
	constant, linear := declareConstant("constant", 28_571), declareConstant("linear", 4961)
	quadratic := declareConstant("quadratic", 429)
	middleCell, lastCell := declareConstant("middleCell", cellCount/2), declareConstant("lastCell", cellCount-1)
	missingCell := declareConstant("missingCell", cellCount)
	TEXT("drawCellsAVX2", NOSPLIT, "func(cells *[128]int16, outputs *[3][128]int16, noise, missingNoise *[128]int16)")
	Pragma("noescape")
	cells, outputs := loadPointer("cells"), loadPointer("outputs")
	noise, missingNoise := loadPointer("noise"), loadPointer("missingNoise")
	values := make([]reg.VecVirtual, vectorSize/registerSize)
	visitRegisters := func(emitStep func(value reg.VecVirtual, offset int)) {
		for index, value := range values {
			emitStep(value, index*registerSize)
		}
	}
	applyConstant := func(instruction func(...Op), address Mem) {
		operand := loadVector(address)
		visitRegisters(func(value reg.VecVirtual, _ int) { instruction(operand, value, value) })
	}
	for index := range values {
		values[index] = loadVector(outputs.Offset(vectorSize + index*registerSize))
	}
	applyConstant(VPMAXSW, minScale)
	applyConstant(VPMINSW, maxScale)
	applyConstant(VPSUBW, center)
	visitRegisters(func(value reg.VecVirtual, _ int) {
		slope := YMM()
		VPSLLW(Imm(3), value, value)
		VPMULHRSW(quadratic, value, slope)
		VPADDW(linear, slope, slope)
		VPMULHRSW(slope, value, value)
	})
	applyConstant(VPADDW, constant)
	for range 4 {
		visitRegisters(func(value reg.VecVirtual, _ int) { VPMULHRSW(value, value, value) })
	}
	visitRegisters(func(value reg.VecVirtual, offset int) {
		VPMULHRSW(noise.Offset(offset), value, value)
		VPADDSW(outputs.Offset(offset), value, value)
	})
	applyConstant(VPADDSW, middleCell)
	applyConstant(VPMINSW, lastCell)
	zero := YMM()
	VPXOR(zero, zero, zero)
	visitRegisters(func(value reg.VecVirtual, offset int) {
		lowestCell := addNoise(outputs.Offset(2*vectorSize+offset), missingNoise.Offset(offset))
		VPCMPGTW(zero, lowestCell, lowestCell)
		VPAND(missingCell, lowestCell, lowestCell)
		VPMAXSW(lowestCell, value, value)
		VMOVDQU(value, cells.Offset(offset))
	})
	emitReturn()
}

// emitLookUpFeatures uses scalar loads, which are faster than a gather.
func emitLookUpFeatures() {
	const laneRowCount, pairCount = 8, 3
	TEXT(
		"lookUpFeaturesAVX2",
		NOSPLIT,
		"func(codes *[128]byte, features *[3][128]int16, cells *[128]int16, cellCodes *[16385]byte, table *[256][4]int16)",
	)
	Pragma("noescape")
	codes, features, cells := loadPointer("codes"), loadPointer("features"), loadPointer("cells")
	cellCodes, table := loadPointer("cellCodes"), loadPointer("table")
	emitRowLoop(registerSize, func(offset reg.Register) {
		loadEntry := func(row int) reg.VecVirtual {
			index, entry := GP64(), YMM()
			MOVWLZX(cells.Idx(offset, 1).Offset(2*row), index.As32())
			MOVBLZX(cellCodes.Idx(index, 1), index.As32())
			VPBROADCASTQ(table.Idx(index, 8), entry)
			return entry
		}
		// loadEntries returns the entries of a row of each lane.
		loadEntries := func(row int) reg.VecVirtual {
			entries := loadEntry(row)
			VPBLENDD(Imm(0xf0), loadEntry(row+laneRowCount), entries, entries)
			return entries
		}
		var twoRows [laneRowCount / 2]reg.VecVirtual
		for index := range twoRows {
			twoRows[index] = loadEntries(2 * index)
			VPUNPCKLWD(loadEntries(2*index+1), twoRows[index], twoRows[index])
		}
		for half, interleave := range []func(...Op){VPUNPCKLDQ, VPUNPCKHDQ} {
			first, second := YMM(), YMM()
			interleave(twoRows[1], twoRows[0], first)
			interleave(twoRows[3], twoRows[2], second)
			for index, join := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
				words := YMM()
				join(second, first, words)
				if pair := 2*half + index; pair < pairCount {
					VMOVDQU(words, features.Idx(offset, 1).Offset(pair*vectorSize))
					continue
				}
				upper := XMM()
				VEXTRACTI128(Imm(1), words, upper)
				VPACKUSWB(upper, words.AsX(), upper)
				VMOVDQU(upper, codes)
			}
		}
		ADDQ(Imm(2*laneRowCount), codes.Base)
	})
	emitReturn()
}

func emitPrefetchOperands() {
	const cacheLineSize = 64
	TEXT("prefetchOperandsAMD64", NOSPLIT, "func(codes *[128]byte, noise, missingNoise *[128]int16)")
	Pragma("noescape")
	for index, name := range []string{"codes", "noise", "missingNoise"} {
		address, size := loadPointer(name), []int{vectorSize / 2, vectorSize, vectorSize}[index]
		for offset := 0; offset <= size; offset += cacheLineSize {
			PREFETCHT0(address.Offset(min(offset, size-1)))
		}
	}
	RET()
}
