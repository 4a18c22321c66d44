//go:build !purego

package bitset

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

var (
	hasAVX512 = simd.HasAVX512
	hasAVX2   = cpu.X86.HasAVX2
	hasBMI1   = cpu.X86.HasBMI1 && cpu.X86.HasPOPCNT
)

func partitionVector(sets []uint64, codes []byte, binOfCode *[256]byte) bool {
	wordCount := len(codes) / WordSize
	if hasAVX512 {
		partitionAVX512(&sets[0], &codes[0], binOfCode, wordCount, len(sets)/wordCount)
	} else if hasAVX2 {
		steps := appendLookupSteps(make([][3]uint64, 0, 16), binOfCode)
		partitionAVX2(&sets[0], &codes[0], &steps[0], len(steps), wordCount, len(sets)/wordCount)
	}
	return hasAVX512 || hasAVX2
}

// addLookupsVector returns the number of leading codes that it added.
func addLookupsVector(sums []uint16, codes []byte, table *[256]byte) int {
	const blockSize = 128
	if !hasAVX2 || len(codes) < blockSize {
		return 0
	}
	if hasAVX512 {
		addLookupsAVX512(&sums[0], &codes[0], table, len(codes)/WordSize)
		return len(codes) / WordSize * WordSize
	}
	steps := appendLookupSteps(make([][3]uint64, 0, 16), table)
	codeCount := len(codes) / blockSize * blockSize
	addLookupsAVX2(&sums[0], &codes[0], &steps[0], len(steps), codeCount)
	return codeCount
}

// appendLookupSteps splits table into rows of 16 entries, the most that AVX2 can look up. A step
// is a row's XOR with the previous row, and the row's index; a code's entry is the XOR of the steps
// up to its row. Repeated rows need no step, so a range of codes takes at most five.
func appendLookupSteps(steps [][3]uint64, table *[256]byte) [][3]uint64 {
	var previousLow, previousHigh uint64
	for row := range uint64(16) {
		low := binary.LittleEndian.Uint64(table[16*row:])
		high := binary.LittleEndian.Uint64(table[16*row+8:])
		if row == 0 || low != previousLow || high != previousHigh {
			steps = append(steps, [3]uint64{low ^ previousLow, high ^ previousHigh, row})
		}
		previousLow = low
		previousHigh = high
	}
	return steps
}

func sumIntersectionsVector(sums, sets []uint64, stride int, mask, weights []uint64) bool {
	if hasAVX512 {
		sumIntersectionsAVX512(&sums[0], &sets[0], &mask[0], &weights[0], len(mask), stride, len(sums))
	} else if hasAVX2 {
		sumIntersectionsAVX2(&sums[0], &sets[0], &mask[0], &weights[0], len(mask), stride, len(sums))
	}
	return hasAVX512 || hasAVX2
}

// addCountsVector returns the number of leading counts that it added.
func addCountsVector(sums, first, second []uint16) int {
	const laneCount = 16
	if !hasAVX2 || len(sums) < laneCount {
		return 0
	}
	count := len(sums) / laneCount * laneCount
	addCountsAVX2(&sums[0], &first[0], &second[0], 2*count)
	return count
}

// skipToExcessVector returns a number of leading counts that have no excess.
func skipToExcessVector(hits, misses []uint16, odds []float32, scale, limit float32) int {
	const laneCount = 8
	if !hasAVX2 || len(hits) < laneCount {
		return 0
	}
	return findExcessAVX2(&hits[0], &misses[0], &odds[0], scale, limit, len(hits)/laneCount*laneCount)
}

func clearSmallSharesVector(counts, totals []uint16, share, margin uint16) (start int, isLarge uint64, isDone bool) {
	if hasAVX2 {
		start, isLarge = clearSmallSharesAVX2(&counts[0], &totals[0], &[2]uint16{share, margin}, len(counts))
	}
	return start, isLarge, hasAVX2
}

