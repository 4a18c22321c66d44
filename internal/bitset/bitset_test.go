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
		narrowCount := random.IntN(2 * wordCount)
		for word := range weights {
			if weights[word] &= MaxWeight; word < narrowCount {
				weights[word] &= 1<<32 - 1
			}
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

func TestGatherColumnsMatchesIndexing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		columns, rows, rowCount := make([][]byte, 1+random.IntN(30)), make([]uint32, 4+4*random.IntN(40)), 1+random.IntN(100)
		for index := range rows {
			rows[index] = uint32(random.IntN(rowCount))
		}
		var expected []byte
		for index := range columns {
			for range rowCount {
				columns[index] = append(columns[index], byte(random.Uint32()))
			}
			for _, row := range rows {
				expected = append(expected, columns[index][row])
			}
		}
		output := make([]byte, len(expected))
		GatherColumns(output, columns, rows)
		require.Equal(t, expected, output)
	}
}

func drawWords(random *rand.Rand, count int) []uint64 {
	words := make([]uint64, count)
	for index := range words {
		words[index] = random.Uint64()
	}
	return words
}
