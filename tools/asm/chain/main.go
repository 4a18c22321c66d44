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
	groupRowCount                  = 64
	outputBits, noiseShift         = 15, 4
	codeBits                       = 8
	minScaleOutput, maxScaleOutput = -165_460, 23_637
	mantissaCorrection             = 11_141
	cellCount, cellBits            = 2048, 8
	// A vector has 2^vectorShift bytes, and a 256-bit register has laneCount rows.
	vectorShift, laneCount = 8, 8
)

func main() {
	ConstraintExpr("!purego")
	emitSumTerms()
	emitKeepBestChoice()
	emitDrawNumbers()
	emitLookUpFeatures()
	transposition := emit.DeclareTransposition()
	emitSumNodes()
	emitDrawCodes(transposition)
	emitLookUpPairs(transposition)
	Generate()
}

func broadcastRegister(source reg.Register, vector reg.VecVirtual) reg.VecVirtual {
	VMOVD(source, vector.AsX())
	VPBROADCASTD(vector.AsX(), vector)
	return vector
}

func broadcastConstant(value int32) reg.VecVirtual {
	scalar := GP32()
	MOVL(U32(uint32(value)), scalar)
	return broadcastRegister(scalar, YMM())
}

func emitSumTerms() {
	TEXT("sumTermsAVX2", NOSPLIT, "func(outputs *[64]int32, features [][64]int32, terms [][2]int32, intercept int32)")
	Pragma("noescape")
	outputs := Load(Param("outputs"), GP64())
	features := Load(Param("features").Base(), GP64())
	terms := Load(Param("terms").Base(), GP64())
	termCount := Load(Param("terms").Len(), GP64())
	intercept := Load(Param("intercept"), GP32())
	const size, termsPerPass = 4 * laneCount, 2
	sums := make([]reg.VecVirtual, groupRowCount/laneCount)
	for index := range sums {
		if sums[index] = YMM(); index == 0 {
			broadcastRegister(intercept, sums[0])
		} else {
			VMOVDQA(sums[0], sums[index])
		}
	}
	TESTQ(termCount, termCount)
	JE(LabelRef("store"))

	Label("terms")
	for term := range termsPerPass {
		pairs, weights := GP64(), YMM()
		MOVL(Mem{Base: terms, Disp: 8 * term}, pairs.As32())
		SHLQ(Imm(vectorShift), pairs)
		ADDQ(features, pairs)
		VPBROADCASTD(Mem{Base: terms, Disp: 8*term + 4}, weights)
		for index, sum := range sums {
			products := YMM()
			VPMADDWD(Mem{Base: pairs, Disp: index * size}, weights, products)
			VPADDD(products, sum, sum)
		}
	}
	ADDQ(Imm(8*termsPerPass), terms)
	SUBQ(Imm(termsPerPass), termCount)
	JG(LabelRef("terms"))

	Label("store")
	for index, sum := range sums {
		VMOVUPS(sum, Mem{Base: outputs, Disp: index * size})
	}
	emitReturn()
}

// emitRowLoop emits body for each register of a group. row is the index of its first row.
func emitRowLoop(label string, body func(row reg.Register)) {
	row := GP64()
	XORQ(row, row)
	Label(label)
	body(row)
	ADDQ(Imm(laneCount), row)
	CMPQ(row, Imm(groupRowCount))
	JL(LabelRef(label))
}

func emitReturn() {
	VZEROUPPER()
	RET()
}

func emitKeepBestChoice() {
	TEXT(
		"keepBestChoiceAVX2",
		NOSPLIT,
		"func(choices *[64]int32, logits *[64]int32, noise *[64]int16, code int32, mask int32)",
	)
	Pragma("noescape")
	choices := Load(Param("choices"), GP64())
	logits := Load(Param("logits"), GP64())
	noise := Load(Param("noise"), GP64())
	code := broadcastRegister(Load(Param("code"), GP32()), YMM())
	mask := broadcastRegister(Load(Param("mask"), GP32()), YMM())
	emitRowLoop("rows", func(row reg.Register) {
		score, other := YMM(), YMM()
		VMOVDQU(Mem{Base: logits, Index: row, Scale: 4}, score)
		VPSRAD(Imm(noiseShift), score, score)
		VPMOVSXWD(Mem{Base: noise, Index: row, Scale: 2}, other)
		VPADDD(other, score, score)
		VPSLLD(Imm(codeBits), score, score)
		VPOR(code, score, score)
		VPAND(Mem{Base: choices, Index: row, Scale: 4}, mask, other)
		VPMAXSD(other, score, score)
		VMOVDQU(score, Mem{Base: choices, Index: row, Scale: 4})
	})
	emitReturn()
}

