package table

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// minSurplus rows beyond the expected count are necessary for pairEvidence.
	minSurplus = 7
	// Values whose row counts have the same limitRowBitCount leading bits share their limits.
	limitRowBitCount = 2
	limitBucketCount = 32
)

// columnTile interleaves eight columns, so that one access fetches a row's codes in all of them.
type columnTile struct {
	codes []byte
	// limits[bucket] belongs to the class in progress if hasLimits[bucket] is set. See getLimits.
	limits    [limitBucketCount]bitset.TileCounters
	hasLimits [limitBucketCount]bool
}

// tileIndex finds the columns in which one code accompanies an exact value unusually often.
type tileIndex struct {
	// columns[rank] is a column of tile rank/TileSize. The first firstRank entries are padding.
	columns   []int
	firstRank int
	tiles     []columnTile
}

// rankColumns returns the features, those with the fewest exact values first. That order minimizes
// the work if each column is paired only with later ones.
func (x *tileIndex) rankColumns(rows *countedRows) []int {
	countExactValues := func(index int) float64 {
		if column := &rows.schema.Columns[index]; len(column.Levels()) > minFineLevelCount {
			return float64(len(rows.labels)) - rows.totals[index][column.MissingCode()]
		}
		return math.Inf(1)
	}
	x.firstRank = -len(rows.features) & (bitset.TileSize - 1)
	x.columns = append(slices.Repeat(rows.features[:1], x.firstRank), rows.features...)
	ranked := x.columns[x.firstRank:]
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(countExactValues(a), countExactValues(b)) })
	return ranked
}

func (x *tileIndex) interleaveColumns(rows *countedRows) {
	x.tiles = resizeBuffer(x.tiles, len(x.columns)/bitset.TileSize)
	for index := range x.tiles {
		var columns [bitset.TileSize][]byte
		for offset := range columns {
			columns[offset] = rows.columns[x.columns[index*bitset.TileSize+offset]]
		}
		x.tiles[index].codes = resizeBuffer(x.tiles[index].codes, bitset.TileSize*len(rows.labels))
		bitset.InterleaveColumns(x.tiles[index].codes, &columns)
	}
}

// resetLimits must precede the search of each class.
func (x *tileIndex) resetLimits() {
	for index := range x.tiles {
		clear(x.tiles[index].hasLimits[:])
	}
}

// getLimits returns, for each code of a tile, a lower bound on the count with which considerPair accepts
// it among rowCount rows of the class, which must be at least minClusterSize.
func (s *pairScan) getLimits(tileNumber, rowCount int) *bitset.TileCounters {
	shift := bits.Len(uint(rowCount)) - limitRowBitCount
	bucket, tile := shift<<(limitRowBitCount-1)+rowCount>>shift-1<<(limitRowBitCount-1), &s.index.tiles[tileNumber]
	if !tile.hasLimits[bucket] {
		tile.hasLimits[bucket] = true
		s.fillLimits(&tile.limits[bucket], s.index.columns[tileNumber*bitset.TileSize:], rowCount>>shift<<shift)
	}
	return &tile.limits[bucket]
}

func (s *pairScan) fillLimits(limits *bitset.TileCounters, columns []int, rowCount int) {
	const unitBitCount = 12
	// At minCandidateRatio, this share of a code's rows have the first value.
	share := minCandidateRatio / (minCandidateRatio + float64(len(s.classRows)-rowCount+1)/float64(rowCount))
	slope, intercept := uint32(share*(1<<unitBitCount)), uint32((minSurplus*(1-share)+1)*(1<<unitBitCount))
	minLimit := uint32(minCandidateRatio*s.computeMinExpectedCount() + minSurplus + 1)
	for index, column := range columns[:bitset.TileSize] {
		counts := s.getCounts(column, s.class)[:s.countCodes(column)]
		columnLimits := limits[256*index:][:len(counts)]
		for code, count := range counts {
			columnLimits[code] = byte(min(max((count*slope+intercept)>>unitBitCount, minLimit), math.MaxUint8))
		}
	}
}
