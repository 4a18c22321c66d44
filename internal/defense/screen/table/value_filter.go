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
	// wideTileCount is the number of tiles in one bitset.WideRow.
	wideTileCount = bitset.WideColumnCount / bitset.TileSize
)

// pairFilter rules out the tiles in which a value of few rows has no candidate pair. It changes no result.
type pairFilter struct {
	isEnabled bool
	// wideRows[g] holds the class's rows in the g-th wideTileCount tiles from the end, which are the
	// ones that an exhaustive search reads most.
	wideRows [][]bitset.WideRow
	// positions[row] is the index of a row of the class in wideRows[g].
	positions []uint32
	limits    [maxFilteredRowCount + 1][bitset.LimitCount]byte
	// selected is scratch space.
	selected []uint32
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
	f.positions = resizeBuffer(f.positions, len(s.labels))
	for position, row := range s.classRows {
		f.positions[row] = uint32(position)
	}
	f.wideRows = resizeBuffer(f.wideRows, (len(s.index.tiles)+wideTileCount-1)/wideTileCount)
	for group := range f.wideRows {
		f.wideRows[group] = resizeBuffer(f.wideRows[group], len(s.classRows))
	}
	for tileNumber := range s.index.tiles {
		s.copyTile(tileNumber)
	}
	for rowCount := minClusterSize; rowCount <= maxFilteredRowCount; rowCount++ {
		s.fillLimits(&f.limits[rowCount], rowCount)
	}
}

// locateTile returns the index of a tile in wideRows, and that of its first column in a bitset.WideRow.
func (s *pairScan) locateTile(tileNumber int) (group, firstColumn int) {
	reversed := len(s.index.tiles) - 1 - tileNumber
	return reversed / wideTileCount, reversed % wideTileCount * bitset.TileSize
}

func (s *pairScan) copyTile(tileNumber int) {
	tile := &s.index.tiles[tileNumber]
	var limitIndexes [bitset.TileSize * 256]byte
	scale := limitIndexScale * limitIndexScale / float64(len(s.classRows))
	for index, count := range &tile.classCounts {
		if count > 0 {
			limitIndexes[index] = byte(min(int(math.Sqrt(scale*float64(count))), bitset.LimitCount-1))
		}
	}
	group, firstColumn := s.locateTile(tileNumber)
	wideRows := s.filter.wideRows[group]
	for position, row := range s.classRows {
		codes := (*[bitset.TileSize]byte)(tile.codes[int(row)*bitset.TileSize:])
		*(*[bitset.TileSize]byte)(wideRows[position].Codes[firstColumn:]) = *codes
		indexes := (*[bitset.TileSize]byte)(wideRows[position].LimitIndexes[firstColumn:])
		for column, code := range codes {
			indexes[column] = limitIndexes[256*column+int(code)]
		}
	}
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
		return 1<<len(s.index.tiles) - 1<<firstTile
	}
	f.selected = resizeBuffer(f.selected, len(rows))
	for index, row := range rows {
		f.selected[index] = f.positions[row]
	}
	var repeats uint32
	for tileNumber := len(s.index.tiles) - 1; tileNumber >= firstTile; tileNumber-- {
		group, firstColumn := s.locateTile(tileNumber)
		if firstColumn == 0 {
			repeats = bitset.FindRepeats(f.wideRows[group], f.selected, &f.limits[len(rows)])
		}
		for columns := uint8(repeats >> firstColumn); columns != 0; columns &= columns - 1 {
			rank := tileNumber*bitset.TileSize + bits.TrailingZeros8(columns)
			if rank >= firstRank && s.index.columns[rank] != first.column {
				tiles |= 1 << tileNumber
			}
		}
	}
	return tiles
}
