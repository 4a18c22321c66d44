package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// generateFixedKernels emits the kernels of imaging's fixed.go and fixed_warp.go.
func generateFixedKernels() {
	generateCombineBytes()
	generateScaleNoise()
	generateShadeImage()
	generateAddNoise()
	generateShiftRows()
	generateTransposeImage()
	generateTransformFixed()
}

func broadcastWord(value int16) reg.VecVirtual {
	return broadcastBits(uint32(uint16(value))*0x10001, YMM())
}

func loadVector(address Mem) reg.VecVirtual {
	vector := YMM()
	VMOVDQU(address, vector)
	return vector
}

// emitCountedLoop emits a loop of count iterations, which adds its step to each pointer after body.
func emitCountedLoop(label string, count Op, body func(), steps ...pointerStep) {
	remaining := GP64()
	MOVQ(count, remaining)
	Label(label)
	body()
	for _, step := range steps {
		ADDQ(I32(step.size), step.pointer.Base)
	}
	DECQ(remaining)
	JG(LabelRef(label))
}

type pointerStep struct {
	pointer Mem
	size    int
}

func copyPointer(address Mem) Mem {
	pointer := Mem{Base: GP64()}
	LEAQ(address, pointer.Base)
	return pointer
}

func allocateVectors(count int) Mem {
	vectors := copyPointer(AllocLocal((count + 1) * vectorSize).Offset(vectorSize))
	ANDQ(I8(-vectorSize), vectors.Base)
	return vectors
}

// accumulate adds value to sum, or starts a sum.
func accumulate(add func(...Op), sum *reg.VecVirtual, value reg.VecVirtual) {
	if *sum == nil {
		*sum = value
	} else {
		add(value, *sum, *sum)
	}
}

func storePixels(words reg.VecVirtual, address Mem) {
	packed := XMM()
	VEXTRACTI128(Imm(1), words, packed)
	VPACKUSWB(packed, words.AsX(), packed)
	VMOVDQU(packed, address)
}

func generateCombineBytes() {
	const imageCount, stripCount, stripSize = 6, 25, 2 * vectorSize
	TEXT("combineBytesAVX2", NOSPLIT, "func(images, mean *int16, factors *byte, terms *int8, pairCount int)")
	Pragma("noescape")
	images, mean, terms := loadPointer("images"), loadPointer("mean"), loadPointer("terms")
	pairCount := Load(Param("pairCount"), GP64())
	emitCountedLoop("strips", U32(stripCount), func() {
		var sums [imageCount][2]reg.VecVirtual
		for image := range sums {
			sums[image] = [2]reg.VecVirtual{loadVector(mean), loadVector(mean.Offset(vectorSize))}
		}
		factors := loadPointer("factors")
		emitCountedLoop("pairs", pairCount, func() {
			values := []reg.VecVirtual{loadVector(terms), loadVector(terms.Offset(vectorSize))}
			for image := range sums {
				factor := emitVector(VPBROADCASTD, factors.Offset(4*image))
				for half, sum := range sums[image] {
					VPADDW(emitVector(VPMADDUBSW, values[half], factor), sum, sum)
				}
			}
		}, pointerStep{factors, 4 * imageCount}, pointerStep{terms, stripSize})
		for image := range sums {
			for half, sum := range sums[image] {
				VMOVDQU(sum, images.Offset(image*stripCount*stripSize+half*vectorSize))
			}
		}
	}, pointerStep{images, stripSize}, pointerStep{mean, stripSize})
	VZEROUPPER()
	RET()
}

func generateScaleNoise() {
	const blockSize = 16 * blockRowSize
	TEXT("scaleNoiseAVX2", NOSPLIT, "func(coefficients, spectrum, noise, subtractedNoise *int16)")
	Pragma("noescape")
	coefficients, spectrum := loadPointer("coefficients"), loadPointer("spectrum")
	noise, subtractedNoise := loadPointer("noise"), loadPointer("subtractedNoise")
	for offset := 0; offset < blockSize; offset += vectorSize {
		difference := emitVector(VPSUBW, subtractedNoise.Offset(offset), loadVector(noise.Offset(offset)))
		VMOVDQU(emitVector(VPMULHRSW, spectrum.Offset(offset), difference), coefficients.Offset(offset))
	}
	VZEROUPPER()
	RET()
}

