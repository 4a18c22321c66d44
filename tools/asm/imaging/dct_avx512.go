package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

const floatSize, floatLaneCount = 4, 16

// rowStarts holds the first columns of the two overlapping vectors that cover a row of an image.
var rowStarts = []int{0, imageSide - floatLaneCount}

// smallProduct is C = A·B with constant shapes. It rounds as linalg.Multiply does.
type smallProduct struct {
	name                        string
	rowCount, tileHeight, depth int
	// a and b are addresses of the first elements. aStride and bStride are in bytes.
	a, b             Mem
	aStride, bStride int
	// starts holds the first column of each vector of a row of B and C.
	starts []int
	loadB  func(row Mem, start int) reg.VecVirtual
	storeC func(row, start int, sum reg.VecVirtual)
}

func (p smallProduct) emitTiles() {
	for firstRow := 0; firstRow < p.rowCount; firstRow += p.tileHeight {
		sums := make([]reg.VecVirtual, p.tileHeight*len(p.starts))
		for index := range sums {
			sums[index] = emit.NewZeroZMM()
		}
		step, b, label := GP64(), GP64(), fmt.Sprint(p.name, firstRow)
		XORQ(step, step)
		LEAQ(p.b, b)
		Label(label)
		var factors []reg.VecVirtual
		for _, start := range p.starts {
			factors = append(factors, p.loadB(Mem{Base: b}, start))
		}
		for row := range p.tileHeight {
			element := emit.BroadcastZMM(p.a.Idx(step, floatSize).Offset((firstRow + row) * p.aStride))
			for index, factor := range factors {
				VFMADD231PS(factor, element, sums[row*len(factors)+index])
			}
		}
		ADDQ(U32(p.bStride), b)
		INCQ(step)
		CMPQ(step, U8(p.depth))
		JB(LabelRef(label))
		for index, sum := range sums {
			p.storeC(firstRow+index/len(factors), p.starts[index%len(factors)], sum)
		}
	}
}

func loadFloats(row Mem, start int) reg.VecVirtual {
	return emit.LoadZMM(row.Offset(start * floatSize))
}

// allocatePartial returns an aligned matrix of 16 rows on the stack, and the size of a row.
func allocatePartial() (partial Mem, rowSize int) {
	partial, rowSize = Mem{Base: GP64()}, 2*emit.ZMMSize
	LEAQ(AllocLocal(floatLaneCount*rowSize+emit.ZMMSize).Offset(emit.ZMMSize), partial.Base)
	ANDQ(I8(-emit.ZMMSize), partial.Base)
	return partial, rowSize
}

func newMask(bits uint64) reg.OpmaskVirtual {
	scalar, mask := GP64(), K()
	MOVQ(U64(bits), scalar)
	KMOVQ(scalar, mask)
	return mask
}

// generateTransformBytes emits imaging.DCT.TransformBytes for one blockSide of at most 16.
func generateTransformBytes(blockSide int) {
	TEXT(fmt.Sprintf("transformBytes%dAVX512", blockSide), 0,
		"func(coefficients *float32, image *byte, cosines, transposedCosines *float32)")
	Pragma("noescape")
	partial, rowSize := allocatePartial()
	smallProduct{
		name: "columns", rowCount: blockSide, tileHeight: blockSide / 2, depth: imageSide,
		a: loadPointer("cosines"), aStride: imageSide * floatSize, b: loadPointer("image"), bStride: imageSide,
		starts: rowStarts,
		loadB: func(row Mem, start int) reg.VecVirtual {
			pixels := ZMM()
			VPMOVZXBD(row.Offset(start), pixels)
			VCVTDQ2PS(pixels, pixels)
			return pixels
		},
		storeC: func(row, start int, sum reg.VecVirtual) { VMOVUPS(sum, partial.Offset(row*rowSize+start*floatSize)) },
	}.emitTiles()
	coefficients, mask := loadPointer("coefficients"), newMask(1<<blockSide-1)
	smallProduct{
		name:       "rows",
		rowCount:   blockSide,
		tileHeight: blockSide,
		depth:      imageSide,
		a:          partial,
		aStride:    rowSize,
		b:          loadPointer("transposedCosines"),
		bStride:    imageSide * floatSize,
		starts:     []int{0},
		loadB:      loadFloats,
		storeC:     func(row, _ int, sum reg.VecVirtual) { VMOVUPS(sum, mask, coefficients.Offset(row*blockSide*floatSize)) },
	}.emitTiles()
	VZEROUPPER()
	RET()
}

