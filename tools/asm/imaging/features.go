package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateCountBins emits the histograms of a strip of 32 pixels, over 1 to 15 groups of 16 images. Each of two
// passes turns a pixel into one bit among 8 bins, and counts the bits.
func generateCountBins() {
	const passBinCount, indexSize = 8, 8
	counter := emit.NewBitCounter()
	var tables [2]Mem
	for pass := range tables {
		tables[pass] = emit.DeclareBytes(
			fmt.Sprint("binBits", pass),
			func(index int) int { return 1 << (index % 16) >> (pass * passBinCount) },
		)
	}
	TEXT("countBinsAVX2", NOSPLIT, "func(counts, strip *byte, rows *int, groupCount int)")
	Pragma("noescape")
	counts, strip, lowNibbles := loadPointer("counts"), loadPointer("strip"), broadcastBits(0x0f0f0f0f, YMM())
	for pass, address := range tables {
		rows, table := loadPointer("rows"), loadVector(address)
		sums := counter.CountBits(
			fmt.Sprint("group", pass),
			Load(Param("groupCount"), GP64()),
			func(index int) reg.VecVirtual {
				offset := GP64()
				IMUL3Q(U32(imageSize), rows.Offset(index*indexSize), offset)
				bins := loadVector(strip.Idx(offset, 1))
				VPSRLW(Imm(4), bins, bins)
				VPAND(lowNibbles, bins, bins)
				VPSHUFB(bins, table, bins)
				return bins
			},
			func() { ADDQ(U32(emit.BitGroupSize*indexSize), rows.Base) },
		)
		for bin, sum := range sums {
			VMOVDQU(sum, counts.Offset((pass*passBinCount+bin)*imageSize))
		}
	}
	VZEROUPPER()
	RET()
}

// generateTransformFeatures emits imaging.transformFeaturesPortable.
func generateTransformFeatures() {
	const (
		halfCount, frequencyCount, foldShift, resultShift = imageSide / 2, 12, 3, 18
		quadrantSize                                      = halfCount * vectorSize
		oddWords                                          = 0b10101010
	)
	reversal := emit.DeclareBytes("reversedBytes", func(index int) int { return 15 - index%16 })
	TEXT("transformFeaturesAVX2", 0, "func(features, mean *int16, image *byte, vertical, horizontal *int16)")
	Pragma("noescape")
	// quadrants holds a vector for each vertical parity, horizontal parity and row, and partial one for each
	// vertical frequency and horizontal parity.
	quadrants := allocateVectors(4 * halfCount)
	partial := allocateVectors(2 * frequencyCount)

	upper := loadPointer("image")
	lower, output := copyPointer(upper.Offset(imageSize-imageSide)), copyPointer(quadrants)
	order := XMM()
	VMOVDQU(reversal, order)
	emitCountedLoop("fold", U32(halfCount), func() {
		var halves [2][2]reg.VecVirtual
		for index, row := range []Mem{upper, lower} {
			left, right := YMM(), YMM()
			VPMOVZXBW(row, left)
			VMOVDQU(row.Offset(imageSide-16), right.AsX())
			VPSHUFB(order, right.AsX(), right.AsX())
			VPMOVZXBW(right.AsX(), right)
			VPSLLW(Imm(foldShift), left, left)
			VPSLLW(Imm(foldShift), right, right)
			halves[index] = [2]reg.VecVirtual{emitVector(VPADDW, right, left), emitVector(VPSUBW, right, left)}
		}
		for vertical, combine := range []func(...Op){VPADDW, VPSUBW} {
			for horizontal := range 2 {
				folded := emitVector(combine, halves[1][horizontal], halves[0][horizontal])
				VMOVDQA(folded, output.Offset((2*vertical+horizontal)*quadrantSize))
			}
		}
	}, pointerStep{upper, imageSide}, pointerStep{lower, -imageSide}, pointerStep{output, vectorSize})

	basis := loadPointer("vertical")
	for parity := range 2 {
		var sums [frequencyCount / 2][2]reg.VecVirtual
		for row := range halfCount {
			var folded [2]reg.VecVirtual
			for horizontal := range folded {
				folded[horizontal] = loadVector(quadrants.Offset((2*parity+horizontal)*quadrantSize + row*vectorSize))
			}
			for index := range sums {
				cosine := emitVector(VPBROADCASTD, basis.Offset(4*((2*index+parity)*halfCount+row)))
				for horizontal := range folded {
					accumulate(VPADDW, &sums[index][horizontal], emitVector(VPMULHRSW, cosine, folded[horizontal]))
				}
			}
		}
		for index := range sums {
			for horizontal, sum := range sums[index] {
				VMOVDQA(sum, partial.Offset((2*(2*index+parity)+horizontal)*vectorSize))
			}
		}
	}

	features, mean, cosines := loadPointer("features"), loadPointer("mean"), loadPointer("horizontal")
	half := broadcastBits(1<<(resultShift-1), YMM())
	emitCountedLoop("frequencies", U32(frequencyCount), func() {
		var sums [2]reg.VecVirtual
		for parity := range sums {
			sums[parity] = YMM()
			VMOVDQA(half, sums[parity])
			for pair := range halfCount / 2 {
				words := emitVector(VPBROADCASTD, partial.Offset(parity*vectorSize+4*pair))
				VPMADDWD(cosines.Offset((parity*halfCount/2+pair)*vectorSize), words, words)
				VPADDD(words, sums[parity], sums[parity])
			}
		}
		VPSRAD(Imm(resultShift), sums[0], sums[0])
		VPSRAD(Imm(resultShift-16), sums[1], sums[1])
		VPBLENDW(Imm(oddWords), sums[1], sums[0], sums[0])
		first, last, lastMean := sums[0].AsX(), XMM(), XMM()
		VEXTRACTI128(Imm(1), sums[0], last)
		VMOVQ(mean.Offset(16), lastMean)
		VPSUBW(mean, first, first)
		VPSUBW(lastMean, last, last)
		VMOVDQU(first, features)
		VMOVQ(last, features.Offset(16))
	}, pointerStep{partial, 2 * vectorSize}, pointerStep{features, 2 * frequencyCount}, pointerStep{mean, 2 * frequencyCount})
	VZEROUPPER()
	RET()
}
