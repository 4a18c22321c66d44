// Command samplersum generates the AVX2 kernel for the sum variables of internal/numeric/sampler.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/numeric/sampler/sum_kernel_amd64.s -stubs ../../../internal/numeric/sampler/sum_kernel_amd64.go -pkg sampler

const (
	rowStep = 32
	// The layout that sampler.appendTerm writes.
	termSize, lowOffset, highOffset = 36, 4, 20
	// sumUnitShift divides by sampler.sumUnit.
	sumUnitShift = 5
)

func main() {
	TEXT("addTermsAVX2", NOSPLIT, "func(output []byte, values []byte, terms []byte, constant uint32, maxValue uint32)")
	Pragma("noescape")
	Doc("addTermsAVX2 fills output in whole groups of 32 rows. Neither output nor terms may be empty.")
	output := Load(Param("output").Base(), GP64())
	rowCount := Load(Param("output").Len(), GP64())
	values := Load(Param("values").Base(), GP64())
	terms := Load(Param("terms").Base(), GP64())
	termsEnd := Load(Param("terms").Len(), GP64())
	ADDQ(terms, termsEnd)
	constant := broadcastWord(Load(Param("constant"), GP32()))
	maxValue := broadcastWord(Load(Param("maxValue"), GP32()))
	bias := GP32()
	MOVL(U32(0x7070), bias)
	indexBias := broadcastWord(bias)

	Label("rows")
	lowPairs := createZero()
	lowOdd := createZero()
	high := createZero()
	term := GP64()
	MOVQ(terms, term)
	Label("terms")
	offset := GP64()
	indexes := YMM()
	table := YMM()
	MOVL(Mem{Base: term}, offset.As32())
	Comment("The bias sets the top bit of the value 16, for which a shuffle yields zero.")
	VPADDB(Mem{Base: values, Index: offset, Scale: 1}, indexBias, indexes)
	VBROADCASTI128(Mem{Base: term, Disp: highOffset}, table)
	VPSHUFB(indexes, table, table)
	VPADDB(table, high, high)
	VBROADCASTI128(Mem{Base: term, Disp: lowOffset}, table)
	VPSHUFB(indexes, table, table)
	VPADDW(table, lowPairs, lowPairs)
	VPSRLW(Imm(8), table, table)
	VPADDW(table, lowOdd, lowOdd)
	ADDQ(Imm(termSize), term)
	CMPQ(term, termsEnd)
	JB(LabelRef("terms"))

	Comment("Modulo 2^16, an even row's sum is lowPairs + 256 (high - lowOdd).")
	even := YMM()
	odd := YMM()
	VPSUBW(lowOdd, high, even)
	VPSLLW(Imm(8), even, even)
	VPADDW(lowPairs, even, even)
	VPSRLW(Imm(8), high, odd)
	VPSLLW(Imm(8), odd, odd)
	VPADDW(lowOdd, odd, odd)
	zero := createZero()
	for _, sums := range []reg.VecVirtual{even, odd} {
		VPADDW(constant, sums, sums)
		VPSRAW(Imm(sumUnitShift), sums, sums)
		VPMAXSW(zero, sums, sums)
		VPMINSW(maxValue, sums, sums)
	}
	VPSLLW(Imm(8), odd, odd)
	VPOR(odd, even, even)
	VMOVDQU(even, Mem{Base: output})
	ADDQ(Imm(rowStep), output)
	ADDQ(Imm(rowStep), values)
	SUBQ(Imm(rowStep), rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
	Generate()
}

func broadcastWord(source reg.Register) reg.VecVirtual {
	scalar := XMM()
	vector := YMM()
	VMOVD(source, scalar)
	VPBROADCASTW(scalar, vector)
	return vector
}

func createZero() reg.VecVirtual {
	vector := YMM()
	VPXOR(vector, vector, vector)
	return vector
}