func generateShadeImage() {
	TEXT("shadeImageAVX2", NOSPLIT,
		"func(output *byte, image *int16, texture *byte, amplitudes *int16, scale, blackLevel, gain int16)")
	Pragma("noescape")
	output, image := loadPointer("output"), loadPointer("image")
	texture, amplitudes := loadPointer("texture"), loadPointer("amplitudes")
	scale, gain := emit.BroadcastWordParameter("scale"), emit.BroadcastWordParameter("gain")
	blackLevel := emit.BroadcastWordParameter("blackLevel")
	zero, signBit, gateLevel, gateSlope := broadcastWord(
		0,
	), broadcastWord(
		-1<<15,
	), broadcastWord(
		8192/5,
	), broadcastWord(
		20,
	)
	emitPixelLoop(16, func(index reg.Register) {
		value := loadVector(image.Idx(index, 2))
		gate := emitVector(VPMULLW, gateSlope, emitVector(VPMINSW, gateLevel, emitVector(VPMAXSW, zero, value)))
		noise := emitVector(VXORPS, signBit, emitVector(VPSLLW, Imm(8), emitVector(VPMOVZXBW, texture.Idx(index, 1))))
		VPMULHRSW(emitVector(VPMULHRSW, amplitudes.Idx(index, 2), scale), noise, noise)
		VPADDW(emitVector(VPMULHRSW, gate, noise), value, value)
		VPANDN(value, emitVector(VPCMPGTW, value, blackLevel), value)
		storePixels(emitVector(VPMULHRSW, gain, value), output.Idx(index, 1))
	})
}

func generateAddNoise() {
	TEXT("addNoiseAVX2", NOSPLIT, "func(image *byte, noise *int16, scale int16)")
	Pragma("noescape")
	image, noise, scale := loadPointer("image"), loadPointer("noise"), emit.BroadcastWordParameter("scale")
	emitPixelLoop(16, func(index reg.Register) {
		value := emitVector(VPMULHRSW, noise.Idx(index, 2), scale)
		storePixels(emitVector(VPADDSW, emitVector(VPMOVZXBW, image.Idx(index, 1)), value), image.Idx(index, 1))
	})
}

// generateShiftRows has windows 0 and 2 of a row in one register and 1 and 3 in another, as two loads provide them.
func generateShiftRows() {
	const order, functionSize, windowStep, margin = 4, 2 * vectorSize, 8, 4
	var identity, lowest, highest [2]Mem
	for half, name := range []string{"Even", "Odd"} {
		getStart := func(lane int) int { return (lane/windowStep*2+half)*windowStep - margin }
		identity[half] = emit.DeclareWords(
			"identity"+name,
			func(lane int) int { return (lane%windowStep+margin)<<8 + 2 },
		)
		lowest[half] = emit.DeclareWords("lowest"+name, func(lane int) int { return max(-getStart(lane), 0) << 8 })
		highest[half] = emit.DeclareWords(
			"highest"+name,
			func(lane int) int { return min(imageSide-1-getStart(lane), 15) << 8 },
		)
	}
	highBytes := emit.DeclareWords("highBytes", func(lane int) int { return (lane%windowStep*2 + 1) * 0x101 })
	declareConstant := func(name string, value int) Mem { return emit.DeclareWords(name, func(int) int { return value }) }
	nextPixel, weightMask := declareConstant("nextPixel", 1<<8), declareConstant("weightMask", 63)
	weightSpread, fullWeight := declareConstant("weightSpread", 255), declareConstant("fullWeight", 64)
	inverseWeight := declareConstant("inverseWeight", 1<<15/64)

	TEXT("shiftRowsAVX2", NOSPLIT, "func(output, input *byte, basis, parameters *int16)")
	Pragma("noescape")
	output, input := loadPointer("output"), loadPointer("input")
	basis, parameters := loadPointer("basis"), loadPointer("parameters")
	factors := allocateVectors(2 * order)
	for along := range order {
		var sums [2]reg.VecVirtual
		for across := range order {
			parameter := emitVector(VPBROADCASTW, parameters.Offset(2*(along*order+across)))
			for half := range sums {
				cosines := basis.Offset((order+across)*functionSize + half*vectorSize)
				accumulate(VPADDW, &sums[half], emitVector(VPMULHRSW, cosines, parameter))
			}
		}
		for half, sum := range sums {
			VMOVDQA(sum, factors.Offset(along*functionSize+half*vectorSize))
		}
	}
	var functions [order][2]reg.VecVirtual
	for along := range functions {
		first := loadVector(basis.Offset(along * functionSize))
		for half, selection := range []uint64{0x20, 0x31} {
			functions[along][half] = YMM()
			VPERM2I128(Imm(selection), basis.Offset(along*functionSize+vectorSize), first, functions[along][half])
		}
	}
	emitCountedLoop("rows", U32(imageSide), func() {
		var values [2]reg.VecVirtual
		for along := range functions {
			factor := emitVector(VPBROADCASTW, factors.Offset(along*functionSize))
			for half := range values {
				accumulate(VPADDW, &values[half], emitVector(VPMULHRSW, functions[along][half], factor))
			}
		}
		for half, position := range values {
			VPADDW(identity[half], position, position)
			VPMAXSW(lowest[half], position, position)
			VPMINSW(highest[half], position, position)
			indexes := emitVector(VPADDW, nextPixel, emitVector(VPSHUFB, highBytes, position))
			weights := emitVector(VANDPS, weightMask, emitVector(VPSRLW, Imm(2), position))
			VPADDW(fullWeight, emitVector(VPMULLW, weightSpread, weights), weights)
			pixels := emitVector(VPSHUFB, indexes, loadVector(input.Offset(half*windowStep-margin)))
			values[half] = emitVector(VPMULHRSW, inverseWeight, emitVector(VPMADDUBSW, weights, pixels))
		}
		VMOVDQU(emitVector(VPACKUSWB, values[1], values[0]), output)
	}, pointerStep{factors, 2}, pointerStep{input, imageSide}, pointerStep{output, imageSide})
	VZEROUPPER()
	RET()
}

