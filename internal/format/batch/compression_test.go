package batch

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func decompressUpload(compressed []byte, size, rowCount int) ([]byte, error) {
	decompressor := NewDecompressor(bytes.NewReader(compressed), size, rowCount)
	defer decompressor.Close()
	content := make([]byte, size)
	_, err := io.ReadFull(decompressor, content)
	return content, err
}

func TestCompressedUploadRoundTripsAndSurvivesCorruption(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rowCount := range []int{1000, minChunkSize + 1, 20_000, MaxRowCount} {
		var content []byte
		for _, codeCount := range []int{1, 1, 2, 256, 40, 3} {
			for range rowCount {
				content = append(content, byte(random.IntN(codeCount)))
			}
		}
		require.Nil(t, CompressUpload(content[3*rowCount:4*rowCount], rowCount), "uniform bytes")
		for _, size := range []int{len(content), len(content) - rowCount + 1, len(content) - rowCount + 7} {
			compressed := CompressUpload(content[:size], rowCount)
			require.Less(t, len(compressed), 3*size/4)
			actual, err := decompressUpload(compressed, size, rowCount)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[:size], actual))
			_, err = decompressUpload(compressed[:len(compressed)-1], size, rowCount)
			require.Error(t, err)

			failureCount := 0
			for range 100 {
				corrupt := slices.Clone(compressed)
				corrupt[random.IntN(40)] ^= byte(1 + random.IntN(255))
				if _, err := decompressUpload(corrupt, size, rowCount); err != nil {
					failureCount++
				}
			}
			require.Positive(t, failureCount)
		}
	}
}