func emitDrawNumbers() {
	TEXT("drawNumbersAVX2", NOSPLIT,
		"func(choices *[64]int32, locations *[64]int32, logScales *[64]int32, noise *[64]int16, cells *[2048]int32)")
	Pragma("noescape")
	choices := Load(Param("choices"), GP64())
	locations := Load(Param("locations"), GP64())
	logScales := Load(Param("logScales"), GP64())
	noise := Load(Param("noise"), GP64())
	cells := Load(Param("cells"), GP64())
	minScale, maxScale := broadcastConstant(minScaleOutput), broadcastConstant(maxScaleOutput)
	one, correction := broadcastConstant(1<<outputBits), broadcastConstant(mantissaCorrection)
	center, lastPosition := broadcastConstant(cellCount<<cellBits/2), broadcastConstant(cellCount<<cellBits-1)
	zero := broadcastConstant(0)
	keepLowBits := func(bitCount uint64, source, destination reg.Register) {
		VPSLLD(Imm(32-bitCount), source, destination)
		VPSRLD(Imm(32-bitCount), destination, destination)
	}
	emitRowLoop("positions", func(row reg.Register) {
		logScale, fraction, value, other := YMM(), YMM(), YMM(), YMM()
		VPMAXSD(Mem{Base: logScales, Index: row, Scale: 4}, minScale, logScale)
		VPMINSD(maxScale, logScale, logScale)
		keepLowBits(outputBits, logScale, fraction)
		VPSUBD(fraction, one, value)
		for _, factor := range []reg.Register{fraction, correction} {
			VPMULLD(factor, value, value)
			VPSRAD(Imm(outputBits), value, value)
		}
		VPSUBD(value, fraction, value)
		VPADDD(one, value, value)
		VPSRAD(Imm(outputBits), logScale, logScale)
		VPSUBD(logScale, zero, logScale)
		VPSRLVD(logScale, value, value)
		VPMOVSXWD(Mem{Base: noise, Index: row, Scale: 2}, other)
		VPMULLD(other, value, value)
		VPSRAD(Imm(outputBits-noiseShift), value, value)
		VPADDD(Mem{Base: locations, Index: row, Scale: 4}, value, value)
		VPADDD(center, value, value)
		VPMAXSD(zero, value, value)
		VPMINSD(lastPosition, value, value)
		VMOVDQU(value, Mem{Base: choices, Index: row, Scale: 4})
	})
	Comment("Scalar loads are faster than a gather.")
	emitRowLoop("cells", func(row reg.Register) {
		cell, position, start, upper := YMM(), YMM(), YMM(), YMM()
		for lane := range laneCount {
			index, loaded := GP64(), YMM()
			MOVWLZX(Mem{Base: choices, Index: row, Scale: 4, Disp: 4*lane + cellBits/8}, index.As32())
			if lane == 0 {
				VPBROADCASTD(Mem{Base: cells, Index: index, Scale: 4}, cell)
				continue
			}
			VPBROADCASTD(Mem{Base: cells, Index: index, Scale: 4}, loaded)
			VPBLENDD(Imm(1<<lane), loaded, cell, cell)
		}
		VMOVDQU(Mem{Base: choices, Index: row, Scale: 4}, position)
		keepLowBits(cellBits, position, position)
		VPSRAD(Imm(16), cell, start)
		VPCMPGTD(position, start, start)
		VPSRAD(Imm(codeBits), cell, upper)
		VPBLENDVB(start, cell, upper, upper)
		VMOVDQU(upper, Mem{Base: choices, Index: row, Scale: 4})
	})
	emitReturn()
}

func emitLookUpFeatures() {
	TEXT("lookUpFeaturesAVX2", NOSPLIT,
		"func(codes *[64]byte, features *[4][64]int32, choices *[64]int32, table *[256][4]int32)")
	Pragma("noescape")
	codes := Load(Param("codes"), GP64())
	features := Load(Param("features"), GP64())
	choices := Load(Param("choices"), GP64())
	table := Load(Param("table"), GP64())
	emitRowLoop("rows", func(row reg.Register) {
		findEntry := func(offset int) Mem {
			code := GP64()
			MOVBLZX(Mem{Base: choices, Index: row, Scale: 4, Disp: 4 * offset}, code.As32())
			MOVB(code.As8L(), Mem{Base: codes, Index: row, Scale: 1, Disp: offset})
			ADDQ(code, code)
			return Mem{Base: table, Index: code, Scale: 8}
		}
		Comment("Each register gets the entries of rows i and i + 4, and each half is then transposed.")
		entries := []reg.VecVirtual{YMM(), YMM(), YMM(), YMM()}
		for offset, entry := range entries {
			VMOVDQU(findEntry(offset), entry.AsX())
			VINSERTI128(Imm(1), findEntry(offset+len(entries)), entry, entry)
		}
		for half, interleave := range []func(...Op){VPUNPCKLDQ, VPUNPCKHDQ} {
			first, second, pairs := YMM(), YMM(), YMM()
			interleave(entries[1], entries[0], first)
			interleave(entries[3], entries[2], second)
			for index, join := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
				join(second, first, pairs)
				VMOVDQU(pairs, Mem{Base: features, Index: row, Scale: 4, Disp: (2*half + index) << vectorShift})
			}
		}
	})
	emitReturn()
}
