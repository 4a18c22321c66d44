package bitset

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsMatchRowByRowSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		wordCount := ComputeWordCount(random.IntN(3000))
		setCount := 1 + random.IntN(256)
		var binOfCode [256]byte
		meanRunLength := 1 << random.IntN(8)
		bin := byte(0)
		for code := range binOfCode {
			if random.IntN(meanRunLength) == 0 {
				bin = byte(random.IntN(setCount))
			}
			binOfCode[code] = bin
		}
		mask := drawWords(random, wordCount)
		weights := drawWords(random, wordCount)
		narrowCount := random.IntN(2 * wordCount)
		for word := range weights {
			weights[word] &= MaxWeight
			if word < narrowCount {
				weights[word] &= 1<<32 - 1
			}
		}
		codes := make([]byte, wordCount*WordSize)
		expected := make([]uint64, setCount)
		for row := range codes {
			codes[row] = byte(random.Uint32())
			expected[binOfCode[codes[row]]] += (mask[row/WordSize] >> (row % WordSize) & 1) * weights[row/WordSize]
		}

		sets := drawWords(random, setCount*wordCount)
		portableSets := drawWords(random, setCount*wordCount)
		Partition(sets, codes, &binOfCode)
		partitionPortable(portableSets, codes, &binOfCode)
		require.Equal(t, portableSets, sets)
		for _, sumIntersections := range []func(_, _ []uint64, _ int, _, _ []uint64){SumIntersections,
			sumIntersectionsPortable} {
			sums := drawWords(random, setCount)
			sumIntersections(sums, sets, wordCount, mask, weights)
			require.Equal(t, expected, sums)
		}
	}
}

func TestGatherColumnsMatchesIndexing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		columns := make([][]byte, 1+random.IntN(30))
		rows := make([]uint32, 4+4*random.IntN(40))
		rowCount := 1 + random.IntN(100)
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

func TestPairCountsMatchWordByWordCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var counter PairCounter
	for range 100 {
		wordCount := 1 + random.IntN(20)
		setCount := 1 + random.IntN(300)
		sets := drawWords(random, setCount*wordCount)
		startWord := random.IntN(wordCount)
		// Full sets reach the limit of every partial count.
		for index := range random.IntN(len(sets)) {
			sets[index] = 1<<WordSize - 1
		}
		endWord := startWord + random.IntN(wordCount-startWord+1)
		counter.CountPairs(sets, wordCount, startWord, endWord)
		for set := range setCount {
			expected := make([]uint16, set)
			for other := range expected {
				for word := startWord; word < endWord; word++ {
					expected[other] += uint16(bits.OnesCount64(sets[set*wordCount+word] & sets[other*wordCount+word]))
				}
			}
			require.Equal(t, expected, counter.GetCounts(set))
		}
	}
}

func TestAddLookupsMatchesIndexing(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for codeCount := range 400 {
		var table [256]byte
		for code := range table {
			table[code] = byte(random.Uint32())
		}
		codes := make([]byte, codeCount)
		sums := make([]uint16, codeCount)
		expected := make([]uint16, codeCount)
		for index := range codes {
			codes[index], sums[index] = byte(random.Uint32()), uint16(random.Uint32())
			expected[index] = sums[index] + uint16(table[codes[index]])
		}
		AddLookups(sums, codes, &table)
		require.Equal(t, expected, sums)
	}
}

func TestSetOperationsMatchRowByRowSums(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 100 {
		wordCount := ComputeWordCount(random.IntN(3000))
		low := random.IntN(256)
		high := low + random.IntN(256-low)
		codes := make([]byte, wordCount*WordSize)
		set := drawWords(random, wordCount)
		required := drawWords(random, wordCount)
		added := drawWords(random, wordCount)
		weights := drawWords(random, wordCount)
		clear(added[:wordCount/2])
		var expected, sums [256]uint64
		for row := range codes {
			code := random.IntN(256)
			word := row / WordSize
			bit := uint64(1) << (row % WordSize)
			codes[row] = byte(code)
			if (low <= code && code <= high && required[word]&bit != 0) || added[word]&bit != 0 {
				expected[code] += weights[word]
			}
		}
		SelectRange(set, codes, byte(low), byte(high))
		Intersect(set, set, required)
		Unite(set, set, added)
		SumByCode(&sums, codes, set, weights)
		require.Equal(t, expected, sums)
	}
}

func TestFindExcessFindsEveryOutlyingSum(t *testing.T) {
	const scale, limit = 0.5, 3
	random := rand.New(rand.NewPCG(11, 12))
	for count := range 100 {
		hits := make([]uint16, count)
		addedHits := make([]uint16, count)
		misses := make([]uint16, count)
		odds := make([]float32, count)
		var expected, found []int
		for index := range count {
			hits[index] = uint16(random.IntN(20))
			addedHits[index] = uint16(random.IntN(20))
			misses[index] = uint16(random.IntN(40))
			odds[index] = []float32{1, 2, 8, float32(math.NaN())}[random.IntN(4)]
			hitCount := float64(hits[index] + addedHits[index])
			missCount := float64(misses[index])
			expectedOdds := scale * float64(odds[index])
			if hitCount-expectedOdds*missCount > math.Sqrt(limit*expectedOdds*(hitCount+missCount)) {
				expected = append(expected, index)
			}
		}
		AddCounts(hits, hits, addedHits)
		for index := FindExcess(hits, misses, odds, scale, limit, 0); index < count; index = FindExcess(hits, misses, odds,
			scale, limit, index+1) {
			found = append(found, index)
		}
		require.Equal(t, expected, found)
	}
}

