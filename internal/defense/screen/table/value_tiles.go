package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

// tileCounts holds a number for each code of the columns of one tile, column after column.
type tileCounts = [bitset.TileSize * 256]uint16

// columnTile interleaves eight columns, so that one access fetches a row's codes in all of them.
type columnTile struct {
	codes []byte
	// classCounts holds the saturated counts of the class in progress.
	classCounts tileCounts
}

// tileIndex counts the codes that accompany an exact value.
type tileIndex struct {
	// columns[rank] is a column of tile rank/TileSize. The first firstRank entries are padding.
	columns   []int
	firstRank int
	tiles     []columnTile
	// counts is zero between uses.
	counts tileCounts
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

func (x *tileIndex) loadClassCounts(rows *countedRows, class int) {
	for rank, column := range x.columns {
		classCounts := x.tiles[rank/bitset.TileSize].classCounts[rank%bitset.TileSize*256:][:256]
		for code, count := range rows.getCounts(column, class) {
			classCounts[code] = uint16(min(count, math.MaxUint16))
		}
	}
}
