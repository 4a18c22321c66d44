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
		var handled []byte
		GatherColumns(
			output,
			columns,
			rows,
			func(index int) { handled = append(handled, output[index*len(rows):][:len(rows)]...) },
		)
		require.Equal(t, expected, handled)
		rows[0] = uint32(rowCount)
		require.Panics(t, func() { GatherColumns(output, columns, rows, func(int) {}) })
	}
}

func TestIntervalsMatchTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(19, 20))
	for trial := range 100 {
		wordCount := ComputeWordCount(random.IntN(3000))
		lastCodes := make([]byte, trial%12)
		for index := range lastCodes {
			lastCodes[index] = byte(random.Uint32())
		}
		slices.Sort(lastCodes)
		codes, expected := make([]byte, wordCount*WordSize), make([]uint64, (len(lastCodes)+1)*wordCount)
		for row := range codes {
			codes[row] = byte(random.Uint32())
			set, _ := slices.BinarySearch(lastCodes, codes[row])
			expected[set*wordCount+row/WordSize] |= 1 << (row % WordSize)
		}
		sets := drawWords(random, len(expected))
		PartitionIntervals(sets, codes, lastCodes)
		require.Equal(t, expected, sets)
	}
}

func TestRowMatrixMatchesWordByWordCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var matrix RowMatrix
	for range 100 {
		wordCount := 1 + random.IntN(20)
		setCount := 1 + random.IntN(600)
		sets := drawWords(random, setCount*wordCount)
		// Full sets reach the limit of every partial count.
		for index := range random.IntN(len(sets)) {
			sets[index] = 1<<WordSize - 1
		}
		startWord := random.IntN(wordCount)
		endWord := startWord + random.IntN(wordCount-startWord+1)
		matrix.LoadSets(sets, wordCount, startWord, endWord)
		for _, mask := range [][]uint64{sets[:wordCount], drawWords(random, wordCount), make([]uint64, wordCount)} {
			expected := make([]uint16, 1+random.IntN(setCount))
			for set := range expected {
				for word := startWord; word < endWord; word++ {
					expected[set] += uint16(bits.OnesCount64(sets[set*wordCount+word] & mask[word]))
				}
			}
			counts := slices.Repeat([]uint16{1}, PadSetCount(len(expected)))[:len(expected)]
			matrix.CountIntersections(counts, mask)
			require.Equal(t, expected, counts)
		}
	}
}

