//go:build !purego

package imaging

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// laneCount is the number of 32-bit lanes of the AVX-512 kernels.
const laneCount = 16

// dequantizationTables holds the operands for each row of an integerBlock, in the order in which the kernel reads
// them. It turns a code q of b bits into the word (2q + 1)·2^(15-b), whose product with s² has 19 fractional bits.
var dequantizationTables = func() (tables [RecordBlockSide]struct {
	// wordSelectors holds a byte shuffle for each 16 bytes of the planes, and scaleSelector one for the scales.
	wordSelectors                                [2 * planeCount][RecordBlockSide]uint16
	shiftFactor, codeMask, oddBit, scaleSelector [RecordBlockSide]uint16
},
) {
	// A selector with the highest bit yields zero.
	const noByte, noWord, laneWordCount = 0x80, 0x8080, 8
	for row := range tables {
		for source := range tables[row].wordSelectors {
			copy(tables[row].wordSelectors[source][:], slices.Repeat([]uint16{noWord}, RecordBlockSide))
		}
	}
	for index, band := range bands {
		for word, position := range blockIndexes[index] {
			table, column := &tables[position/RecordBlockSide], position%RecordBlockSide
			source, offset := int(band.planeOffset)/(2*laneWordCount)+word/laneWordCount, uint16(2*(word%laneWordCount))
			table.wordSelectors[source][column] = offset | (offset+1)<<8
			table.shiftFactor[column] = 1 << (16 - band.shift - band.width)
			table.codeMask[column], table.oddBit[column] = math.MaxUint16<<(16-band.width), 1<<(15-band.width)
			table.scaleSelector[column] = uint16(index) | noByte<<8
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
	if linalg.HasAVX2 {
		dequantizeBlockAVX2(&block[0], &record[0], &dequantizationTables[0].wordSelectors[0][0])
	}
	return linalg.HasAVX2
}
