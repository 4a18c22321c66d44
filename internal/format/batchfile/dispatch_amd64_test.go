//go:build !purego

package batchfile

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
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
			hasFastBitExtraction = hasAVX2 && cpu.X86.HasBMI2
			require.Equal(t, file, Encode(original))
			decoded, err := Decode(tableSchema, file)
			require.NoError(t, err)
			require.Equal(t, original.Bytes(), decoded.Bytes())
		}
	}
}
