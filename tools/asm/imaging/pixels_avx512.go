package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

func generateQuantizeAVX512() {
	transposition := emit.DeclareTransposition()
	TEXT("quantizeAVX512", NOSPLIT, "func(image *byte, values *float32, gain float32)")
	Pragma("noescape")
	image, values := loadPointer("image"), loadPointer("values")
	gain, limit, order := emit.BroadcastParameterTo(
		"gain",
		ZMM(),
	), broadcastFloat(
		255,
		ZMM(),
	), emit.LoadZMM(
		transposition,
	)
	for start := 0; start < imageSize; start += emit.ZMMSize {
		start := min(start, imageSize-emit.ZMMSize)
		var quarters [4]reg.VecVirtual
		for index := range quarters {
			scaled := emitZMM(VMULPS, values.Offset(start*floatSize+index*emit.ZMMSize), gain)
			quarters[index] = emitZMM(VCVTPS2DQ, emitZMM(VMINPS, scaled, limit))
		}
		low, high := emitZMM(VPACKSSDW, quarters[1], quarters[0]), emitZMM(VPACKSSDW, quarters[3], quarters[2])
		VMOVDQU64(emitZMM(VPERMB, emitZMM(VPACKUSWB, high, low), order), image.Offset(start))
	}
	VZEROUPPER()
	RET()
}

func generateAddTextureAVX512() {
	const greaterOrEqual = 13
	TEXT("addTextureAVX512", NOSPLIT, "func(values, amplitudes, noise *float32, gateSlope, blackLevel float32)")
	Pragma("noescape")
	values, amplitudes, noise := loadPointer("values"), loadPointer("amplitudes"), loadPointer("noise")
	gateSlope, blackLevel := emit.BroadcastParameterTo(
		"gateSlope",
		ZMM(),
	), emit.BroadcastParameterTo(
		"blackLevel",
		ZMM(),
	)
	zero, one := emit.NewZeroZMM(), broadcastFloat(1, ZMM())
	emitPixelLoop(floatLaneCount, func(index reg.Register) {
		value, isVisible := emit.LoadZMM(values.Idx(index, floatSize)), K()
		gate := emitZMM(VMINPS, one, emitZMM(VMAXPS, zero, emitZMM(VMULPS, gateSlope, value)))
		VFMADD231PS(noise.Idx(index, floatSize), emitZMM(VMULPS, amplitudes.Idx(index, floatSize), gate), value)
		VCMPPS(Imm(greaterOrEqual), blackLevel, value, isVisible)
		VMOVAPS_Z(value, isVisible, value)
		VMOVUPS(value, values.Idx(index, floatSize))
	})
}

// generateCountBinsAVX512 is generateCountBins for a strip of 64 pixels. A lookup gives a pixel's increments of two
// bins, in the nibbles of one byte, which hold 15 images.
func generateCountBinsAVX512() {
	const binCount, nibbleImageCount = 16, 15
	var increments [binCount / 2]Mem
	for pair := range increments {
		increments[pair] = emit.DeclareBytes(fmt.Sprint("binIncrements", pair), func(index int) int {
			return map[int]int{2 * pair: 1, 2*pair + 1: 1 << 4}[index%binCount]
		})
	}
	TEXT("countBinsAVX512", NOSPLIT, "func(counts, strip *byte, rows *int, rowCount int)")
	Pragma("noescape")
	counts, strip, rows := loadPointer("counts"), loadPointer("strip"), loadPointer("rows")
	remaining, groupRemaining, offset := Load(Param("rowCount"), GP64()), GP64(), GP64()
	nibbleMask := emit.BroadcastConstantZMM(0x0f0f0f0f)
	var totals [binCount]reg.VecVirtual
	for bin := range totals {
		totals[bin] = emit.NewZeroZMM()
	}
	Label("groups")
	var nibbles [binCount / 2]reg.VecVirtual
	for pair := range nibbles {
		nibbles[pair] = emit.NewZeroZMM()
	}
	MOVQ(U32(nibbleImageCount), groupRemaining)
	Label("images")
	IMUL3Q(U32(imageSize), rows.Idx(remaining, 8).Offset(-8), offset)
	bins := emitZMM(VPSRLW, Imm(4), strip.Idx(offset, 1))
	for pair, sum := range nibbles {
		VPADDB(emitZMM(VPERMB, increments[pair], bins), sum, sum)
	}
	DECQ(remaining)
	JZ(LabelRef("widen"))
	DECQ(groupRemaining)
	JNZ(LabelRef("images"))
	Label("widen")
	for bin, total := range totals {
		VPADDB(emitZMM(VPANDD, nibbleMask, emitZMM(VPSRLW, U8(bin%2*4), nibbles[bin/2])), total, total)
	}
	TESTQ(remaining, remaining)
	JNZ(LabelRef("groups"))
	for bin, total := range totals {
		VMOVDQU64(total, counts.Offset(bin*imageSize))
	}
	VZEROUPPER()
	RET()
}
