package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorSize = 32
	pairCount  = 8
	// A row of imaging.pairedBasis has two vectors, and a row of the partial result four: the left half, and
	// the right half from its end.
	basisRowSize   = 2 * vectorSize
	partialRowSize = 4 * vectorSize
	blockRowSize   = 32
)

// emitMirroredSums returns the sum and the difference of the even and odd frequencies' products, for each of
// vectorCount vectors. A pair's factors are the word at getWord, and the vectors from getVectors on.
func emitMirroredSums(
	vectorCount int, inverseScale reg.VecVirtual, getWord, getVectors func(pair int) Mem,
) (near, far []reg.VecVirtual) {
	var sums [2][]reg.VecVirtual
	for pair := range pairCount {
		word := emitVector(VPBROADCASTD, getWord(pair))
		parity := pair / (pairCount / 2)
		for index := range vectorCount {
			product := emitVector(VPMADDWD, getVectors(pair).Offset(index*vectorSize), word)
			if index == len(sums[parity]) {
				sums[parity] = append(sums[parity], product)
			} else {
				VPADDD(product, sums[parity][index], sums[parity][index])
			}
		}
	}
	// The sums are below 2^24, so the conversions are exact, and the last one rounds half to even.
	removeScale := func(sum reg.VecVirtual) reg.VecVirtual {
		VCVTDQ2PS(sum, sum)
		VMULPS(inverseScale, sum, sum)
		VCVTPS2DQ(sum, sum)
		return sum
	}
	for index := range vectorCount {
		near = append(near, removeScale(emitVector(VPADDD, sums[1][index], sums[0][index])))
		far = append(far, removeScale(emitVector(VPSUBD, sums[1][index], sums[0][index])))
	}
	return near, far
}

// generateInvertBlock emits imaging.invertBlockPortable.
func generateInvertBlock() {
	packedOrder := GLOBL("packedOrder", RODATA|NOPTR)
	for index := range 8 {
		DATA(4*index, U32(index%2*4+index/2))
	}
	reversedUpperLane := GLOBL("reversedUpperLane", RODATA|NOPTR)
	for index, word := range []U64{0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x08090a0b0c0d0e0f, 0x0001020304050607} {
		DATA(8*index, word)
	}

	TEXT("invertBlockAVX2", 0, "func(image *byte, block, basis *int16)")
	Pragma("noescape")
	block := loadPointer("block")
	basis := loadPointer("basis")
	inverseScale := broadcastFloat(1.0/256, YMM())
	partial := Mem{Base: GP64()}
	offset := GP64()
	LEAQ(AllocLocal(pairCount*partialRowSize+vectorSize).Offset(vectorSize), partial.Base)
	ANDQ(I8(-vectorSize), partial.Base)

	XORQ(offset, offset)
	Label("rowPairs")
	var rows [2][]reg.VecVirtual
	for row := range rows {
		near, far := emitMirroredSums(2, inverseScale,
			func(pair int) Mem { return block.Offset(row*blockRowSize + 4*pair) },
			func(pair int) Mem { return basis.Offset(pair * basisRowSize) })
		rows[row] = []reg.VecVirtual{near[0], near[1], far[0], far[1]}
	}
	for index := range rows[0] {
		const oddWords = 0b10101010
		interleaved := emitVector(VPSLLD, Imm(16), rows[1][index])
		VPBLENDW(Imm(oddWords), interleaved, rows[0][index], interleaved)
		VMOVDQA(interleaved, partial.Idx(offset, 1).Offset(index*vectorSize))
	}
	ADDQ(Imm(2*blockRowSize), block.Base)
	ADDQ(U32(partialRowSize), offset)
	CMPQ(offset, U32(pairCount*partialRowSize))
	JB(LabelRef("rowPairs"))

	upperRow := loadPointer("image")
	lowerRow := Mem{Base: GP64()}
	LEAQ(upperRow.Offset(imageSize-imageSide), lowerRow.Base)
	order := YMM()
	VMOVDQU(packedOrder, order)
	storeRow := func(values []reg.VecVirtual, row Mem) {
		left := emitVector(VPACKSSDW, values[1], values[0])
		right := emitVector(VPACKSSDW, values[3], values[2])
		pixels := emitVector(VPERMD, emitVector(VPACKUSWB, right, left), order)
		VPSHUFB(reversedUpperLane, pixels, pixels)
		VMOVDQU(pixels.AsX(), row)
		VEXTRACTI128(Imm(1), pixels, row.Offset(imageSide-16))
	}
	Label("mirroredRows")
	near, far := emitMirroredSums(4, inverseScale,
		func(pair int) Mem { return basis.Offset(pair * basisRowSize) },
		func(pair int) Mem { return partial.Offset(pair * partialRowSize) })
	storeRow(near, upperRow)
	storeRow(far, lowerRow)
	ADDQ(Imm(4), basis.Base)
	ADDQ(Imm(imageSide), upperRow.Base)
	SUBQ(Imm(imageSide), lowerRow.Base)
	CMPQ(upperRow.Base, lowerRow.Base)
	JB(LabelRef("mirroredRows"))
	VZEROUPPER()
	RET()
}
