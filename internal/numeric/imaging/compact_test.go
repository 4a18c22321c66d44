package imaging

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha3"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// Stored scans must decode to the same pixels forever. A NumPy implementation gave the same digest.
func TestDecodingIsStable(t *testing.T) {
	pixels := make([]byte, 1000*Size)
	DecodeRecords(pixels, sha3.SumSHAKE128([]byte("cirrus"), 1000*RecordSize))
	require.Equal(
		t,
		"3f6846fe3d65637c3fa3b679bdcac59c8c5678e4b8835df8877335791273c6c6",
		fmt.Sprintf("%x", sha256.Sum256(pixels)),
	)
}

// decodeInFloats follows docs/reference/formats.md, without the symmetry of the basis.
func decodeInFloats(record []byte) []byte {
	var integers bandIntegers
	dequantizeBands(&integers, (*[RecordSize]byte)(record))
	block := linalg.NewMatrix(RecordBlockSide, RecordBlockSide)
	block.Data[0] = meanStep * float32(record[RecordSize-1])
	for band := range bandPositions {
		for word, position := range bandPositions[band] {
			block.Data[position] = float32(integers[band][word])
		}
	}
	partial := linalg.NewMatrix(RecordBlockSide, Side)
	values := linalg.NewMatrix(Side, Side)
	linalg.Multiply(partial, block, integerBasis)
	linalg.RoundScaled(partial.Data, 1.0/basisScale)
	linalg.Multiply(values, integerBasis.Transpose(), partial)
	image := make([]byte, Size)
	Quantize(image, values.Data, 1.0/basisScale)
	return image
}

// Most pixels of a uniformly random record are clipped, which would hide an error of rounding.
func TestDecodingMatchesMatrixProductsAtEveryScale(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	codec := new(RecordCodec)
	record := make([]byte, RecordSize)
	var image, portableImage [Size]byte
	for maxScale := range 256 {
		for index := range record {
			record[index] = byte(random.Uint32())
		}
		for band := range bandCount {
			record[scaleOffset+band] = byte(maxScale - random.IntN(1+maxScale/4))
		}
		codec.Decode(image[:], record)
		require.Equal(t, decodeInFloats(record), image[:])
		invertBlockPortable(&portableImage, &codec.decoded)
		require.Equal(t, image, portableImage)
	}
}

func TestNoRecordExceedsExactIntegers(t *testing.T) {
	const maxCoefficient = math.MaxUint8 * math.MaxUint8 / 16
	var limits [RecordBlockSide * RecordBlockSide]float64
	limits[0] = meanStep * math.MaxUint8
	for _, positions := range bandPositions {
		for _, position := range positions {
			limits[position] = maxCoefficient
		}
	}
	getMagnitude := func(frequency, position int) float64 { return math.Abs(float64(integerBasis.Row(frequency)[position])) }
	for pixel := range Size {
		total := 0.0
		for row := range RecordBlockSide {
			partial := 0.0
			for column := range RecordBlockSide {
				partial += limits[row*RecordBlockSide+column] * getMagnitude(column, pixel%Side)
			}
			require.Less(t, partial/basisScale, float64(math.MaxInt16))
			total += math.Ceil(partial/basisScale) * getMagnitude(row, pixel/Side)
		}
		require.Less(t, total, float64(1<<24))
	}
}

// drawSmoothImage returns a blob on a gradient.
func drawSmoothImage(random *rand.Rand) []byte {
	image := make([]byte, Size)
	centerX := random.Float64() * Side
	centerY := random.Float64() * Side
	radius := 2 + 6*random.Float64()
	for pixel := range image {
		x := float64(pixel % Side)
		y := float64(pixel / Side)
		distance := math.Hypot(x-centerX, y-centerY) / radius
		image[pixel] = byte(2*x + 200*math.Exp(-distance*distance))
	}
	return image
}

func TestRecordsKeepSmoothImages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	codec := new(RecordCodec)
	record := make([]byte, RecordSize)
	decoded := make([]byte, Size)
	for level := range 256 {
		flat := bytes.Repeat([]byte{byte(level)}, Size)
		codec.Encode(record, flat)
		codec.Decode(decoded, record)
		require.InDeltaSlice(t, flat, decoded, 1)

		image := drawSmoothImage(random)
		codec.Encode(record, image)
		codec.Decode(decoded, record)
		squaredError := 0.0
		for pixel, value := range image {
			squaredError += math.Pow(float64(value)-float64(decoded[pixel]), 2)
		}
		require.Less(t, math.Sqrt(squaredError/Size), 3.0)
	}
}

func TestBandKernelsMatchPortableCode(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	differenceCount := 0
	for range 2000 {
		var values bandValues
		var record, expectedRecord [RecordSize]byte
		for index := range record {
			record[index] = byte(random.Uint32())
		}
		var block integerBlock
		var codec RecordCodec
		if codec.dequantizeBlock(&record); dequantizeBlockVector(&block, &record) {
			require.Equal(t, codec.decoded, block)
		}

		for index := range values {
			deviation := 500 * math.Pow(random.Float64(), 6)
			for word := range values[index] {
				values[index][word] = float32(deviation * random.NormFloat64())
			}
		}
		expectedRecord = record
		quantizeBands(&record, &values)
		quantizeBandsPortable(&expectedRecord, &values)
		if record != expectedRecord {
			differenceCount++
		}
	}
	require.Less(t, differenceCount, 10, "only a value on the boundary of two codes may round differently")
}

func TestCodecAndTransformsAreEqualOnAllKernels(t *testing.T) {
	hasAVX2, hasAVX512 := linalg.HasAVX2, linalg.HasAVX512
	defer func() { linalg.HasAVX2, linalg.HasAVX512 = hasAVX2, hasAVX512 }()
	computeResults := func() (encoded []byte, transformed []float32) {
		random := rand.New(rand.NewPCG(3, 3))
		codec, dct := new(RecordCodec), new(DCT)
		for trial := range 200 {
			noise := drawImage(random)
			image := [][]byte{drawSmoothImage(random), noise[:], make([]byte, Size)}[trial%3]
			record, decoded := make([]byte, RecordSize), make([]byte, Size)
			codec.Encode(record, image)
			codec.Decode(decoded, noise[:RecordSize])
			encoded = append(append(encoded, record...), decoded...)
			values, blockSide := make([]float32, Size), 12+trial%2*4
			dct.TransformBytes(values, image, blockSide)
			transformed = append(transformed, values...)
			dct.Invert(values, values, blockSide)
			transformed = append(transformed, values...)
		}
		return encoded, transformed
	}
	expectedBytes, expectedValues := computeResults()
	linalg.HasAVX512 = false
	for _, linalg.HasAVX2 = range []bool{hasAVX2, false} {
		actualBytes, actualValues := computeResults()
		require.True(t, slices.Equal(expectedBytes, actualBytes))
		require.True(t, slices.Equal(expectedValues, actualValues))
	}
}

func BenchmarkRecord(b *testing.B) {
	codec := new(RecordCodec)
	image := drawSmoothImage(rand.New(rand.NewPCG(1, 1)))
	record := make([]byte, RecordSize)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.Encode(record, image)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			codec.Decode(image, record)
		}
	})
}