// generateTransposeImage has the first 16 rows in the lower lanes and the last 16 in the upper, and takes 8 columns at a time.
func generateTransposeImage() {
	const lastStart = imageSide - 16
	TEXT("transposeImageAVX2", NOSPLIT, "func(output, input *byte)")
	Pragma("noescape")
	output, input := loadPointer("output"), loadPointer("input")
	for _, column := range []int{0, 8, lastStart, lastStart + 8} {
		start, interleave := column, VPUNPCKLBW
		if column%lastStart != 0 {
			start, interleave = column-8, VPUNPCKHBW
		}
		loadRow := func(row int) reg.VecVirtual {
			vector := YMM()
			VBROADCASTI128(input.Offset(row*imageSide+start), vector)
			VINSERTI128(Imm(1), input.Offset((row+lastStart)*imageSide+start), vector, vector)
			return vector
		}
		var vectors [8]reg.VecVirtual
		for index := range vectors {
			vectors[index] = emitVector(interleave, loadRow(2*index+1), loadRow(2*index))
		}
		for stage, interleave := range [][2]func(...Op){
			{VPUNPCKLWD, VPUNPCKHWD}, {VPUNPCKLDQ, VPUNPCKHDQ}, {VPUNPCKLQDQ, VPUNPCKHQDQ},
		} {
			previous, distance := vectors, 1<<stage
			for pair := range len(vectors) / 2 {
				first := pair/distance*2*distance + pair%distance
				for half := range interleave {
					vectors[2*pair+half] = emitVector(interleave[half], previous[first+distance], previous[first])
				}
			}
		}
		for index, vector := range vectors {
			VMOVDQU(vector.AsX(), output.Offset((column+index)*imageSide))
			VEXTRACTI128(Imm(1), vector, output.Offset((column+index)*imageSide+lastStart))
		}
	}
	VZEROUPPER()
	RET()
}