func findRepeatsVector(tile *WideTile, rows []uint32, startCount int, limits *[LimitCount]byte) (uint32, bool) {
	if !hasAVX2 {
		return 0, false
	}
	return findRepeatsAVX2(
		&tile.Codes[0],
		&tile.LimitIndexes[0],
		tile.Stride,
		&rows[0],
		len(rows),
		startCount,
		limits,
	), true
}

// selectRangeVector returns the number of leading words that it wrote.
func selectRangeVector(set []uint64, codes []byte, low, high byte) int {
	switch {
	case len(set) == 0 || !hasAVX2:
		return 0
	case hasAVX512:
		selectRangeAVX512(&set[0], &codes[0], &[2]byte{low, high - low}, len(set))
	default:
		selectRangeAVX2(&set[0], &codes[0], &[2]byte{low, high - low}, len(set))
	}
	return len(set)
}

func listRowsVector(rows []uint32, set []uint64) (rowCount int, isDone bool) {
	switch {
	case len(set) == 0 || !hasBMI1:
		return 0, false
	case hasAVX512:
		return listRowsAVX512(&rows[0], &set[0], len(set)), true
	}
	return listRowsBMI1(&rows[0], &set[0], len(set)), true
}

func compressCodesVector(output, codes []byte, set []uint64) bool {
	if hasAVX512 {
		compressCodesAVX512(&output[0], &codes[0], &set[0], (len(codes)+WordSize-1)/WordSize)
	}
	return hasAVX512
}

func intersectVector(output, first, second []uint64) bool {
	if hasAVX2 {
		intersectAVX2(&output[0], &first[0], &second[0], 8*len(output))
	}
	return hasAVX2
}

func uniteVector(output, first, second []uint64) bool {
	if hasAVX2 {
		uniteAVX2(&output[0], &first[0], &second[0], 8*len(output))
	}
	return hasAVX2
}

// countByClassKernel returns the number of leading rows that it counted.
func countByClassKernel(byClass [][TileSize][256]uint32, labels []byte, columns [][]byte) int {
	if len(labels) == 0 {
		return 0
	}
	var padded [TileSize][]byte
	for index := range padded {
		padded[index] = columns[min(index, len(columns)-1)]
	}
	pointers := getColumnPointers(&padded, len(labels))
	if len(columns) <= 2 {
		return countByClass2AMD64(&byClass[0], &labels[0], &pointers, len(labels), len(byClass))
	}
	return countByClass8AMD64(&byClass[0], &labels[0], &pointers, len(labels), len(byClass))
}

// countInterleavedKernel returns the number of leading rows that it counted.
func countInterleavedKernel(counts *[TileSize * 256]uint16, interleaved []byte, rows []uint32) int {
	if len(rows) == 0 {
		return 0
	}
	return countInterleavedAMD64(counts, &interleaved[0], &rows[0], len(rows), len(interleaved)/TileSize)
}

// getColumnPointers panics if a column has fewer than rowCount rows.
func getColumnPointers(columns *[TileSize][]byte, rowCount int) (pointers [TileSize]*byte) {
	for index, codes := range columns {
		_ = codes[rowCount-1]
		pointers[index] = &codes[0]
	}
	return pointers
}

func hasTileKernels() bool { return hasAVX2 }

// interleaveTiles returns the number of leading rows that it interleaved.
func interleaveTiles(interleaved []byte, stride int, columns *[TileSize][]byte) int {
	rowCount := len(columns[0]) / TileSize * TileSize
	if !hasAVX2 || rowCount == 0 {
		return 0
	}
	pointers := getColumnPointers(columns, rowCount)
	_ = interleaved[(rowCount-1)*stride+TileSize-1] // The kernel checks no bounds.
	interleaveColumnsAVX2(&interleaved[0], stride, &pointers, rowCount)
	return rowCount
}

func gatherTiles(output, interleaved []byte, rows []uint32) {
	var pointers [TileSize]*byte
	for index := range pointers {
		pointers[index] = &output[index*len(rows)]
	}
	gatherRowsAVX2(&pointers, &interleaved[0], &rows[0], len(rows))
}