func TestSurplusesMatchTheBestOfAllRanges(t *testing.T) {
	random := rand.New(rand.NewPCG(21, 22))
	for trial := range 200 {
		sign := int64(1 - trial%2*2)
		weights := SurplusWeights{OfHit: sign << 16, RowMask: 1<<17 - 1, HitShift: 43, HitMultiplier: 1<<32/7 + 1}
		for lane := range weights.OfRow {
			weights.OfRow[lane] = -sign * random.Int64N(1<<16)
		}
		// Empty elements cause ties, and the largest sums reach the limit of a batch.
		prefixes, rows, hits := []uint64{0}, []int64{0}, []int64{0}
		for index := range random.IntN(257) {
			rowCount := random.Int64N(1 + 390>>(trial%10))
			rows, hits = append(rows, rows[index]+rowCount), append(hits, hits[index]+random.Int64N(rowCount+1))
			prefixes = append(prefixes, uint64(rows[index+1]+7*hits[index+1]<<43)+random.Uint64N(1<<26)<<17)
		}
		var expected [SurplusCount]Range
		for lane, rowWeight := range weights.OfRow {
			var best int64
			for end := range prefixes {
				for start := end; start >= 0; start-- {
					if surplus := weights.OfHit*(hits[end]-hits[start]) + rowWeight*(rows[end]-rows[start]); surplus > best {
						best, expected[lane] = surplus, Range{start, end}
					}
				}
			}
		}
		require.Equal(t, expected, MaximizeSurpluses(prefixes, &weights))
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
		translated := make([]byte, codeCount)
		Translate(translated, codes, &table)
		for index, code := range codes {
			require.Equal(t, table[code], translated[index])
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
		SumByCode(&sums, codes, ListRows(nil, set), weights)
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
		sums := slices.Clone(hits)
		AddCounts(sums, hits, misses)
		SubtractCounts(sums, misses)
		require.Equal(t, hits, sums)
	}
}

func TestDrainLargeSharesFindsEveryOutlyingCount(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 14))
	for trial := range 200 {
		var counts, totals [TileSize * 256]uint16
		share := uint16(random.Uint32())
		margin := uint16(random.Uint32())
		var expected []LargeShare
		firstColumn := trial % TileSize
		for index := 256 * firstColumn; index < len(counts); index++ {
			totals[index] = uint16(random.Uint32())
			limit := float64(totals[index])*float64(share)/ShareUnit + float64(margin)
			// Later trials have whole blocks without an outlier.
			counts[index] = uint16(int(limit) + 1 - random.IntN(2+8*trial))
			if float64(counts[index]) > limit {
				expected = append(expected, LargeShare{index, counts[index]})
			}
		}
		require.Equal(t, expected, DrainLargeShares(nil, &counts, &totals, firstColumn, share, margin))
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
			require.Equal(t, expected, ListDenseRows(nil, set))
			require.Equal(t, expectedColumns, SelectRows(make([]byte, 2*len(expected)), columns, expected))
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
		firstColumn := rowCount % TileSize
		clear(expectedCounts[:256*firstColumn])
		CountInterleaved(&counts, interleaved, classRows, firstColumn)
		require.Equal(t, expected, byClass)
		columnCount, narrow := 1+rowCount%TileSize, make([][TileSize][256]uint32, 2)
		CountByClass(narrow, labels, columns[:columnCount])
		require.Equal(t, expected[1][:columnCount], narrow[1][:columnCount])
		require.Equal(t, expectedCounts, counts)

		var narrowed [256]uint16
		byClass[1][TileSize-1][0], expectedCounts[256*(TileSize-1)] = 1<<16+uint32(rowCount), math.MaxUint16
		NarrowCounts(&narrowed, &byClass[1][TileSize-1])
		require.Equal(t, expectedCounts[256*(TileSize-1):], narrowed[:])

		labels[rowCount-1] = 2
		require.Panics(t, func() { CountByClass(byClass[:], labels, columns[:]) })
		require.Panics(t, func() { CountInterleaved(&counts, interleaved, []uint32{uint32(rowCount)}, 0) })
	}
}

func drawWords(random *rand.Rand, count int) []uint64 {
	words := make([]uint64, count)
	for index := range words {
		words[index] = random.Uint64()
	}
	return words
}

func TestSelectedMembersMatchTheirCodes(t *testing.T) {
	random := rand.New(rand.NewPCG(19, 20))
	for _, rowCount := range []int{0, 63, 64, 65, 4096, 10_001} {
		for _, memberCount := range []int{0, 1, 30, 256} {
			var members CodeSet
			memberCodes := random.Perm(256)[:memberCount]
			for _, code := range memberCodes {
				members.Add(byte(code))
			}
			codes, expected := make([]byte, rowCount), []uint32{}
			for row := range codes {
				if codes[row] = byte(random.Uint32()); slices.Contains(memberCodes, int(codes[row])) {
					expected = append(expected, uint32(row))
				}
			}
			set := drawWords(random, ComputeWordCount(rowCount))
			SelectMembers(set, codes, &members)
			require.Equal(t, expected, ListRows(nil, set))
		}
	}
}

func requireBoundsAtEveryIndex[Value byte | uint16 | uint32](t *testing.T) {
	const maxLength = 170
	for length := 1; length <= maxLength; length++ {
		for index := range length {
			values := slices.Repeat([]Value{100}, length)
			values[index], values[(3*index+1)%length] = 1, ^Value(0)
			least, greatest := FindBounds(values)
			require.Equal(t, [2]Value{slices.Min(values), slices.Max(values)}, [2]Value{least, greatest})
		}
	}
}

func TestBoundsMatchMinAndMax(t *testing.T) {
	requireBoundsAtEveryIndex[byte](t)
	requireBoundsAtEveryIndex[uint16](t)
	requireBoundsAtEveryIndex[uint32](t)
}
