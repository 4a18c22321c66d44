package imaging

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// A compact record holds the lowest frequencies of an image, in bands that share a scale and a bit
// width. It has no header and no length, so every string of RecordSize bytes is an image.
// docs/reference/formats.md specifies it.
const (
	bandSize  = 16
	bandCount = 15
	// A plane is bandSize 16-bit words, each with one coefficient of several bands.
	planeSize   = 2 * bandSize
	planeCount  = 3
	scaleOffset = planeCount * planeSize
	// RecordBlockSide is the number of frequencies that a record reaches along each axis.
	RecordBlockSide = 16
	recordBlockSize = RecordBlockSide * RecordBlockSide
	// basisScale is the factor of the decoder's integer basis. With it, no sum of any record exceeds 2^24,
	// and the result of the first pass fits in 16 bits.
	basisScale     = 1 << basisScaleBits
	basisScaleBits = 8
	// meanStep is the constant coefficient for each unit of a record's last byte.
	meanStep = 29
)

// RecordSize is the size of a compact image, in bytes: its planes, each band's scale, and its mean.
const RecordSize = scaleOffset + bandCount + 1

// planeWidths holds the bit width of each band, from the top of its plane's words.
var planeWidths = [planeCount][]uint32{{6, 5, 5}, {4, 3, 3, 3, 3}, {3, 3, 2, 2, 2, 2, 2}}

// rangePerDeviation holds, for each bit width, the largest half range in standard deviations. For 2 and
// 3 bits, that is the best uniform quantizer of a normal value.
var rangePerDeviation = [...]float32{2: 1.991, 3: 2.344, 4: 4, 5: 4, 6: 4}

// band describes the codes of bandSize coefficients. The kernels read its fields in this order.
type band struct {
	planeOffset, width, shift uint32
	// halfCount is half the number of codes.
	halfCount float32
	// The half range is the smaller of peakGain times the largest magnitude, and normGain times the norm.
	peakGain, normGain float32
}

// bandValues holds the coefficients of a record.
type bandValues = [bandCount][bandSize]float32

// bandIntegers holds the coefficients as they are decoded.
type bandIntegers = [bandCount][bandSize]int32

var bands, bandPositions = listBands(), listBandPositions()

func listBands() (bands []band) {
	for plane, widths := range planeWidths {
		shift := uint32(16)
		for _, width := range widths {
			shift -= width
			halfCount := float32(int(1) << (width - 1))
			bands = append(bands, band{uint32(plane * planeSize), width, shift, halfCount, 1 + 0.25/halfCount,
				rangePerDeviation[width] / 4})
		}
	}
	return bands
}

// listBandPositions returns each coefficient's row-major index in the block of frequencies.
func listBandPositions() (bandPositions [bandCount][bandSize]uint8) {
	var positions []uint8
	for position := 1; position < recordBlockSize; position++ {
		positions = append(positions, uint8(position))
	}
	computeSquaredRadius := func(position uint8) int {
		row := int(position / RecordBlockSide)
		column := int(position % RecordBlockSide)
		return row*row + column*column
	}
	slices.SortStableFunc(
		positions,
		func(a, b uint8) int { return cmp.Compare(computeSquaredRadius(a), computeSquaredRadius(b)) },
	)
	for index := range bandPositions {
		bandPositions[index] = [bandSize]uint8(positions[index*bandSize:])
	}
	return bandPositions
}

// blockIndexes holds each coefficient's index in an integerBlock.
var blockIndexes = listBlockIndexes()

func listBlockIndexes() (indexes [bandCount][bandSize]uint8) {
	for band := range bandPositions {
		for word, position := range bandPositions[band] {
			row := int(position / RecordBlockSide)
			column := int(position % RecordBlockSide)
			indexes[band][word] = uint8(getFrequencyIndex(row)*RecordBlockSide + getFrequencyIndex(column))
		}
	}
	return indexes
}

var integerBasis = buildIntegerBasis()

func buildIntegerBasis() linalg.Matrix {
	basis := linalg.NewMatrix(RecordBlockSide, Side)
	copy(basis.Data, buildCosines().Data)
	linalg.RoundScaled(basis.Data, basisScale)
	return basis
}

// RecordCodec converts between images and compact records. The zero value is ready to use. It holds
// scratch memory, so each goroutine needs its own.
type RecordCodec struct {
	dct         DCT
	encoded     [recordBlockSize]float32
	ordered     bandValues
	dequantized bandIntegers
	// The frequencies that no band has stay zero.
	decoded integerBlock
}

