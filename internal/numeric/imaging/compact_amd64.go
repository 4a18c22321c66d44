//go:build !purego

package imaging

import "math"

// laneCount is the number of 32-bit lanes of the AVX-512 kernels.
const laneCount = 16

// dequantizationTables holds, for each laneCount coefficients of an integerBlock, their operands in
// dequantizeBandsPortable. The kernel reads the fields in this order.
var dequantizationTables = func() (tables [recordBlockSize / laneCount]struct {
	word, leftShift, rightShift, band, bias, fractionBits [laneCount]int32
},
) {
	for vector := range tables {
		for lane := range laneCount {
			tables[vector].band[lane] = bandCount // That lane of the scales is zero.
		}
	}
	for index, band := range bands {
		for word, position := range blockIndexes[index] {
			table, lane := &tables[position/laneCount], position%laneCount
			table.word[lane] = int32(band.planeOffset/2) + int32(word)
			// The code keeps one further bit, which the kernel sets to get 2·code + 1.
			table.leftShift[lane], table.rightShift[lane] = int32(32-band.shift-band.width), int32(31-band.width)
			table.band[lane], table.bias[lane], table.fractionBits[lane] = int32(
				index,
			), 8<<band.width, int32(
				band.width+4,
			)
		}
	}
	return tables
}()

// quantizationTables holds the fields of each band in one lane, and then bandPositions.
var quantizationTables = func() (tables struct {
	halfCount, peakGain, normGain, shift [laneCount]uint32
	positions                            [bandCount][bandSize]uint32
},
) {
	for index, band := range bands {
		tables.halfCount[index], tables.shift[index] = math.Float32bits(band.halfCount), band.shift
		tables.peakGain[index], tables.normGain[index] = math.Float32bits(
			band.peakGain,
		), math.Float32bits(
			band.normGain,
		)
		for word, position := range bandPositions[index] {
			tables.positions[index][word] = uint32(position)
		}
	}
	return tables
}()

// quantizeBlockVector writes all of record but its mean, or else returns false.
func quantizeBlockVector(record *[RecordSize]byte, block *[recordBlockSize]float32) bool {
	if hasAVX512() {
		quantizeBlockAVX512(&record[0], &block[0], &quantizationTables.halfCount[0])
	}
	return hasAVX512()
}

// dequantizeBlockVector writes all of block but its constant coefficient, or else returns false.
func dequantizeBlockVector(block *integerBlock, record *[RecordSize]byte) bool {
	if hasAVX512() {
		dequantizeBlockAVX512(&block[0], &record[0], &dequantizationTables[0].word[0])
	}
	return hasAVX512()
}
