package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateCombineStrip emits one strip of imaging.Combiner.combinePortable, for imageCount images.
func generateCombineStrip(suffix string, newVector func() reg.VecVirtual, imageCount int) {
	const factorRowSize, pairSize = 2 * 128, 4
	TEXT("combineStrip"+suffix, NOSPLIT, "func(pixels *byte, mean *int32, factors, terms *int16, pairCount int)")
	Pragma("noescape")
	mean, factors, terms := loadPointer("mean"), loadPointer("factors"), loadPointer("terms")
	pairCount, size := Load(Param("pairCount"), GP64()), int(newVector().Size())
	loadStrip := func(address Mem) (vectors []reg.VecVirtual) {
		for offset := 0; offset < emit.ZMMSize; offset += size {
			vector := newVector()
			VMOVUPS(address.Offset(offset), vector)
			vectors = append(vectors, vector)
		}
		return vectors
	}
	sums := make([][]reg.VecVirtual, imageCount)
	for image := range sums {
		sums[image] = loadStrip(mean)
	}
	Label("pairs")
	values := loadStrip(terms)
	for image := range sums {
		factor := newVector()
		VPBROADCASTD(factors.Offset(image*factorRowSize), factor)
		for index, sum := range sums[image] {
			if size == emit.ZMMSize {
				VPDPWSSD(values[index], factor, sum)
			} else {
				VPADDD(emitVector(VPMADDWD, values[index], factor), sum, sum)
			}
		}
	}
	ADDQ(Imm(pairSize), factors.Base)
	ADDQ(Imm(emit.ZMMSize), terms.Base)
	DECQ(pairCount)
	JG(LabelRef("pairs"))

	pixels, inverseScale := loadPointer("pixels"), broadcastFloat(1.0/256, newVector())
	for image, vectors := range sums {
		for _, sum := range vectors {
			VCVTDQ2PS(sum, sum)
			VMULPS(inverseScale, sum, sum)
			VCVTPS2DQ(sum, sum)
		}
		if size == emit.ZMMSize {
			VPMOVUSDB(emitZMM(VPMAXSD, emit.NewZeroZMM(), vectors[0]), pixels.Offset(image*imageSize))
			continue
		}
		words, packed := emitVector(VPERMQ, Imm(0b11_01_10_00), emitVector(VPACKSSDW, vectors[1], vectors[0])), XMM()
		VEXTRACTI128(Imm(1), words, packed)
		VPACKUSWB(packed, words.AsX(), packed)
		VMOVDQU(packed, pixels.Offset(image*imageSize))
	}
	VZEROUPPER()
	RET()
}
