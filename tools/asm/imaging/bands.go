package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

// The offsets of the fields of imaging.band, and its size.
const (
	planeOffsetField = 4 * iota
	widthField
	shiftField
	halfCountField
	peakGainField
	normGainField
	bandStructSize
)

// bandOperands locates one band: its description, its 16 words, its scale byte and its 16 coefficients.
type bandOperands struct{ band, plane, scale, values Mem }

func declareBandKernel(name, valueType string) {
	TEXT(name, NOSPLIT, "func(planes, scales *byte, values *"+valueType+", bands *uint32, bandCount int)")
	Pragma("noescape")
}

// emitBandLoop emits a loop that runs body for each band, and the return.
func emitBandLoop(body func(operands bandOperands)) {
	planes := loadPointer("planes")
	remaining := Load(Param("bandCount"), GP64())
	planeOffset := GP64()
	operands := bandOperands{loadPointer("bands"), planes.Idx(planeOffset, 1), loadPointer("scales"),
		loadPointer("values")}
	Label("loop")
	MOVLQZX(operands.band.Offset(planeOffsetField), planeOffset)
	body(operands)
	ADDQ(Imm(bandStructSize), operands.band.Base)
	INCQ(operands.scale.Base)
	ADDQ(Imm(16*4), operands.values.Base)
	DECQ(remaining)
	JNZ(LabelRef("loop"))
	VZEROUPPER()
	RET()
}

func (o bandOperands) broadcastField(offset int) reg.VecVirtual {
	vector := YMM()
	VPBROADCASTD(o.band.Offset(offset), vector)
	return vector
}

// emitVector emits an instruction whose destination is a new register.
func emitVector(instruction func(...Op), sources ...Op) reg.VecVirtual {
	result := YMM()
	instruction(append(sources, result)...)
	return result
}

// emitReduction combines the 16 lanes of halves, and returns the result in every lane.
func emitReduction(combine func(...Op), halves [2]reg.VecVirtual) reg.VecVirtual {
	result := emitVector(combine, halves[0], halves[1])
	swapped := YMM()
	VPERM2F128(Imm(1), result, result, swapped)
	combine(swapped, result, result)
	for _, order := range []uint64{0b01_00_11_10, 0b10_11_00_01} {
		combine(emitVector(VPERMILPS, Imm(order), result), result, result)
	}
	return result
}

// generateQuantizeBands emits imaging.quantizeBandsPortable, for planes that start as zero.
func generateQuantizeBands() {
	declareBandKernel("quantizeBandsAVX2", "float32")
	zero := broadcastFloat(0, YMM())
	one := broadcastFloat(1, YMM())
	sixteen := broadcastFloat(16, YMM())
	magnitudeMask := broadcastBits(math.MaxInt32, YMM())
	emitBandLoop(func(o bandOperands) {
		var values, squares, magnitudes [2]reg.VecVirtual
		for half := range values {
			values[half] = emitVector(VMOVUPS, o.values.Offset(32*half))
			squares[half] = emitVector(VMULPS, values[half], values[half])
			magnitudes[half] = emitVector(VANDPS, magnitudeMask, values[half])
		}
		normLimit := emitVector(VMULPS, emitVector(VSQRTPS, emitReduction(VADDPS, squares)),
			o.broadcastField(normGainField))
		peakLimit := emitVector(VMULPS, emitReduction(VMAXPS, magnitudes), o.broadcastField(peakGainField))
		squaredScale := emitVector(VMULPS, sixteen, emitVector(VMINPS, normLimit, peakLimit))
		scale := emitVector(VCVTPS2DQ, emitVector(VSQRTPS, squaredScale))
		VPEXTRB(Imm(0), scale.AsX(), o.scale)
		VCVTDQ2PS(scale, scale)
		halfCount := o.broadcastField(halfCountField)
		gain := emitVector(VDIVPS, emitVector(VMAXPS, one, emitVector(VMULPS, scale, scale)),
			emitVector(VMULPS, sixteen, halfCount))
		maxLevel := emitVector(VSUBPS, one, emitVector(VADDPS, halfCount, halfCount))
		signBit := emitVector(VCVTPS2DQ, halfCount)
		shift := o.broadcastField(shiftField)
		for _, value := range values {
			VFMADD213PS(halfCount, gain, value)
			VMAXPS(zero, value, value)
			VMINPS(maxLevel, value, value)
			VCVTTPS2DQ(value, value)
			VPXOR(signBit, value, value)
			VPSLLVD(shift, value, value)
		}
		words := emitVector(VPERMQ, Imm(0b11_01_10_00), emitVector(VPACKUSDW, values[1], values[0]))
		VPOR(o.plane, words, words)
		VMOVDQU(words, o.plane)
	})
}

// generateDequantizeBlock writes an integerBlock from a record. imaging.dequantizationTables describes the tables.
func generateDequantizeBlock() {
	const laneSize, sourceCount, rowCount, fractionBits = 16, 6, 16, 3
	TEXT("dequantizeBlockAVX2", NOSPLIT, "func(block *int16, record *byte, tables *uint16)")
	Pragma("noescape")
	block, record, table := loadPointer("block"), loadPointer("record"), loadPointer("tables")
	var lanes [sourceCount + 1]reg.VecVirtual
	for index := range lanes {
		lanes[index] = YMM()
		VBROADCASTI128(record.Offset(index*laneSize), lanes[index])
	}
	sources, scales, half := lanes[:sourceCount], lanes[sourceCount], broadcastWord(1<<(fractionBits-1))
	getField := func(index int) Mem { return table.Offset((sourceCount + index) * vectorSize) }
	emitCountedLoop("rows", U32(rowCount), func() {
		var levels reg.VecVirtual
		for index, source := range sources {
			accumulate(VPADDW, &levels, emitVector(VPSHUFB, table.Offset(index*vectorSize), source))
		}
		VPMULLW(getField(0), levels, levels)
		VPAND(getField(1), levels, levels)
		VPOR(getField(2), levels, levels)
		squares := emitVector(VPSHUFB, getField(3), scales)
		VPMULLW(squares, squares, squares)
		// The squares are unsigned, so the signed product lacks levels where their highest bit is set.
		values := emitVector(VPMULHW, squares, levels)
		VPSRAW(Imm(15), squares, squares)
		VPAND(levels, squares, squares)
		VPADDW(squares, values, values)
		VPADDW(half, values, values)
		VPSRAW(Imm(fractionBits), values, values)
		VMOVDQU(values, block)
	}, pointerStep{block, vectorSize}, pointerStep{table, (sourceCount + 4) * vectorSize})
	VZEROUPPER()
	RET()
}
