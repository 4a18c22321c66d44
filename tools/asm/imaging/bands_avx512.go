package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

// These repeat the constants of compact.go.
const (
	bandCount, planeSize, scaleOffset = 15, 32, 96
	blockVectorCount                  = 16
)

// planeBandCounts holds the number of bands in each plane.
var planeBandCounts = []int{3, 5, 7}

// generateQuantizeBlock orders a block of frequencies into bands, and emits imaging.quantizeBandsPortable.
// imaging.quantizationTables describes the tables.
func generateQuantizeBlock() {
	const halfCounts, peakGains, normGains, shifts, positions = 0, 1, 2, 3, 4
	var halvings [4][2]Mem
	for level := range halvings {
		width := floatLaneCount / 2 >> level
		for half := range halvings[level] {
			halvings[level][half] = emit.DeclareBytes(fmt.Sprint("halving", 2*level+half), func(index int) int {
				lane := index / floatSize
				return lane/width*2*width + half*width + lane%width // VPERMI2PS ignores the other bytes.
			})
		}
	}
	TEXT("quantizeBlockAVX512", 0, "func(record *byte, block *float32, tables *uint32)")
	Pragma("noescape")
	record, block, tables := loadPointer("record"), loadPointer("block"), loadPointer("tables")
	getTable := func(table int) Mem { return tables.Offset(table * emit.ZMMSize) }
	var bands [bandCount]reg.VecVirtual
	for band := range bands {
		bands[band] = permuteBlock(block, emit.LoadZMM(getTable(positions+band)), blockVectorCount)
	}
	// reduceBands returns the results of 2^level bands from first on, each in 16>>level lanes.
	var reduceBands func(combine func(...Op), mapBand func(reg.VecVirtual) reg.VecVirtual, first, level int) reg.VecVirtual
	reduceBands = func(combine func(...Op), mapBand func(reg.VecVirtual) reg.VecVirtual, first, level int) reg.VecVirtual {
		if level == 0 {
			return mapBand(bands[min(first, bandCount-1)])
		}
		left, right := reduceBands(
			combine,
			mapBand,
			first,
			level-1,
		), reduceBands(
			combine,
			mapBand,
			first+1<<(level-1),
			level-1,
		)
		low, high := emit.LoadZMM(halvings[level-1][0]), emit.LoadZMM(halvings[level-1][1])
		VPERMI2PS(right, left, low)
		VPERMI2PS(right, left, high)
		return emitZMM(combine, high, low)
	}
	energies := reduceBands(
		VADDPS,
		func(v reg.VecVirtual) reg.VecVirtual { return emitZMM(VMULPS, v, v) },
		0,
		len(halvings),
	)
	magnitudeMask := emit.BroadcastConstantZMM(math.MaxInt32)
	peaks := reduceBands(
		VMAXPS,
		func(v reg.VecVirtual) reg.VecVirtual { return emitZMM(VANDPS, magnitudeMask, v) },
		0,
		len(halvings),
	)
	normLimits := emitZMM(VMULPS, getTable(normGains), emitZMM(VSQRTPS, energies))
	limits := emitZMM(VMINPS, normLimits, emitZMM(VMULPS, getTable(peakGains), peaks))
	one, sixteen, zero := broadcastFloat(1, ZMM()), broadcastFloat(16, ZMM()), emit.NewZeroZMM()
	scales := emitZMM(VCVTPS2DQ, emitZMM(VSQRTPS, emitZMM(VMULPS, sixteen, limits)))
	VPMOVDB(scales, record.Offset(scaleOffset))
	VCVTDQ2PS(scales, scales)
	gains := AllocLocal(emit.ZMMSize)
	VMOVUPS(emitZMM(VDIVPS, emitZMM(VMAXPS, one, emitZMM(VMULPS, scales, scales)),
		emitZMM(VMULPS, getTable(halfCounts), sixteen)), gains)
	band := 0
	for plane, count := range planeBandCounts {
		words := emit.NewZeroZMM()
		for end := band + count; band < end; band++ {
			values, halfCount := bands[band], emit.BroadcastZMM(getTable(halfCounts).Offset(band*floatSize))
			VFMADD213PS(halfCount, emit.BroadcastZMM(gains.Offset(band*floatSize)), values)
			VMAXPS(zero, values, values)
			VMINPS(emitZMM(VSUBPS, one, emitZMM(VADDPS, halfCount, halfCount)), values, values)
			VCVTTPS2DQ(values, values)
			VPXORD(emitZMM(VCVTPS2DQ, halfCount), values, values)
			VPSLLVD(emit.BroadcastZMM(getTable(shifts).Offset(band*floatSize)), values, values)
			VPORD(values, words, words)
		}
		VPMOVDW(words, record.Offset(plane*planeSize))
	}
	VZEROUPPER()
	RET()
}

// permuteBlock returns the elements at indexes among vectorCount vectors, which is a power of two.
func permuteBlock(block Mem, indexes reg.VecVirtual, vectorCount int) reg.VecVirtual {
	if vectorCount == 2 {
		values := emit.LoadZMM(block)
		VPERMT2PS(block.Offset(emit.ZMMSize), indexes, values)
		return values
	}
	half := vectorCount / 2
	lower, upper := permuteBlock(block, indexes, half), permuteBlock(block.Offset(half*emit.ZMMSize), indexes, half)
	isUpper := K()
	VPTESTMD(emit.BroadcastConstantZMM(int32(half*floatLaneCount)), indexes, isUpper)
	VMOVAPS(upper, isUpper, lower)
	return lower
}
