package codesum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaneKernelsMatchPortableKernels(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	block := new(Block)
	table := new(CellTable)
	codes := make([]byte, SliceSize)
	// Row 0 keeps the lowest sum in every lane, whose squares overflow a signed pair.
	for row := 1; row < SliceSize; row++ {
		_, _ = random.Read(block[row][:])
	}
	_, _ = random.Read(table[:])
	for row := range codes {
		codes[row] = byte(253 + random.Uint64()%3)
	}
	for _, rowCount := range []int{0, 1, 32, 75, SliceSize} {
		for lane := range BlockWidth {
			expected := slices.Clone(codes)
			actual := slices.Clone(codes)
			lookUpLanePortable(expected[:rowCount], block[:], lane, table, 255)
			block.LookUpLane(actual[:rowCount], BlockWidth+lane, table, 255)
			require.Equal(t, expected, actual)

			expectedSums := make([]int64, SliceSize)
			actualSums := make([]int64, SliceSize)
			sumSquaresPortable(expectedSums[:rowCount], block[:], lane)
			block.SumSquares(actualSums[:rowCount], lane)
			require.Equal(t, expectedSums, actualSums)
		}
	}
}
