package bitset

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsMatchRowByRowSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		wordCount, setCount := ComputeWordCount(random.IntN(3000)), 1+random.IntN(256)
		var binOfCode [256]byte
		meanRunLength, bin := 1<<random.IntN(8), byte(0)
		for code := range binOfCode {
			if random.IntN(meanRunLength) == 0 {
				bin = byte(random.IntN(setCount))
			}
			binOfCode[code] = bin
		}
		mask, weights := drawWords(random, wordCount), drawWords(random, wordCount)
		for word := range weights {
			weights[word] &= MaxWeight
		}
		codes, expected := make([]byte, wordCount*WordSize), make([]uint64, setCount)
		for row := range codes {
			codes[row] = byte(random.Uint32())
			expected[binOfCode[codes[row]]] += (mask[row/WordSize] >> (row % WordSize) & 1) * weights[row/WordSize]
		}

		sets, portableSets := drawWords(random, setCount*wordCount), drawWords(random, setCount*wordCount)
		Partition(sets, codes, &binOfCode)
		partitionPortable(portableSets, codes, &binOfCode)
		require.Equal(t, portableSets, sets)
		for _, sumIntersections := range []func(_, _, _, _ []uint64){SumIntersections, sumIntersectionsPortable} {
			sums := drawWords(random, setCount)
			sumIntersections(sums, sets, mask, weights)
			require.Equal(t, expected, sums)
		}
	}
}

func drawWords(random *rand.Rand, count int) []uint64 {
	words := make([]uint64, count)
	for index := range words {
		words[index] = random.Uint64()
	}
	return words
}
