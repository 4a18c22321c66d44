package emit

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// ByteVectorSize bytes hold a pair of unsigned bytes for each of 128 rows.
	ByteVectorSize = 256
	// A term has the offset of such a vector, and two copies of a pair of signed bytes.
	ByteTermSize = 8
)

// SumByteBlocks emits a loop over the blocks in the slice parameter name. A block has headerSize elements, of which the
// first holds its positive count of terms and two copies of its bias. finishBlock gets its sums, of 16 bits for each row.
func SumByteBlocks(
	vectors reg.Register, name string, headerSize int, finishBlock func(header operand.Mem, sums []reg.VecVirtual),
) {
	SumByteBlocksIn(build.YMM, vectors, name, headerSize, finishBlock)
}

// SumByteBlocksIn is SumByteBlocks in the registers of newRegister.
func SumByteBlocksIn(
	newRegister func() reg.VecVirtual, vectors reg.Register, name string, headerSize int,
	finishBlock func(header operand.Mem, sums []reg.VecVirtual),
) {
	registerSize, copyRegister, loadRegister := int(newRegister().Size()), build.VMOVDQA, build.VMOVDQU
	if registerSize == ZMMSize {
		copyRegister = func(source, target operand.Op) { build.VMOVDQA64(source, target) }
		loadRegister = func(source, target operand.Op) { build.VMOVDQU64(source, target) }
	}
	term := operand.Mem{Base: build.Load(build.Param(name).Base(), build.GP64())}
	end, blockEnd := build.Load(build.Param(name).Len(), build.GP64()), build.GP64()
	build.LEAQ(term.Idx(end, ByteTermSize), end)
	build.JMP(operand.LabelRef("next_block"))

	build.Label("blocks")
	header := operand.Mem{Base: build.GP64()}
	build.MOVQ(term.Base, header.Base)
	build.ADDQ(operand.Imm(uint64(headerSize*ByteTermSize)), term.Base)
	build.MOVL(header, blockEnd.As32())
	build.LEAQ(term.Idx(blockEnd, ByteTermSize), blockEnd)
	sums := make([]reg.VecVirtual, ByteVectorSize/registerSize)
	for index := range sums {
		if sums[index] = newRegister(); index == 0 {
			build.VPBROADCASTD(header.Offset(4), sums[0])
		} else {
			copyRegister(sums[0], sums[index])
		}
	}
	build.Label("terms")
	offset, weights := build.GP64(), newRegister()
	build.MOVL(term, offset.As32())
	build.VPBROADCASTD(term.Offset(4), weights)
	for index, sum := range sums {
		products := newRegister()
		loadRegister(operand.Mem{Base: vectors, Index: offset, Scale: 1, Disp: index * registerSize}, products)
		build.VPMADDUBSW(weights, products, products)
		build.VPADDW(products, sum, sum)
	}
	build.ADDQ(operand.Imm(ByteTermSize), term.Base)
	build.CMPQ(term.Base, blockEnd)
	build.JB(operand.LabelRef("terms"))
	finishBlock(header, sums)
	build.Label("next_block")
	build.CMPQ(term.Base, end)
	build.JB(operand.LabelRef("blocks"))
}
