package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

const (
	wideLaneCount = 16
	// vectorCount vectors of rows share each iteration over the parents.
	vectorCount = 4
	// notLessThan is a predicate of VPCMPD.
	notLessThan = 5
)

// emitAVX512Kernel keeps the eight random streams, which define the output, and joins two of their
// steps in each vector.
func emitAVX512Kernel() {
	TEXT("drawValuesAVX512", NOSPLIT, signature)
	Pragma("noescape")
	Doc("drawValuesAVX512 is drawValuesAVX2 for a positive multiple of 64 rows.")
	output := Load(Param("output").Base(), GP64())
	rowCount := Load(Param("output").Len(), GP64())
	values := Load(Param("values").Base(), GP64())
	table := Load(Param("table").Base(), GP64())
	width := ZMM()
	VPBROADCASTD(Load(Param("width"), GP32()), width)
	stateAddress := Mem{Base: Load(Param("state"), GP64())}
	var state [4]reg.VecVirtual
	for word := range state {
		state[word] = YMM()
		VMOVDQU32(stateAddress.Offset(32*word), state[word])
	}

	staged := AllocLocal(4 * vectorCount * wideLaneCount)
	loadTable(table, rowCount)
	Label("rows")
	var products [vectorCount]reg.VecVirtual
	for vector, indexes := range sumWideParents(values) {
		product := ZMM()
		products[vector] = product
		temporary := ZMM()
		first := drawRandomAVX512(state)
		VINSERTI64X4(Imm(1), drawRandomAVX512(state), first.AsZ(), product)
		VPSRLD(Imm(8), product, product)
		VPMULLD(width, product, product)
		VPSRLD(Imm(24), product, temporary)
		VPADDD(temporary, indexes, indexes)
		VMOVDQU32(indexes, staged.Offset(4*wideLaneCount*vector))
	}
	Comment("Scalar loads replace each staged index by its entry. A gather instruction is slower.")
	for row := range vectorCount * wideLaneCount {
		index := GP64()
		MOVL(staged.Offset(4*row), index.As32())
		MOVL(Mem{Base: table, Index: index, Scale: 4}, index.As32())
		MOVL(index.As32(), staged.Offset(4*row))
	}
	for vector, product := range products {
		entries := ZMM()
		temporary := ZMM()
		VMOVDQU32(staged.Offset(4*wideLaneCount*vector), entries)
		isAlias := K()
		VPSLLD(Imm(8), product, product)
		VPSRLD(Imm(16), product, product)
		VPSRLD(Imm(16), entries, temporary)
		VPCMPD(Imm(notLessThan), temporary, product, isAlias)
		VPSRLD(Imm(8), entries, isAlias, entries)
		VPMOVDB(entries, Mem{Base: output, Disp: vector * wideLaneCount})
	}
	ADDQ(Imm(vectorCount*wideLaneCount), output)
	ADDQ(Imm(vectorCount*wideLaneCount), values)
	SUBQ(Imm(vectorCount*wideLaneCount), rowCount)
	JG(LabelRef("rows"))

	for word := range state {
		VMOVDQU32(state[word], stateAddress.Offset(32*word))
	}
	VZEROUPPER()
	RET()
}

// sumWideParents is sumParents for vectorCount vectors.
func sumWideParents(values reg.Register) (indexes [vectorCount]reg.VecVirtual) {
	for vector := range indexes {
		indexes[vector] = ZMM()
		VPXORD(indexes[vector], indexes[vector], indexes[vector])
	}
	parents := Load(Param("parents").Base(), GP64())
	index := Load(Param("parents").Len(), GP64())
	offset := GP64()
	stride := ZMM()
	JMP(LabelRef("next_parent"))
	Label("parents")
	parent := Mem{Base: parents, Index: index, Scale: parentSize}
	MOVL(parent, offset.As32())
	VPBROADCASTD(parent.Offset(strideOffset), stride)
	for vector := range indexes {
		term := ZMM()
		VPMOVZXBD(Mem{Base: values, Index: offset, Scale: 1, Disp: vector * wideLaneCount}, term)
		VPMULLD(stride, term, term)
		VPADDD(term, indexes[vector], indexes[vector])
	}
	Label("next_parent")
	DECQ(index)
	JGE(LabelRef("parents"))
	return indexes
}

// drawRandomAVX512 is drawRandom with rotate instructions, on any of the 32 registers.
func drawRandomAVX512(state [4]reg.VecVirtual) reg.VecVirtual {
	result := YMM()
	shifted := YMM()
	VPADDD(state[0], state[3], result)
	VPROLD(Imm(7), result, result)
	VPADDD(state[0], result, result)
	VPSLLD(Imm(9), state[1], shifted)
	VPXORD(state[0], state[2], state[2])
	VPXORD(state[1], state[3], state[3])
	VPXORD(state[2], state[1], state[1])
	VPXORD(state[3], state[0], state[0])
	VPXORD(shifted, state[2], state[2])
	VPROLD(Imm(11), state[3], state[3])
	return result
}
