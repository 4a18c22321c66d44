package imaging

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/linalg"
)

// A compact record holds the lowest frequencies of an image, in bands that share a scale and a bit
// width. It has no header and no length, so every string of RecordSize bytes is an image.
// docs/scans.md specifies it.
const (
	bandSize  = 16
	bandCount = 15
	// A plane is bandSize 16-bit words, each with one coefficient of several bands.
	planeSize   = 2 * bandSize
	planeCount  = 3
	scaleOffset = planeCount * planeSize
	// recordBlockSide is the number of frequencies that a record reaches along each axis.
	recordBlockSide = 17
	// basisScale is the factor of the decoder's integer basis. With it, no sum of any record exceeds 2^24,
	// so float32 products are exact in any order and on any processor.
	basisScale = 256
	// meanStep is the constant coefficient for each unit of a record's last byte.
	meanStep = 29
	// paddedBlockSize is a power of two, so that a remainder replaces a bounds check.
	paddedBlockSize = 512
)

// RecordSize is the size of a compact image, in bytes: its planes, each band's scale, and its mean.
const RecordSize = scaleOffset + bandCount + 1

// planeWidths holds the bit width of each band, from the top of its plane's words.
var planeWidths = [planeCount][]uint{{6, 5, 5}, {4, 3, 3, 3, 3}, {3, 3, 2, 2, 2, 2, 2}}

// band locates the codes of bandSize coefficients.
type band struct {
	plane        int
	width, shift uint
	// positions holds each coefficient's index in the block of frequencies.
	positions [bandSize]uint16
}

var bands = listBands()

func listBands() (bands []band) {
	var positions []uint16
	for position := uint16(1); position < recordBlockSide*recordBlockSide; position++ {
		positions = append(positions, position)
	}
	computeSquaredRadius := func(position uint16) uint16 {
		row, column := position/recordBlockSide, position%recordBlockSide
		return row*row + column*column
	}
	slices.SortStableFunc(positions, func(a, b uint16) int { return cmp.Compare(computeSquaredRadius(a), computeSquaredRadius(b)) })
	for plane, widths := range planeWidths {
		shift := uint(16)
		for _, width := range widths {
			shift -= width
			bands = append(bands, band{plane, width, shift, [bandSize]uint16(positions[len(bands)*bandSize:])})
		}
	}
	return bands
}

var integerBasis, transposedIntegerBasis = buildIntegerBasis()

func buildIntegerBasis() (basis, transposed linalg.Matrix) {
	basis = linalg.NewMatrix(recordBlockSide, Side)
	copy(basis.Data, buildCosines().Data)
	linalg.RoundScaled(basis.Data, basisScale)
	return basis, basis.Transpose()
}

// RecordCodec converts between images and compact records. The zero value is ready to use. It holds
// scratch memory, so each goroutine needs its own.
type RecordCodec struct {
	dct DCT
	// The frequencies of decoded that no band has stay zero.
	encoded, decoded, partial [paddedBlockSize]float32
	values                    [Size]float32
}

// Decode writes the image of record. Its result is the same on every processor.
func (c *RecordCodec) Decode(image, record []byte) {
	c.decoded[0] = meanStep * float32(record[RecordSize-1])
	for index := range bands {
		band := &bands[index]
		scale := int32(record[scaleOffset+index])
		scale *= scale
		plane := (*[planeSize]byte)(record[band.plane*planeSize:])
		leftShift, rightShift, fractionBits := (32-band.shift-band.width)&31, (32-band.width)&31, (band.width+4)&31
		bias := scale + 1<<(fractionBits-1)
		for word, position := range &band.positions {
			code := int32(binary.LittleEndian.Uint16(plane[2*word:])) << leftShift >> rightShift
			c.decoded[position%paddedBlockSize] = float32((2*code*scale + bias) >> fractionBits)
		}
	}
	partial := linalg.WrapMatrix(c.partial[:], recordBlockSide, Side)
	linalg.Multiply(partial, linalg.WrapMatrix(c.decoded[:], recordBlockSide, recordBlockSide), integerBasis)
	linalg.RoundScaled(c.partial[:], 1.0/basisScale)
	linalg.Multiply(linalg.WrapMatrix(c.values[:], Side, Side), transposedIntegerBasis, partial)
	Quantize(image, c.values[:], 1.0/basisScale)
}

// rangePerDeviation holds, for each bit width, the largest half range in standard deviations. For 2 and
// 3 bits, that is the best uniform quantizer of a normal value.
var rangePerDeviation = [...]float32{2: 1.991, 3: 2.344, 4: 4, 5: 4, 6: 4}

// Encode writes the record of image. Its result may differ between processors.
func (c *RecordCodec) Encode(record, image []byte) {
	c.dct.TransformBytes(c.encoded[:], image, recordBlockSide)
	constantGain := integerBasis.Data[0] / basisScale
	record[RecordSize-1] = byte(c.encoded[0]/Side/(meanStep*constantGain*constantGain) + 0.5)
	var words [planeCount][bandSize]uint16
	for index := range bands {
		band := &bands[index]
		var values [bandSize]float32
		var energy float32
		var peakBits uint32
		for word, position := range &band.positions {
			value := c.encoded[position%paddedBlockSize]
			values[word] = value
			energy += value * value
			peakBits = max(peakBits, math.Float32bits(value)<<1)
		}
		halfCount := int32(1) << (band.width - 1)
		peak := math.Float32frombits(peakBits>>1) * (1 + 0.25/float32(halfCount))
		halfRange := min(peak, rangePerDeviation[band.width]*float32(math.Sqrt(float64(energy/bandSize))))
		scale := min(int32(4*math.Sqrt(float64(halfRange))+0.5), 255)
		record[scaleOffset+index] = byte(scale)
		gain, plane := 16*float32(halfCount)/float32(max(scale*scale, 1)), &words[band.plane]
		for word, value := range &values {
			level := min(max(int32(value*gain+float32(halfCount)), 0), 2*halfCount-1)
			plane[word] |= uint16(level^halfCount) << (band.shift & 15)
		}
	}
	for index := range planeCount * bandSize {
		binary.LittleEndian.PutUint16(record[2*index:], words[index/bandSize][index%bandSize])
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
	for row := range len(records) / RecordSize {
		codec.Decode(GetImage(pixels, row), records[row*RecordSize:])
	}
}
