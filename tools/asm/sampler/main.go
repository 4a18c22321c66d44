// Command sampler generates the AVX2 and AVX-512 kernels of internal/numeric/sampler.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/numeric/sampler/kernel_amd64.s -stubs ../../../internal/numeric/sampler/kernel_amd64.go -pkg sampler

const (
	laneCount     = 8
	cacheLineSize = 64
	// The layout of sampler.parentColumn.
	parentSize, strideOffset = 8, 4
)

const signature = "func(output []byte, values []byte, parents [][2]uint32, table []byte, width uint32, state *[4][8]uint32)"

func main() {
	emitAVX2Kernel()
	emitAVX512Kernel()
	Generate()
}

func emitAVX2Kernel() {
	TEXT("drawValuesAVX2", NOSPLIT, signature)
	Pragma("noescape")
	Doc("drawValuesAVX2 is drawValuesPortable without bounds checks. output must not be empty.")
	output, rowCount := Load(Param("output").Base(), GP64()), Load(Param("output").Len(), GP64())
	values, table := Load(Param("values").Base(), GP64()), Load(Param("table").Base(), GP64())
	parents, parentCount := Load(Param("parents").Base(), GP64()), Load(Param("parents").Len(), GP64())
	width := broadcastRegister(Load(Param("width"), GP32()))
	stateAddress := Mem{Base: Load(Param("state"), GP64())}
	var state [4]reg.VecVirtual
	for word := range state {
		state[word] = YMM()
		VMOVDQU(stateAddress.Offset(32*word), state[word])
	}
	lowByteIndexes := GP32()
	MOVL(U32(0x0c080400), lowByteIndexes)
	lowByteShuffle := broadcastRegister(lowByteIndexes)

	loadTable(table, rowCount)
	Label("rows")
	indexes, product, temporary := sumParents(values, parents, parentCount), drawRandom(state), YMM()
	VPSRLD(Imm(8), product, product)
	VPMULLD(width, product, product)
	VPSRLD(Imm(24), product, temporary)
	VPADDD(temporary, indexes, indexes)

	entries, mask := YMM(), YMM()
	VPXOR(entries, entries, entries)
	VPCMPEQD(mask, mask, mask)
	VPGATHERDD(mask, Mem{Base: table, Index: indexes, Scale: 4}, entries)

	Comment("Select each entry's value if the fraction is below its threshold, else its alias.")
	isValue := YMM()
	VPSLLD(Imm(8), product, product)
	VPSRLD(Imm(16), product, product)
	VPSRLD(Imm(16), entries, temporary)
	VPCMPGTD(product, temporary, isValue)
	VPSRLD(Imm(8), entries, temporary)
	VPBLENDVB(isValue, entries, temporary, entries)

	VPSHUFB(lowByteShuffle, entries, entries)
	upperHalf := XMM()
	VEXTRACTI128(Imm(1), entries, upperHalf)
	VPUNPCKLDQ(upperHalf, entries.AsX(), upperHalf)
	VMOVQ(upperHalf, Mem{Base: output})
	ADDQ(Imm(laneCount), output)
	ADDQ(Imm(laneCount), values)
	SUBQ(Imm(laneCount), rowCount)
	JG(LabelRef("rows"))

	for word := range state {
		VMOVDQU(state[word], stateAddress.Offset(32*word))
	}
	VZEROUPPER()
	RET()
}

func broadcastRegister(source reg.Register) reg.VecVirtual {
	scalar, vector := XMM(), YMM()
	VMOVD(source, scalar)
	VPBROADCASTD(scalar, vector)
	return vector
}

// loadTable reads the table into cache, up to one line for each row. The processor prefetches a
// sequential read, whereas each gather would wait for its own cache misses.
func loadTable(table, rowCount reg.Register) {
	limit, size, offset := GP64(), Load(Param("table").Len(), GP64()), GP64()
	IMUL3Q(Imm(cacheLineSize), rowCount, limit)
	CMPQ(size, limit)
	CMOVQLT(size, limit)
	XORQ(offset, offset)
	Label("lines")
	CMPB(Mem{Base: table, Index: offset, Scale: 1}, Imm(0))
	ADDQ(Imm(cacheLineSize), offset)
	CMPQ(offset, limit)
	JL(LabelRef("lines"))
}

// sumParents returns the index of each row's first table entry.
func sumParents(values, parents, parentCount reg.Register) reg.VecVirtual {
	indexes, term, stride, index, offset := YMM(), YMM(), YMM(), GP64(), GP64()
	VPXOR(indexes, indexes, indexes)
	MOVQ(parentCount, index)
	JMP(LabelRef("next_parent"))
	Label("parents")
	parent := Mem{Base: parents, Index: index, Scale: parentSize}
	MOVL(parent, offset.As32())
	VPMOVZXBD(Mem{Base: values, Index: offset, Scale: 1}, term)
	VPBROADCASTD(parent.Offset(strideOffset), stride)
	VPMULLD(stride, term, term)
	VPADDD(term, indexes, indexes)
	Label("next_parent")
	DECQ(index)
	JGE(LabelRef("parents"))
	return indexes
}

// drawRandom advances eight xoshiro128++ generators and returns their outputs.
func drawRandom(state [4]reg.VecVirtual) reg.VecVirtual {
	result, shifted := YMM(), YMM()
	VPADDD(state[0], state[3], result)
	rotateLeft(result, 7)
	VPADDD(state[0], result, result)
	VPSLLD(Imm(9), state[1], shifted)
	VPXOR(state[0], state[2], state[2])
	VPXOR(state[1], state[3], state[3])
	VPXOR(state[2], state[1], state[1])
	VPXOR(state[3], state[0], state[0])
	VPXOR(shifted, state[2], state[2])
	rotateLeft(state[3], 11)
	return result
}

func rotateLeft(vector reg.VecVirtual, bitCount uint64) {
	wrapped := YMM()
	VPSRLD(Imm(32-bitCount), vector, wrapped)
	VPSLLD(Imm(bitCount), vector, vector)
	VPOR(wrapped, vector, vector)
}
