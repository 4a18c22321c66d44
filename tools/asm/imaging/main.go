// Command imaging generates the assembly kernels of internal/numeric/imaging.
package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

//go:generate go run . -out ../../../internal/numeric/imaging/kernels_amd64.s -stubs ../../../internal/numeric/imaging/kernels_amd64.go -pkg imaging

const (
	imageSide = 28
	imageSize = imageSide * imageSide
)

func main() {
	ConstraintExpr("!purego")
	generateResample("resampleAVX2", 8, YMM)
	generateResample("resampleAVX512", 16, ZMM)
	generateCountBins()
	generateAddImage()
	generateTransformFeatures()
	generateQuantizeBands()
	generateInvertBlock()
	generatePrefetch()
	generateQuantize()
	generateAddTexture()
	for _, blockSide := range []int{12, 16} {
		generateTransformBytes(blockSide)
		generateInvert(blockSide)
	}
	generateInvertBlockAVX512()
	generateDequantizeBlock()
	generateQuantizeBlock()
	generateQuantizeAVX512()
	generateAddTextureAVX512()
	generateCountBinsAVX512()
	generateCombineStrip("AVX2", YMM, 6)
	generateCombineStrip("AVX512", ZMM, 12)
	generateFixedKernels()
	Generate()
}

// emitPixelLoop emits a loop over one image that runs body for each laneCount pixels, then any
// epilogues, and the return.
func emitPixelLoop(laneCount uint64, body func(index reg.Register), epilogues ...func()) {
	index := GP64()
	XORQ(index, index)
	Label("loop")
	body(index)
	ADDQ(Imm(laneCount), index)
	CMPQ(index, U32(imageSize))
	JB(LabelRef("loop"))
	for _, emitEpilogue := range epilogues {
		emitEpilogue()
	}
	VZEROUPPER()
	RET()
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func broadcastBits(bits uint32, vector reg.VecVirtual) reg.VecVirtual {
	scalar := GP32()
	MOVL(U32(bits), scalar)
	if vector.Size() == emit.ZMMSize {
		VPBROADCASTD(scalar, vector)
		return vector
	}
	VMOVD(scalar, vector.AsX())
	VPBROADCASTD(vector.AsX(), vector)
	return vector
}

func broadcastFloat(value float32, vector reg.VecVirtual) reg.VecVirtual {
	return broadcastBits(math.Float32bits(value), vector)
}

// generateResample emits bilinear interpolation. With AVX2, one 32-bit gather from a table of
// vertical pixel pairs fetches all four corners. With AVX-512, one fetches two adjacent pixels, and
// the lower pair is taken from the high half of its word, so that no load passes the image's end.
func generateResample(name string, laneCount uint64, newVector func() reg.VecVirtual) {
	TEXT(name, 0, "func(output *float32, image *byte, x, y *float32)")
	Pragma("noescape")
	output := loadPointer("output")
	image := loadPointer("image")
	x := loadPointer("x")
	y := loadPointer("y")
	zero := broadcastFloat(0, newVector())
	limit := broadcastFloat(imageSide-1-1.0/4096, newVector())
	side := broadcastBits(imageSide, newVector())
	lowByte := broadcastBits(0xff, newVector())
	splitCoordinate := func(address Mem) (whole, fraction reg.VecVirtual) {
		whole, fraction = newVector(), newVector()
		floor := newVector()
		VMOVUPS(address, fraction)
		VMAXPS(zero, fraction, fraction) // In this operand order, NaN becomes zero.
		VMINPS(limit, fraction, fraction)
		VCVTTPS2DQ(fraction, whole)
		VCVTDQ2PS(whole, floor)
		VSUBPS(floor, fraction, fraction)
		return whole, fraction
	}
	gatherWords := func(address Mem, words reg.VecVirtual) {
		VXORPS(zero, zero, words)
		if laneCount == 16 {
			mask := K()
			KXNORW(reg.K0, reg.K0, mask)
			VPGATHERDD(address, mask, words)
		} else {
			mask := newVector()
			VPCMPEQD(zero, zero, mask)
			VPGATHERDD(mask, address, words)
		}
	}
	extractPixel := func(words reg.VecVirtual, byteIndex uint64) reg.VecVirtual {
		pixel := newVector()
		if byteIndex > 0 {
			VPSRLD(Imm(8*byteIndex), words, pixel)
			words = pixel
		}
		if byteIndex < 3 {
			VANDPS(lowByte, words, pixel)
		}
		VCVTDQ2PS(pixel, pixel)
		return pixel
	}
	interpolate := func(start, end, fraction reg.VecVirtual) reg.VecVirtual {
		VSUBPS(start, end, end)
		VFMADD231PS(fraction, end, start)
		return start
	}
	var permuteCorners func(index, offsets, corners reg.Register)
	var pairs Mem
	upperRightByte := uint64(1)
	lowerLeftByte := uint64(2)
	if laneCount == 16 {
		permuteCorners = prepareCornerPermutation(image)
	} else {
		pairs = emitVerticalPairs(image)
		upperRightByte = 2
		lowerLeftByte = 1
	}
	emitPixelLoop(laneCount, func(index reg.Register) {
		column, xFraction := splitCoordinate(x.Idx(index, 4))
		offset, yFraction := splitCoordinate(y.Idx(index, 4))
		VPMULLW(side, offset, offset)
		VPADDD(column, offset, offset)
		upperWords := newVector()
		lowerWords := newVector()
		if laneCount == 16 {
			permuteCorners(index, offset, upperWords)
			VMOVAPS(upperWords, lowerWords)
			JMP(LabelRef("interpolate"))
			Label("gather")
			gatherWords(image.Idx(offset, 1), upperWords)
			gatherWords(image.Idx(offset, 1).Offset(imageSide-2), lowerWords)
			Label("interpolate")
		} else {
			gatherWords(pairs.Idx(offset, 2), upperWords)
			lowerWords = upperWords
		}
		upper := interpolate(extractPixel(upperWords, 0), extractPixel(upperWords, upperRightByte), xFraction)
		lower := interpolate(extractPixel(lowerWords, lowerLeftByte), extractPixel(lowerWords, 3), xFraction)
		VMOVUPS(interpolate(upper, lower, yFraction), output.Idx(index, 4))
	})
}

// emitVerticalPairs fills a table on the stack with each pixel, followed by the pixel below it.
func emitVerticalPairs(image Mem) Mem {
	const pairCount = imageSize - imageSide
	pairs := Mem{Base: GP64()}
	LEAQ(AllocLocal(2*pairCount), pairs.Base)
	for start := 0; start < pairCount; start += 16 {
		start := min(start, pairCount-16)
		upper := YMM()
		lower := YMM()
		VPMOVZXBW(image.Offset(start), upper)
		VPMOVZXBW(image.Offset(start+imageSide), lower)
		VPSLLW(Imm(8), lower, lower)
		VPOR(upper, lower, lower)
		VMOVDQU(lower, pairs.Offset(2*start))
	}
	return pairs
}

// prepareCornerPermutation loads constants, and returns an emitter that fetches each point's four
// corners by byte permutation (VBMI), which is several times faster than two gathers. It covers a
// window of nine rows around the output pixels, and jumps to "gather" if any point is outside.
func prepareCornerPermutation(image Mem) func(index, offsets, corners reg.Register) {
	const windowSize = 256
	lastOffset := broadcastBits(windowSize-imageSide-2, ZMM())
	everyByte := broadcastBits(0x01010101, ZMM())
	cornerOffsets := broadcastBits(1<<8|imageSide<<16|(imageSide+1)<<24, ZMM())
	firstStart := GP64()
	lastStart := GP64()
	XORQ(firstStart, firstStart)
	MOVQ(U32(imageSize-windowSize), lastStart)
	return func(index, offsets, corners reg.Register) {
		const greaterThan = 6
		start := GP64()
		indexes := ZMM()
		upperHalf := ZMM()
		mask := K()
		LEAQ(Mem{Base: index, Disp: (16 + imageSide - windowSize) / 2}, start)
		CMPQ(start, firstStart)
		CMOVQLT(firstStart, start)
		CMPQ(start, lastStart)
		CMOVQGT(lastStart, start)
		VPBROADCASTD(start.As32(), indexes)
		VPSUBD(indexes, offsets, indexes)
		VPCMPUD(Imm(greaterThan), lastOffset, indexes, mask)
		KORTESTW(mask, mask)
		JNZ(LabelRef("gather"))
		VPMULLD(everyByte, indexes, indexes)
		VPADDD(cornerOffsets, indexes, indexes)
		for half, vector := range []reg.Register{corners, upperHalf} {
			VMOVDQU8(image.Idx(start, 1).Offset(128*half), vector)
			VPERMT2B(image.Idx(start, 1).Offset(128*half+64), indexes, vector)
		}
		VPMOVB2M(indexes, mask)
		VMOVDQU8(upperHalf, mask, corners)
	}
}

func generatePrefetch() {
	const cacheLineSize = 64
	TEXT("prefetch", NOSPLIT, "func(content []byte)")
	Pragma("noescape")
	content, end := Load(Param("content").Base(), GP64()), Load(Param("content").Len(), GP64())
	ADDQ(content, end)
	ANDQ(I8(-cacheLineSize), content)
	Label("lines")
	PREFETCHT0(Mem{Base: content})
	ADDQ(Imm(cacheLineSize), content)
	CMPQ(content, end)
	JB(LabelRef("lines"))
	RET()
}

func generateQuantize() {
	TEXT("quantizeAVX2", NOSPLIT, "func(image *byte, values *float32, gain float32)")
	Pragma("noescape")
	image := loadPointer("image")
	values := loadPointer("values")
	gain := emit.BroadcastParameter("gain")
	limit := broadcastFloat(255, YMM())
	emitPixelLoop(16, func(index reg.Register) {
		halves := []reg.VecVirtual{YMM(), YMM()}
		for half, vector := range halves {
			VMULPS(values.Idx(index, 4).Offset(32*half), gain, vector)
			VMINPS(vector, limit, vector)
			VCVTPS2DQ(vector, vector)
		}
		words := YMM()
		packed := XMM()
		VPACKSSDW(halves[1], halves[0], words)
		VPERMQ(Imm(0b11_01_10_00), words, words)
		VEXTRACTI128(Imm(1), words, packed)
		VPACKUSWB(packed, words.AsX(), packed)
		VMOVDQU(packed, image.Idx(index, 1))
	})
}

func generateAddTexture() {
	TEXT("addTextureAVX2", NOSPLIT, "func(values, amplitudes, noise *float32, gateSlope, blackLevel float32)")
	Pragma("noescape")
	values := loadPointer("values")
	amplitudes := loadPointer("amplitudes")
	noise := loadPointer("noise")
	gateSlope := emit.BroadcastParameter("gateSlope")
	blackLevel := emit.BroadcastParameter("blackLevel")
	zero := broadcastFloat(0, YMM())
	one := broadcastFloat(1, YMM())
	emitPixelLoop(8, func(index reg.Register) {
		const greaterOrEqual = 13
		value := YMM()
		gate := YMM()
		isVisible := YMM()
		VMOVUPS(values.Idx(index, 4), value)
		VMULPS(gateSlope, value, gate)
		VMAXPS(zero, gate, gate)
		VMINPS(one, gate, gate)
		VMULPS(amplitudes.Idx(index, 4), gate, gate)
		VFMADD231PS(noise.Idx(index, 4), gate, value)
		VCMPPS(Imm(greaterOrEqual), blackLevel, value, isVisible)
		VANDPS(isVisible, value, value)
		VMOVUPS(value, values.Idx(index, 4))
	})
}
