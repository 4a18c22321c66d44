// Command sampler generates the AVX2 kernels of internal/numeric/sampler.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

//go:generate go run . -out ../../../internal/numeric/sampler/kernel_amd64.s -stubs ../../../internal/numeric/sampler/kernel_amd64.go -pkg sampler

const (
	laneCount     = 8
	vectorSize    = 32
	cacheLineSize = 64
	// vectorCount vectors of 32-bit lanes share each iteration, and yield one vector of bytes.
	vectorCount = vectorSize / laneCount
	// chunkSize rows go through each pass of the draw kernel.
	chunkSize = 256
	// digitVectorCount vectors of bytes share each iteration over the parents of a digit.
	digitVectorCount = 5
	// The layout of sampler.parentColumn.
	parentSize, strideOffset = 8, 4
)

func main() {
	emitCombineParents()
	emitDrawValues()
	Generate()
}

func emitCombineParents() {
	TEXT("combineParentsAVX2", NOSPLIT, "func(output []byte, values []byte, parents [][2]uint32)")
	Pragma("noescape")
	Doc("combineParentsAVX2 writes the sum of the parents' terms, which must fit in a byte, in whole groups",
		"of 160 rows. Neither output nor parents may be empty.")
	output := Load(Param("output").Base(), GP64())
	rowCount := Load(Param("output").Len(), GP64())
	values := Load(Param("values").Base(), GP64())
	Label("rows")
	sums := createZeros(digitVectorCount)
	emitParentLoop(func(offset reg.Register, stride Mem) {
		factor := YMM()
		VPBROADCASTW(stride, factor)
		for vector, sum := range sums {
			// No product exceeds a byte, so a 16-bit multiplication serves two rows.
			term := YMM()
			VPMULLW(Mem{Base: values, Index: offset, Scale: 1, Disp: vector * vectorSize}, factor, term)
			VPADDB(term, sum, sum)
		}
	})
	for vector, sum := range sums {
		VMOVDQU(sum, Mem{Base: output, Disp: vector * vectorSize})
	}
	ADDQ(U32(digitVectorCount*vectorSize), output)
	ADDQ(U32(digitVectorCount*vectorSize), values)
	SUBQ(U32(digitVectorCount*vectorSize), rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}

// emitDrawValues makes two passes over each chunk, so that no scalar load waits for the store of its index.
func emitDrawValues() {
	TEXT("drawValuesAVX2", 0,
		"func(output []byte, values []byte, parents [][2]uint32, table []byte, width uint32, state *[4][8]uint32)")
	Pragma("noescape")
	Doc("drawValuesAVX2 is drawValuesPortable without bounds checks, for a positive multiple of 32 rows.")
	output := Load(Param("output").Base(), GP64())
	rowCount := Load(Param("output").Len(), GP64())
	values := Load(Param("values").Base(), GP64())
	table := Load(Param("table").Base(), GP64())
	stateAddress := Mem{Base: Load(Param("state"), GP64())}
	var state [4]reg.VecVirtual
	for word := range state {
		state[word] = YMM()
		VMOVDQU(stateAddress.Offset(vectorSize*word), state[word])
	}
	// The chunk holds a table index for each row, and then a product for each.
	chunk := GP64()
	chunkEnd := GP64()
	LEAQ(AllocLocal(8*chunkSize+cacheLineSize).Offset(cacheLineSize), chunk)
	ANDQ(I8(-cacheLineSize), chunk)
	loadTable(table, rowCount)

	Label("chunks")
	MOVQ(U32(chunkSize), chunkEnd)
	CMPQ(rowCount, chunkEnd)
	CMOVQLT(rowCount, chunkEnd)
	LEAQ(Mem{Base: chunk, Index: chunkEnd, Scale: 4}, chunkEnd)
	emitPass := func(label string, emitRows func(indexes, products Mem)) {
		position := GP64()
		MOVQ(chunk, position)
		Label(label)
		emitRows(Mem{Base: position}, Mem{Base: position, Disp: 4 * chunkSize})
		ADDQ(U32(vectorCount*vectorSize), position)
		CMPQ(position, chunkEnd)
		JB(LabelRef(label))
	}
	width := broadcastRegister(Load(Param("width"), GP32()))
	emitPass("indexes", func(indexes, products Mem) { computeIndexes(indexes, products, values, width, state) })
	constants := loadSelectionConstants()
	emitPass("selections", func(indexes, products Mem) { selectValues(output, table, indexes, products, constants) })
	SUBQ(U32(chunkSize), rowCount)
	JG(LabelRef("chunks"))

	for word := range state {
		VMOVDQU(state[word], stateAddress.Offset(vectorSize*word))
	}
	VZEROUPPER()
	RET()
}

// computeIndexes stores the index of each row's table entry, and the product of its random bits and width.
func computeIndexes(indexes, products Mem, values reg.Register, width reg.VecVirtual, state [4]reg.VecVirtual) {
	sums := make([]reg.VecVirtual, vectorCount)
	for vector := range sums {
		sums[vector] = drawRandom(state)
		VPSRLD(Imm(8), sums[vector], sums[vector])
		VPMULLD(width, sums[vector], sums[vector])
		VMOVDQU(sums[vector], products.Offset(vector*vectorSize))
		VPSRLD(Imm(24), sums[vector], sums[vector])
	}
	emitParentLoop(func(offset reg.Register, stride Mem) {
		factor := YMM()
		VPBROADCASTD(stride, factor)
		for vector, sum := range sums {
			term := YMM()
			VPMOVZXBD(Mem{Base: values, Index: offset, Scale: 1, Disp: vector * laneCount}, term)
			VPMULLD(factor, term, term)
			VPADDD(term, sum, sum)
		}
	})
	for vector, sum := range sums {
		VMOVDQU(sum, indexes.Offset(vector*vectorSize))
	}
	ADDQ(Imm(vectorSize), values)
}

// loadEntries returns the entries of eight indexes. A gather instruction is slower.
func loadEntries(indexes Mem, table reg.Register) reg.VecVirtual {
	halves := [2]reg.VecVirtual{YMM(), YMM()}
	for lane := range laneCount {
		index := GP64()
		half := halves[lane/4].AsX()
		MOVL(indexes.Offset(4*lane), index.As32())
		entry := Mem{Base: table, Index: index, Scale: 4}
		if lane%4 == 0 {
			VMOVD(entry, half)
		} else {
			VPINSRD(Imm(uint64(lane%4)), entry, half, half)
		}
	}
	VINSERTI128(Imm(1), halves[1].AsX(), halves[0], halves[0])
	return halves[0]
}

type selectionConstants struct{ zero, aliasShift, lowByte, rowOrder reg.VecVirtual }

func loadSelectionConstants() selectionConstants {
	broadcast := func(value uint32) reg.VecVirtual {
		scalar := GP32()
		MOVL(U32(value), scalar)
		return broadcastRegister(scalar)
	}
	scalar := GP64()
	packed := XMM()
	rowOrder := YMM()
	MOVQ(U64(0x07_03_06_02_05_01_04_00), scalar)
	VMOVQ(scalar, packed)
	VPMOVZXBD(packed, rowOrder)
	return selectionConstants{createZeros(1)[0], broadcast(8 << 16), broadcast(0xff), rowOrder}
}

// selectValues writes each entry's value if the product's fraction is below its threshold, and else its alias.
func selectValues(output, table reg.Register, indexes, products Mem, constants selectionConstants) {
	var selected [vectorCount]reg.VecVirtual
	for vector := range selected {
		entries := loadEntries(indexes.Offset(vector*vectorSize), table)
		shifts := YMM()
		// Loaded from one byte earlier, a product has its fraction where an entry has its threshold.
		VPSUBUSW(products.Offset(vector*vectorSize-1), entries, shifts)
		VPCMPEQW(constants.zero, shifts, shifts)
		VPAND(constants.aliasShift, shifts, shifts)
		VPSRLD(Imm(16), shifts, shifts)
		VPSRLVD(shifts, entries, entries)
		VPAND(constants.lowByte, entries, entries)
		selected[vector] = entries
	}
	VPACKUSDW(selected[1], selected[0], selected[0])
	VPACKUSDW(selected[3], selected[2], selected[2])
	VPACKUSWB(selected[2], selected[0], selected[0])
	VPERMD(selected[0], constants.rowOrder, selected[0])
	VMOVDQU(selected[0], Mem{Base: output})
	ADDQ(Imm(vectorSize), output)
}

// emitParentLoop repeats the instructions of emitTerm for each element of the parameter parents.
func emitParentLoop(emitTerm func(offset reg.Register, stride Mem)) {
	parents := Load(Param("parents").Base(), GP64())
	index := Load(Param("parents").Len(), GP64())
	offset := GP64()
	JMP(LabelRef("next_parent"))
	Label("parents")
	parent := Mem{Base: parents, Index: index, Scale: parentSize}
	MOVL(parent, offset.As32())
	emitTerm(offset, parent.Offset(strideOffset))
	Label("next_parent")
	DECQ(index)
	JGE(LabelRef("parents"))
}

func createZeros(count int) []reg.VecVirtual {
	vectors := make([]reg.VecVirtual, count)
	for index := range vectors {
		vectors[index] = YMM()
		VPXOR(vectors[index], vectors[index], vectors[index])
	}
	return vectors
}

func broadcastRegister(source reg.Register) reg.VecVirtual {
	scalar := XMM()
	vector := YMM()
	VMOVD(source, scalar)
	VPBROADCASTD(scalar, vector)
	return vector
}

// loadTable reads the table into cache, up to one line for each row. The processor prefetches a
// sequential read, whereas each lookup would wait for its own cache misses.
func loadTable(table, rowCount reg.Register) {
	limit := GP64()
	size := Load(Param("table").Len(), GP64())
	offset := GP64()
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

// drawRandom advances eight xoshiro128++ generators and returns their outputs.
func drawRandom(state [4]reg.VecVirtual) reg.VecVirtual {
	result := YMM()
	shifted := YMM()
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
