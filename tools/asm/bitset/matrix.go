package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// bitTransposer transposes the 8x8 matrix of bits that each byte position of eight vectors forms.
type bitTransposer [3]operand.Mem

func newBitTransposer() (masks bitTransposer) {
	for stage, mask := range []int{0x55, 0x33, 0x0f} {
		masks[stage] = declareLaneTable(fmt.Sprint("transpositionMask", stage), func(uint8) int { return mask })
	}
	return masks
}

func (masks bitTransposer) emitTransposition(vectors *[tileSize]reg.VecVirtual) {
	for stage, address := range masks {
		distance, mask := 1<<stage, loadVector(address)
		for index, low := range vectors {
			if index&distance != 0 {
				continue
			}
			high, difference := vectors[index+distance], build.YMM()
			build.VPSRLW(operand.U8(distance), low, difference)
			build.VPXOR(high, difference, difference)
			build.VPAND(mask, difference, difference)
			build.VPXOR(difference, high, high)
			build.VPSLLW(operand.U8(distance), difference, difference)
			build.VPXOR(difference, low, low)
		}
	}
}

// generateTransposeBits transposes each of blockCount blocks of eight vectors in place.
func generateTransposeBits(transposer bitTransposer) {
	build.TEXT("transposeBitsAVX2", build.NOSPLIT, "func(blocks *byte, blockCount int)")
	build.Pragma("noescape")
	block, remaining := loadParameter("blocks"), loadParameter("blockCount")
	build.Label("block")
	var vectors [tileSize]reg.VecVirtual
	for index := range vectors {
		vectors[index] = loadVector(operand.Mem{Base: block, Disp: index * avx2VectorSize})
	}
	transposer.emitTransposition(&vectors)
	for index, vector := range vectors {
		build.VMOVDQU(vector, operand.Mem{Base: block, Disp: index * avx2VectorSize})
	}
	build.ADDQ(operand.U32(tileSize*avx2VectorSize), block)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("block"))
	build.VZEROUPPER()
	build.RET()
}

// generateSumRows adds the bits of groupCount groups of 16 rows to counts, with carry-save adders. Vector i
// holds bit i of every sum, so the transposition yields the sums as bytes.
func generateSumRows(transposer bitTransposer) {
	const groupBitCount, groupSize, maxGroupCount, indexSize, rowShift = 4, 16, 15, 4, 5
	build.TEXT("sumRowsAVX2", build.NOSPLIT, "func(counts *[256]uint16, panel *byte, rows *uint32, groupCount int)")
	build.Pragma("noescape")
	panel, rows, remaining := loadParameter("panel"), loadParameter("rows"), loadParameter("groupCount")

	build.Label("chunk")
	var sums [tileSize]reg.VecVirtual
	for bit := range sums {
		sums[bit] = newZeroVector()
	}
	groupCount := build.GP64()
	build.MOVQ(operand.U32(maxGroupCount), groupCount)
	build.CMPQ(remaining, groupCount)
	build.CMOVQLT(remaining, groupCount)
	build.SUBQ(groupCount, remaining)

	// emitCarry adds 1<<bit rows from index on to the sums below bit, and returns the carry.
	var emitCarry func(bit, index int) reg.VecVirtual
	emitCarry = func(bit, index int) reg.VecVirtual {
		if bit == 0 {
			offset := build.GP64()
			build.MOVL(operand.Mem{Base: rows, Disp: index * indexSize}, offset.As32())
			build.SHLQ(operand.U8(rowShift), offset)
			return loadVector(operand.Mem{Base: panel, Index: offset, Scale: 1})
		}
		first, second := emitCarry(bit-1, index), emitCarry(bit-1, index+1<<(bit-1))
		parity, sum := build.YMM(), sums[bit-1]
		build.VPXOR(first, second, parity)
		build.VPAND(first, second, first)
		build.VPAND(parity, sum, second)
		build.VPXOR(parity, sum, sum)
		build.VPOR(first, second, first)
		return first
	}
	build.Label("group")
	carry := emitCarry(groupBitCount, 0)
	for _, sum := range sums[groupBitCount:] {
		next := build.YMM()
		build.VPAND(carry, sum, next)
		build.VPXOR(carry, sum, sum)
		carry = next
	}
	build.ADDQ(operand.U8(groupSize*indexSize), rows)
	build.DECQ(groupCount)
	build.JNZ(operand.LabelRef("group"))

	transposer.emitTransposition(&sums)
	counts := loadParameter("counts")
	for _, sum := range sums {
		emitAddBytes(counts, sum)
	}
	build.TESTQ(remaining, remaining)
	build.JNZ(operand.LabelRef("chunk"))
	build.VZEROUPPER()
	build.RET()
}

// emitAddBytes adds the 32 unsigned bytes of values to the 16-bit words at output, and advances output.
func emitAddBytes(output reg.Register, values reg.VecVirtual) {
	upper := build.XMM()
	build.VEXTRACTI128(operand.U8(1), values, upper)
	for index, half := range []reg.Register{values.AsX(), upper} {
		words := build.YMM()
		address := operand.Mem{Base: output, Disp: index * avx2VectorSize}
		build.VPMOVZXBW(half, words)
		build.VPADDW(address, words, words)
		build.VMOVDQU(words, address)
	}
	build.ADDQ(operand.U8(2*avx2VectorSize), output)
}
