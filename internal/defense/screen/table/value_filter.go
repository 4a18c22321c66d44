package table

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// maxFilteredRowCount is the number of a value's rows up to which comparing every two of them, in 32
	// columns at once, costs less than counting their codes.
	maxFilteredRowCount = 128
	// Fewer than minHalvedRowCount rows are compared in one part.
	minHalvedRowCount = 24
	// minFilteredVisitFactor times the class's rows must be filtered to repay copying them.
	minFilteredVisitFactor = 4
	// A code has the limit index i if it is in at least (i/limitIndexScale)² of the class's rows. No
	// pair reaches minCandidateRatio at the last index.
	limitIndexScale = 19
)

// pairFilter rules out the tiles in which a value of few rows has no candidate pair. It changes no result.
type pairFilter struct {
	isEnabled bool
	// codes and limitIndexes are results of interleaveAllTiles. indexColumns holds the columns of the second.
	codes, limitIndexes []byte
	indexColumns        [][]byte
	// limits is indexed by a value's number of rows, and filled on demand.
	limits [maxFilteredRowCount + 1]repeatLimits
}

// repeatLimits holds a count, for each limit index, that a candidate exceeds in one of partCount equal parts of
// a value's rows. Comparing the rows within two halves takes half the time.
type repeatLimits struct {
	ofPart    [bitset.LimitCount]byte
	partCount int
}

// prepareFilter enables the filter for values if that saves time.
func (s *pairScan) prepareFilter(values []classValue) {
	f := &s.filter
	visitCount := 0
	for _, value := range values {
		if value.rowCount <= maxFilteredRowCount {
			visitCount += value.rowCount
		}
	}
	f.isEnabled = visitCount >= minFilteredVisitFactor*len(s.classRows)
	if !f.isEnabled {
		return
	}
	f.indexColumns = resizeBuffer(f.indexColumns, len(s.columns))
	for _, column := range s.features {
		f.indexColumns[column] = s.findLimitIndexes(f.indexColumns[column], column)
	}
	f.codes = s.index.interleaveAllTiles(f.codes, s.classColumns)
	f.limitIndexes = s.index.interleaveAllTiles(f.limitIndexes, f.indexColumns)
	clear(f.limits[:])
}

// findLimitIndexes returns the limit index of each of the class's cells in column, in the memory of buffer.
func (s *pairScan) findLimitIndexes(buffer []byte, column int) []byte {
	var indexOfCode [256]byte
	scale := limitIndexScale * limitIndexScale / float64(len(s.classRows))
	for code, count := range s.getCounts(column, s.class)[:s.countCodes(column)] {
		if count > 0 {
			saturated := float64(min(count, math.MaxUint16))
			indexOfCode[code] = byte(min(int(math.Sqrt(scale*saturated)), bitset.LimitCount-1))
		}
	}
	codes := s.classColumns[column]
	buffer = resizeBuffer(buffer, len(codes))
	bitset.Translate(buffer, codes, &indexOfCode)
	return buffer
}

// expectedCountScale is the resolution of the expected counts of getMaxRejectedCounts.
const expectedCountScale = 4

// getMaxRejectedCounts returns, for each number of a value's rows and each scaled expected count, the largest count
// that lacks pairEvidence. That grows with the expected count, so rounding it down is safe.
var getMaxRejectedCounts = sync.OnceValue(func() (counts [maxFilteredRowCount + 1][]byte) {
	const roundingMargin = 0.01
	for rowCount := minClusterSize; rowCount <= maxFilteredRowCount; rowCount++ {
		counts[rowCount] = make([]byte, rowCount*expectedCountScale)
		count := 0
		for index := 1; index < len(counts[rowCount]); index++ {
			expected := float64(index) / expectedCountScale
			for count = max(count, int(expected)); count < rowCount &&
				computeDivergence(float64(count+1), float64(rowCount), expected/float64(rowCount)) < pairEvidence-roundingMargin; {
				count++
			}
			counts[rowCount][index] = byte(count)
		}
	}
	return counts
})

// fillLimits sets the limits of a value of rowCount rows, from the counts that are too low for considerPair.
func (s *pairScan) fillLimits(rowCount int) {
	rejectedCounts, limits := getMaxRejectedCounts()[rowCount], &s.filter.limits[rowCount]
	classRowCount, minExpectedCount := float64(len(s.classRows)), s.computeMinExpectedCount()
	share := float64(rowCount) / (classRowCount - float64(rowCount) + 1)
	findLimit := func(otherCount float64) byte {
		expected := minCandidateRatio * max(share*otherCount, minExpectedCount)
		return rejectedCounts[min(int(expected*expectedCountScale), len(rejectedCounts)-1)]
	}
	for index := range limits.ofPart {
		// The value's own rows do not count toward the expectation. The inner limit bounds their number.
		codeCount := classRowCount * float64(index*index) / (limitIndexScale * limitIndexScale)
		limits.ofPart[index] = findLimit(codeCount - float64(findLimit(codeCount)))
	}
	limits.partCount = 1
	if slices.Min(limits.ofPart[:]) >= 2*bitset.MinRepeatLimit && rowCount >= minHalvedRowCount {
		limits.partCount = 2
		for index := range limits.ofPart {
			limits.ofPart[index] /= 2
		}
	}
}

// selectTiles returns one bit for each tile that may hold a second value of rows, which are the rows of first.
// Only the columns from firstRank on count.
func (s *pairScan) selectTiles(first classValue, rows []uint32, firstRank int) (tiles uint) {
	f := &s.filter
	firstTile := firstRank / bitset.TileSize
	if !f.isEnabled || len(rows) > maxFilteredRowCount {
		return 1<<s.index.countTiles() - 1<<firstTile
	}
	// The wide tiles are aligned with the last rank, which an exhaustive search reads most.
	stride, limits := len(s.index.columns), &f.limits[len(rows)]
	if limits.partCount == 0 {
		s.fillLimits(len(rows))
	}
	partSize := (len(rows) + limits.partCount - 1) / limits.partCount
	for start := stride - bitset.WideColumnCount; start+bitset.WideColumnCount > firstRank; start -= bitset.WideColumnCount {
		tile := bitset.WideTile{
			Codes: f.codes[matrixPadding+start:], LimitIndexes: f.limitIndexes[matrixPadding+start:], Stride: stride,
		}
		var columns uint32
		for part := range limits.partCount {
			columns |= bitset.FindRepeats(&tile, rows[part*partSize:min((part+1)*partSize, len(rows))], &limits.ofPart)
		}
		for ; columns != 0; columns &= columns - 1 {
			rank := start + bits.TrailingZeros32(columns)
			if rank >= firstRank &&
				s.index.columns[rank] != first.column {
				tiles |= 1 << (rank / bitset.TileSize)
			}
		}
	}
	return tiles
}