func TestDrainLargeSharesFindsEveryOutlyingCount(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 14))
	for trial := range 200 {
		var counts, totals [TileSize * 256]uint16
		share := uint16(random.Uint32())
		margin := uint16(random.Uint32())
		var expected []LargeShare
		for index := range counts {
			totals[index] = uint16(random.Uint32())
			limit := float64(totals[index])*float64(share)/ShareUnit + float64(margin)
			// Later trials have whole blocks without an outlier.
			counts[index] = uint16(int(limit) + 1 - random.IntN(2+8*trial))
			if float64(counts[index]) > limit {
				expected = append(expected, LargeShare{index, counts[index]})
			}
		}
		require.Equal(t, expected, DrainLargeShares(nil, &counts, &totals, share, margin))
		require.Zero(t, counts)
	}
}

func TestSelectedRowsAndCodesMatchTheRange(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 14))
	for _, rowCount := range []int{0, 63, 64, 65, 4096, 10_001} {
		for _, high := range []byte{100, 160, 255} {
			columns, expectedColumns := [][]byte{{}, {}}, [][]byte{{}, {}}
			expected := []uint32{}
			for row := range rowCount {
				code := byte(90 + random.IntN(166))
				columns[0], columns[1] = append(columns[0], code), append(columns[1], byte(row))
				if code >= 100 && code <= high {
					expected = append(expected, uint32(row))
					expectedColumns[0] = append(expectedColumns[0], code)
					expectedColumns[1] = append(expectedColumns[1], byte(row))
				}
			}
			set := drawWords(random, ComputeWordCount(rowCount))
			SelectRange(set, columns[0], 100, high)
			require.Equal(t, expected, ListRows(nil, set))
			output := make([]byte, 2*len(expected)+WordSize)
			require.Equal(t, expectedColumns, CompressColumns(output, columns, set, expected))
		}
	}
}

func TestFindRepeatsReportsTheColumnsAboveALimit(t *testing.T) {
	random := rand.New(rand.NewPCG(17, 18))
	const matrixRowCount, stride = 500, 40
	tile := &WideTile{make([]byte, matrixRowCount*stride), make([]byte, matrixRowCount*stride), stride}
	for row := range matrixRowCount {
		for column := range WideColumnCount {
			code := byte(255 - random.IntN(1+column))
			tile.Codes[row*stride+column] = code
			tile.LimitIndexes[row*stride+column] = code % LimitCount
		}
	}
	var limits [LimitCount]byte
	for rowCount := range MaxRepeatRowCount + 1 {
		for index := range limits {
			limits[index] = byte(MinRepeatLimit + random.IntN(1+rowCount/4))
		}
		rows := make([]uint32, rowCount)
		var counts [WideColumnCount][256]int
		var expected uint32
		for index := range rows {
			rows[index] = random.Uint32N(matrixRowCount)
			for column, code := range tile.Codes[rows[index]*stride:][:WideColumnCount] {
				counts[column][code]++
				if counts[column][code] > int(limits[code%LimitCount]) {
					expected |= 1 << column
				}
			}
		}
		require.Equal(t, expected, FindRepeats(tile, rows, &limits), "%d rows", rowCount)
	}
	require.Panics(t, func() { FindRepeats(tile, slices.Repeat([]uint32{matrixRowCount}, MaxRepeatRowCount), &limits) })
}

func TestHistogramsMatchCellByCellCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 16))
	for rowCount := 1; rowCount < 100; rowCount++ {
		var columns [TileSize][]byte
		var expected, byClass [2][TileSize][256]uint32
		var expectedCounts, counts [TileSize * 256]uint16
		labels := make([]byte, rowCount)
		interleaved := make([]byte, TileSize*rowCount)
		classRows := []uint32(nil)
		for row := range labels {
			labels[row] = byte(random.IntN(2))
			if labels[row] == 1 {
				classRows = append(classRows, uint32(row))
			}
			for index := range columns {
				code := random.IntN(256)
				columns[index] = append(columns[index], byte(code))
				expected[labels[row]][index][code]++
				expectedCounts[256*index+code] += uint16(labels[row])
			}
		}
		CountByClass(byClass[:], labels, columns[:])
		InterleaveColumns(interleaved, TileSize, &columns)
		CountInterleaved(&counts, interleaved, classRows)
		require.Equal(t, expected, byClass)
		columnCount, narrow := 1+rowCount%TileSize, make([][TileSize][256]uint32, 2)
		CountByClass(narrow, labels, columns[:columnCount])
		require.Equal(t, expected[1][:columnCount], narrow[1][:columnCount])
		require.Equal(t, expectedCounts, counts)

		labels[rowCount-1] = 2
		require.Panics(t, func() { CountByClass(byClass[:], labels, columns[:]) })
		require.Panics(t, func() { CountInterleaved(&counts, interleaved, []uint32{uint32(rowCount)}) })
	}
}

func drawWords(random *rand.Rand, count int) []uint64 {
	words := make([]uint64, count)
	for index := range words {
		words[index] = random.Uint64()
	}
	return words
}
