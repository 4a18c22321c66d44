package table

import (
	"math"
	"math/bits"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// maxFilteredRowCount is the number of a value's rows up to which comparing every two of them, in 32
	// columns at once, costs less than counting their codes.
	maxFilteredRowCount = 96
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
	limits              [maxFilteredRowCount + 1][bitset.LimitCount]byte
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
	for rowCount := minClusterSize; rowCount <= maxFilteredRowCount; rowCount++ {
		s.fillLimits(&f.limits[rowCount], rowCount)
	}
}

// findLimitIndexes returns the limit index of each of the class's cells in column, in the memory of buffer.
func (s *pairScan) findLimitIndexes(buffer []byte, column int) []byte {
	var indexOfCode [256]byte
	scale := limitIndexScale * limitIndexScale / float64(len(s.classRows))
	for code, count := range s.getCounts(column, s.class) {
		if count > 0 {
			saturated := float64(min(count, math.MaxUint16))
			indexOfCode[code] = byte(min(int(math.Sqrt(scale*saturated)), bitset.LimitCount-1))
		}
	}
	codes := s.classColumns[column]
	buffer = resizeBuffer(buffer, len(codes))
	for row, code := range codes {
		buffer[row] = indexOfCode[code]
	}
	return buffer
}

// fillLimits sets each limit to a count that is too low for considerPair, among rowCount rows.
func (s *pairScan) fillLimits(limits *[bitset.LimitCount]byte, rowCount int) {
	share := s.computeCandidateShare(rowCount)
	classRowCount := float64(len(s.classRows))
	minLimit := minCandidateRatio*s.computeMinExpectedCount() + minSurplus
	for index := range limits {
		codeCount := classRowCount * float64(index*index) / (limitIndexScale * limitIndexScale)
		limits[index] = byte(min(max(share*codeCount+minSurplus*(1-share), minLimit), math.MaxUint8))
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
	stride := len(s.index.columns)
	for start := stride - bitset.WideColumnCount; start+bitset.WideColumnCount > firstRank; start -= bitset.WideColumnCount {
		tile := bitset.WideTile{
			Codes: f.codes[matrixPadding+start:], LimitIndexes: f.limitIndexes[matrixPadding+start:], Stride: stride,
		}
		for columns := bitset.FindRepeats(&tile, rows, &f.limits[len(rows)]); columns != 0; columns &= columns - 1 {
			if rank := start + bits.TrailingZeros32(
				columns,
			); rank >= firstRank &&
				s.index.columns[rank] != first.column {
				tiles |= 1 << (rank / bitset.TileSize)
			}
		}
	}
	return tiles
}