// generateInvert emits imaging.DCT.Invert for one blockSide of at most 16.
func generateInvert(blockSide int) {
	TEXT(fmt.Sprintf("invert%dAVX512", blockSide), 0, "func(values, coefficients, cosines, transposedCosines *float32)")
	Pragma("noescape")
	partial, rowSize := allocatePartial()
	// Each vector of the partial result has its own cache line.
	addressVector := func(row Mem, start int) Mem { return row.Offset(min(start, 1) * emit.ZMMSize) }
	smallProduct{
		name: "rows", rowCount: blockSide, tileHeight: blockSide / 2, depth: blockSide,
		a: loadPointer("coefficients"), aStride: blockSide * floatSize,
		b: loadPointer("cosines"), bStride: imageSide * floatSize, starts: rowStarts, loadB: loadFloats,
		storeC: func(row, start int, sum reg.VecVirtual) {
			VMOVUPS(sum, addressVector(partial.Offset(row*rowSize), start))
		},
	}.emitTiles()
	values := loadPointer("values")
	smallProduct{
		name:       "columns",
		rowCount:   imageSide,
		tileHeight: imageSide / 4,
		depth:      blockSide,
		a:          loadPointer("transposedCosines"),
		aStride:    imageSide * floatSize,
		b:          partial,
		bStride:    rowSize,
		starts:     rowStarts,
		loadB:      func(row Mem, start int) reg.VecVirtual { return emit.LoadZMM(addressVector(row, start)) },
		storeC:     func(row, start int, sum reg.VecVirtual) { VMOVUPS(sum, values.Offset((row*imageSide+start)*floatSize)) },
	}.emitTiles()
	VZEROUPPER()
	RET()
}

// generateInvertBlockAVX512 emits imaging.invertBlockPortable, with the partial result in registers.
func generateInvertBlockAVX512() {
	// Each lane of the packed pixels has four of the upper row's left half, of its mirrored right half, and then
	// the same of the lower row.
	order := emit.DeclareBytes("pixelOrder", func(index int) int {
		row, x, half := index/32, index%32%imageSide, 0
		if x >= imageSide/2 {
			x, half = imageSide-1-x, 1
		}
		return x/4*16 + row*8 + half*4 + x%4
	})
	TEXT("invertBlockAVX512", NOSPLIT, "func(image *byte, block, basis *int16)")
	Pragma("noescape")
	block, basis, inverseScale := loadPointer("block"), loadPointer("basis"), broadcastFloat(1.0/256, ZMM())
	// sumMirrored is emitMirroredSums for one vector.
	sumMirrored := func(getWord func(pair int) Mem, getVector func(pair int) Op) (results [2]reg.VecVirtual) {
		sums := [2]reg.VecVirtual{emit.NewZeroZMM(), emit.NewZeroZMM()}
		for pair := range pairCount {
			VPDPWSSD(getVector(pair), emit.BroadcastZMM(getWord(pair)), sums[pair/(pairCount/2)])
		}
		for index, combine := range []func(...Op){VPADDD, VPSUBD} {
			results[index] = emitZMM(combine, sums[1], sums[0])
			VCVTDQ2PS(results[index], results[index])
			VMULPS(inverseScale, results[index], results[index])
			VCVTPS2DQ(results[index], results[index])
		}
		return results
	}
	var partial [pairCount][2]reg.VecVirtual
	for rowPair := range partial {
		var rows [2][2]reg.VecVirtual
		for row := range rows {
			rows[row] = sumMirrored(func(pair int) Mem { return block.Offset((2*rowPair+row)*blockRowSize + 4*pair) },
				func(pair int) Op { return basis.Offset(pair * basisRowSize) })
		}
		for half := range partial[rowPair] {
			partial[rowPair][half] = emitZMM(VPSHRDD, Imm(16), rows[1][half], emitZMM(VPSLLD, Imm(16), rows[0][half]))
		}
	}
	upperRow, lowerRow := loadPointer("image"), Mem{Base: GP64()}
	LEAQ(upperRow.Offset(imageSize-imageSide), lowerRow.Base)
	indexes, rowMask := emit.LoadZMM(order), newMask(1<<imageSide-1)
	Label("mirroredRows")
	var halves [2][2]reg.VecVirtual
	for half := range halves {
		halves[half] = sumMirrored(func(pair int) Mem { return basis.Offset(pair * basisRowSize) },
			func(pair int) Op { return partial[pair][half] })
	}
	upper, lower := emitZMM(VPACKSSDW, halves[1][0], halves[0][0]), emitZMM(VPACKSSDW, halves[1][1], halves[0][1])
	pixels := emitZMM(VPERMB, emitZMM(VPACKUSWB, lower, upper), indexes)
	VMOVDQU8(pixels.AsY(), rowMask, upperRow)
	VEXTRACTI64X4(Imm(1), pixels, pixels.AsY())
	VMOVDQU8(pixels.AsY(), rowMask, lowerRow)
	ADDQ(Imm(4), basis.Base)
	ADDQ(Imm(imageSide), upperRow.Base)
	SUBQ(Imm(imageSide), lowerRow.Base)
	CMPQ(upperRow.Base, lowerRow.Base)
	JB(LabelRef("mirroredRows"))
	VZEROUPPER()
	RET()
}

// emitZMM emits an instruction whose destination is a new 512-bit register.
func emitZMM(instruction func(...Op), sources ...Op) reg.VecVirtual {
	result := ZMM()
	instruction(append(sources, result)...)
	return result
}
