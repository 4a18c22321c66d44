//go:build !purego

package bitset

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

var (
	hasAVX512 = simd.HasAVX512
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT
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

func partitionIntervalsVector(sets []uint64, codes, lastCodes []byte) bool {
	if hasAVX512 || !hasAVX2 || len(lastCodes) == 0 {
		return false
	}
	partitionIntervalsAVX2(&sets[0], &codes[0], &lastCodes[0], len(lastCodes), len(codes)/WordSize)
	return true
}

// addLookupsVector returns the number of leading codes that it added.
func addLookupsVector(sums []uint16, codes []byte, table *[256]byte) int {
	if !hasAVX2 || len(codes) < lookupBlockSize {
		return 0
	}
	if hasAVX512 {
		addLookupsAVX512(&sums[0], &codes[0], table, len(codes)/WordSize)
		return len(codes) / WordSize * WordSize
	}
	steps := appendLookupSteps(make([][3]uint64, 0, 16), table)
	codeCount := len(codes) / lookupBlockSize * lookupBlockSize
	addLookupsAVX2(&sums[0], &codes[0], &steps[0], len(steps), codeCount)
	return codeCount
}

// translateVector returns the number of leading codes that it translated.
func translateVector(output, codes []byte, table *[256]byte) int {
	codeCount := len(codes) / lookupBlockSize * lookupBlockSize
	if !hasAVX2 || codeCount == 0 {
		return 0
	}
	steps := appendLookupSteps(make([][3]uint64, 0, 16), table)
	translateAVX2(&output[0], &codes[0], &steps[0], len(steps), codeCount)
	return codeCount
}

// lookupBlockSize is the number of codes to which a kernel applies each step.
const lookupBlockSize = 128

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

// combineCountsVector returns the number of leading counts that it added or subtracted.
func combineCountsVector(results, first, second []uint16, isDifference bool) int {
	count := len(results) / CountBlockSize * CountBlockSize
	switch {
	case !hasAVX2 || count == 0:
		return 0
	case isDifference:
		subtractCountsAVX2(&results[0], &first[0], &second[0], 2*count)
	default:
		addCountsAVX2(&results[0], &first[0], &second[0], 2*count)
	}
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

func listRowsVector(rows []uint32, set []uint64, isDense bool) (rowCount int, isDone bool) {
	switch {
	case len(set) == 0 || !hasBMI1:
		return 0, false
	case hasAVX512:
		return listRowsAVX512(&rows[0], &set[0], len(set)), true
	case isDense && hasAVX2:
		return listRowsAVX2(&rows[0], &set[0], len(set), &byteRows), true
	}
	return listRowsBMI1(&rows[0], &set[0], len(set)), true
}

// byteRows[b] starts with the indexes of the bits of b.
var byteRows = func() (offsets [256][8]byte) {
	for rowBits := range offsets {
		for index, remaining := 0, uint(rowBits); remaining != 0; index, remaining = index+1, remaining&(remaining-1) {
			offsets[rowBits][index] = byte(bits.TrailingZeros(remaining))
		}
	}
	return offsets
}()

// gatherCodesKernel returns the number of leading rows that it gathered, from up to gatheredColumnCount columns.
func gatherCodesKernel(output []byte, columns [][]byte, rows []uint32) int {
	var outputs, inputs [gatheredColumnCount]*byte
	rowCount := len(columns[0])
	for index := range inputs {
		column := min(index, len(columns)-1)
		outputs[index], inputs[index] = &output[column*len(rows):][:len(rows)][0], &columns[column][:rowCount][0]
	}
	return gatherCodesAMD64(&outputs, &inputs, &rows[0], len(rows), rowCount)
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
func countInterleavedKernel(counts *[TileSize * 256]uint16, interleaved []byte, rows []uint32, firstColumn int) int {
	if len(rows) == 0 || firstColumn >= TileSize {
		return 0
	}
	return countInterleavedAMD64(counts, &interleaved[0], &rows[0], len(rows), len(interleaved)/TileSize, firstColumn)
}

func narrowCountsVector(output *[256]uint16, counts *[256]uint32) bool {
	if hasAVX2 {
		narrowCountsAVX2(output, counts)
	}
	return hasAVX2
}

// sumByCodeKernel returns the number of leading rows that it added.
func sumByCodeKernel(sums *[256]uint64, codes []byte, rows []uint32, weights []uint64) int {
	if len(rows) == 0 {
		return 0
	}
	return sumByCodeAMD64(sums, &codes[0], &rows[0], &weights[0], len(rows), min(len(codes), len(weights)*WordSize))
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
	const adjacentRowCount = 32
	if stride == TileSize && rowCount >= adjacentRowCount {
		rowCount -= rowCount % adjacentRowCount
		interleaveAdjacentAVX2(&interleaved[0], &pointers, rowCount)
	} else {
		interleaveColumnsAVX2(&interleaved[0], stride, &pointers, rowCount)
	}
	return rowCount
}

func gatherTiles(output, interleaved []byte, rows []uint32) {
	var pointers [TileSize]*byte
	for index := range pointers {
		pointers[index] = &output[index*len(rows)]
	}
	gatherRowsAVX2(&pointers, &interleaved[0], &rows[0], len(rows))
}

func maximizeSurplusesVector(results *[SurplusCount]int64, prefixes []uint64, w *SurplusWeights) bool {
	if hasAVX2 {
		maximizeSurplusesAVX2(results, &prefixes[0], len(prefixes), &w.OfRow,
			&[4]uint64{uint64(w.OfHit), w.RowMask, w.HitShift, w.HitMultiplier})
	}
	return hasAVX2
}

// selectMembersVector returns the number of leading words that it wrote.
func selectMembersVector(set []uint64, codes []byte, members *CodeSet) int {
	if len(set) == 0 || !hasAVX2 {
		return 0
	}
	selectMembersAVX2(&set[0], &codes[0], (*[32]byte)(members), len(set))
	return len(set)
}

// findBoundsVector reduces the first reducedCount of values to laneCount with the same bounds.
func findBoundsVector[Value byte | uint16 | uint32](lanes *[64]Value, values []Value) (laneCount, reducedCount int) {
	const vectorSize, minVectorCount = 32, 3
	size := int(unsafe.Sizeof(lanes[0]))
	vectorCount := len(values) * size / vectorSize
	if !hasAVX2 || vectorCount < minVectorCount {
		return 0, 0
	}
	switch output, input := unsafe.Pointer(lanes), unsafe.Pointer(&values[0]); size {
	case 1:
		findBounds8AVX2((*byte)(output), (*byte)(input), vectorCount)
	case 2:
		findBounds16AVX2((*uint16)(output), (*uint16)(input), vectorCount)
	default:
		findBounds32AVX2((*uint32)(output), (*uint32)(input), vectorCount)
	}
	return 2 * vectorSize / size, vectorCount * vectorSize / size
}