func generateTransformFixed() {
	const halfSide, blockSide, pixelScale = imageSide / 2, 16, 8
	// A folded row has a vector for each vertical and horizontal parity, and a partial row one for each horizontal parity.
	const foldedRowSize, partialRowSize = 4 * vectorSize, 2 * vectorSize
	// After mirroredQuads, each lane holds its pixels and their mirror images, which mirroredPairs makes adjacent.
	mirroredQuads := emit.DeclareWords(
		"mirroredQuads",
		func(lane int) int { return []int{0, 1, 5, 6, 2, 3, 4, 4}[lane/2] * (1 - lane%2) },
	)
	mirroredPairs := emit.DeclareWords("mirroredPairs", func(lane int) int {
		if lane < 8 {
			return lane | (15-lane)<<8
		}
		return (lane - 8) | (19-lane)<<8
	})
	TEXT("transformFixedAVX2", 0, "func(coefficients *float32, image *byte, vertical, horizontal *int16)")
	Pragma("noescape")
	folded := allocateVectors(4*halfSide + 2*blockSide)
	partial := copyPointer(folded.Offset(halfSide * foldedRowSize))
	upperRow, foldedRow := loadPointer("image"), copyPointer(folded)
	lowerRow, quads := copyPointer(upperRow.Offset(imageSize-imageSide)), loadVector(mirroredQuads)
	signs := []reg.VecVirtual{broadcastWord(pixelScale | pixelScale<<8), broadcastWord(pixelScale | -pixelScale<<8)}
	emitCountedLoop("foldedRows", U32(halfSide), func() {
		upper := emitVector(VPSHUFB, mirroredPairs, emitVector(VPERMD, upperRow, quads))
		lower := emitVector(VPSHUFB, mirroredPairs, emitVector(VPERMD, lowerRow, quads))
		for parity, sign := range signs {
			upper, lower := emitVector(VPMADDUBSW, sign, upper), emitVector(VPMADDUBSW, sign, lower)
			VMOVDQA(emitVector(VPADDW, lower, upper), foldedRow.Offset(parity*vectorSize))
			VMOVDQA(emitVector(VPSUBW, lower, upper), foldedRow.Offset((2+parity)*vectorSize))
		}
	}, pointerStep{upperRow, imageSide}, pointerStep{lowerRow, -imageSide}, pointerStep{foldedRow, foldedRowSize})

	const passSize = 4
	vertical, partialRow := loadPointer("vertical"), copyPointer(partial)
	emitCountedLoop("verticalFrequencies", U32(blockSide/passSize), func() {
		var sums [passSize][2]reg.VecVirtual
		for y := range halfSide {
			for frequency := range sums {
				cosine := emitVector(VPBROADCASTD, vertical.Offset(4*(y*blockSide+frequency)))
				for parity := range sums[frequency] {
					values := folded.Offset(y*foldedRowSize + (frequency%2*2+parity)*vectorSize)
					accumulate(VPADDW, &sums[frequency][parity], emitVector(VPMULHRSW, values, cosine))
				}
			}
		}
		for frequency := range sums {
			for parity, sum := range sums[frequency] {
				VMOVDQA(sum, partialRow.Offset(frequency*partialRowSize+parity*vectorSize))
			}
		}
	}, pointerStep{vertical, 4 * passSize}, pointerStep{partialRow, passSize * partialRowSize})

	horizontal, coefficients := loadPointer("horizontal"), loadPointer("coefficients")
	inverseScale := broadcastFloat(1.0/(pixelScale<<15), YMM())
	// The even frequencies' cosines stay in registers, because the loop would otherwise wait for its loads.
	var cosines [2][halfSide / 2]Op
	for pair := range halfSide / 2 {
		cosines[0][pair] = loadVector(horizontal.Offset(pair * vectorSize))
		cosines[1][pair] = horizontal.Offset((halfSide/2 + pair) * vectorSize)
	}
	emitCountedLoop("coefficientRows", U32(blockSide), func() {
		var sums [2]reg.VecVirtual
		for parity := range sums {
			for pair, cosine := range cosines[parity] {
				values := emitVector(VPBROADCASTD, partial.Offset(parity*vectorSize+4*pair))
				accumulate(VPADDD, &sums[parity], emitVector(VPMADDWD, cosine, values))
			}
			VMULPS(inverseScale, emitVector(VCVTDQ2PS, sums[parity]), sums[parity])
		}
		VMOVUPS(emitVector(VUNPCKLPS, sums[1], sums[0]), coefficients)
		VMOVUPS(emitVector(VUNPCKHPS, sums[1], sums[0]), coefficients.Offset(vectorSize))
	}, pointerStep{partial, partialRowSize}, pointerStep{coefficients, 2 * vectorSize})
	VZEROUPPER()
	RET()
}
