//go:build !purego

package batchfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsMatchPortableCode(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the processor lacks AVX2")
	}
	supportsAVX512, isExtractionFast := hasAVX512, hasFastBitExtraction
	defer func() { hasAVX2, hasAVX512, hasFastBitExtraction = true, supportsAVX512, isExtractionFast }()
	tableSchema := newWidthSchema()
	for rowCount := 1; rowCount < 300; rowCount++ {
		original, _ := newRandomBatch(tableSchema, rowCount, float64(rowCount%5)/4)
		hasAVX2 = false
		hasAVX512, hasFastBitExtraction = false, false
		file := Encode(original)
		for _, features := range [][2]bool{{false, false}, {true, false}, {true, supportsAVX512}} {
			hasAVX2 = features[0]
			hasAVX512 = features[1]
			hasFastBitExtraction = hasAVX2 && hasBMI2
			require.Equal(t, file, Encode(original))
			decoded, err := Decode(tableSchema, file)
			require.NoError(t, err)
			require.Equal(t, original.Bytes(), decoded.Bytes())
		}
	}
}

func TestHuffmanKernelMatchesPortableCode(t *testing.T) {
	if !hasBMI2 {
		t.Skip("the processor lacks BMI2")
	}
	defer func() { hasBMI2 = true }()
	file := newSkewedFile(20_001)
	compressed := new(Compressor).Compress(file)
	hasBMI2 = false
	require.Equal(t, compressed, new(Compressor).Compress(file))
}