// Decode writes the image of record. Its result is the same on every processor.
func (c *RecordCodec) Decode(image, record []byte) {
	if record := (*[RecordSize]byte)(record); !dequantizeBlockVector(&c.decoded, record) {
		c.dequantizeBlock(record)
	}
	c.decoded[0] = meanStep * int16(record[RecordSize-1])
	invertBlock((*[Size]byte)(image), &c.decoded)
}

func (c *RecordCodec) dequantizeBlock(record *[RecordSize]byte) {
	dequantizeBands(&c.dequantized, record)
	for band := range blockIndexes {
		for word, index := range &blockIndexes[band] {
			c.decoded[index] = int16(c.dequantized[band][word])
		}
	}
}

// Encode writes the record of image. Its result is the same on every processor.
func (c *RecordCodec) Encode(record, image []byte) {
	c.dct.TransformBytes(c.encoded[:], image, RecordBlockSide)
	c.encodeCoefficients(record)
}

// EncodeFixed is Encode with TransformFixed, which is faster and rounds differently.
func (c *RecordCodec) EncodeFixed(record []byte, image *PaddedImage) {
	TransformFixed(&c.encoded, image)
	c.encodeCoefficients(record)
}

func (c *RecordCodec) encodeCoefficients(record []byte) {
	if record := (*[RecordSize]byte)(record); !quantizeBlockVector(record, &c.encoded) {
		c.quantizeBlock(record)
	}
	constantGain := integerBasis.Data[0] / basisScale
	record[RecordSize-1] = byte(c.encoded[0]/Side/(meanStep*constantGain*constantGain) + 0.5)
}

func (c *RecordCodec) quantizeBlock(record *[RecordSize]byte) {
	for index := range bandPositions {
		values, positions := &c.ordered[index], &bandPositions[index]
		// Unrolling halves the time of this loop.
		for word := 0; word < bandSize; word += 4 {
			values[word] = c.encoded[positions[word]]
			values[word+1] = c.encoded[positions[word+1]]
			values[word+2] = c.encoded[positions[word+2]]
			values[word+3] = c.encoded[positions[word+3]]
		}
	}
	quantizeBands(record, &c.ordered)
}

// dequantizeBands gives a code q of b bits, in a band of scale s, the integer nearest to
// (q + 1/2)·s²/2^(b+3).
func dequantizeBands(values *bandIntegers, record *[RecordSize]byte) {
	for index, band := range bands {
		scale := int32(record[scaleOffset+index])
		for word := range bandSize {
			bits := int32(binary.LittleEndian.Uint16(record[int(band.planeOffset)+2*word:]))
			code := bits << (32 - band.shift - band.width) >> (32 - band.width)
			values[index][word] = ((2*code+1)*scale*scale + 8<<band.width) >> (band.width + 4)
		}
	}
}

func quantizeBandsPortable(record *[RecordSize]byte, values *bandValues) {
	computeRoot := func(value float32) float32 { return float32(math.Sqrt(float64(value))) }
	clear(record[:scaleOffset])
	for index, band := range bands {
		var squares [bandSize]float32
		var peak float32
		for word, value := range &values[index] {
			squares[word] = float32(value * value)
			peak = max(peak, value, -value)
		}
		// The AVX2 kernel adds in this order.
		for width := bandSize / 2; width > 0; width /= 2 {
			for word := range width {
				squares[word] += squares[word+width]
			}
		}
		energy := squares[0]
		// No image has a coefficient above 3,570, so the scale fits in a byte.
		scale := float32(math.RoundToEven(float64(4 * computeRoot(min(band.peakGain*peak,
			band.normGain*computeRoot(energy))))))
		record[scaleOffset+index] = byte(scale)
		gain := 16 * band.halfCount / max(scale*scale, 1)
		for word, value := range &values[index] {
			level := uint16(min(max(linalg.MultiplyAdd(value, gain, band.halfCount), 0), 2*band.halfCount-1))
			bits := record[int(band.planeOffset)+2*word:]
			binary.LittleEndian.PutUint16(
				bits,
				binary.LittleEndian.Uint16(bits)|(level^uint16(band.halfCount))<<band.shift,
			)
		}
	}
}

// EncodeRecords writes the record of each of the concatenated images.
func EncodeRecords(records, pixels []byte) {
	codec := new(RecordCodec)
	for row := range len(pixels) / Size {
		codec.Encode(records[row*RecordSize:], GetImage(pixels, row))
	}
}

// DecodeRecords writes the image of each of the concatenated records.
func DecodeRecords(pixels, records []byte) {
	codec := new(RecordCodec)
	const prefetchDistance = 2
	rowCount := len(records) / RecordSize
	for row := range rowCount {
		Prefetch(GetImage(pixels, min(row+prefetchDistance, rowCount-1)))
		codec.Decode(GetImage(pixels, row), records[row*RecordSize:])
	}
}
