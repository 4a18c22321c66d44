package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/bitset"
)

// tileCounts holds a number for each code of the columns of one tile, column after column.
type tileCounts = [bitset.TileSize * 256]uint16

// partnerTile interleaves eight features, so that one access fetches a row's codes in all of them.
type partnerTile struct {
	// columns repeats the last feature if there are fewer than eight.
	columns [bitset.TileSize]int
	codes   []byte
	// classCounts holds the saturated counts of the class in progress.
	classCounts tileCounts
}

// partnerIndex counts the codes that accompany a few exact values.
type partnerIndex struct {
	tiles []partnerTile
	// counts is zero between uses.
	counts tileCounts
}

// rankColumns returns the features, those with the fewest exact values first. That order minimizes
// the work if each column is paired only with later ones.
func rankColumns(rows *countedRows) []int {
	countExactValues := func(index int) float64 {
		if column := &rows.schema.Columns[index]; len(column.Levels()) > minFineLevelCount {
			return float64(rows.rowCount) - rows.totals[index][column.MissingCode()]
		}
		return math.Inf(1)
	}
	ranked := slices.Clone(rows.features)
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(countExactValues(a), countExactValues(b)) })
	return ranked
}

func (x *partnerIndex) interleaveColumns(rows *countedRows) {
	x.tiles = resizeBuffer(x.tiles, (len(rows.features)+bitset.TileSize-1)/bitset.TileSize)
	for index := range x.tiles {
		tile := &x.tiles[index]
		var columns [bitset.TileSize][]byte
		for offset := range columns {
			tile.columns[offset] = rows.features[min(index*bitset.TileSize+offset, len(rows.features)-1)]
			columns[offset] = rows.columns[tile.columns[offset]]
		}
		tile.codes = resizeBuffer(tile.codes, bitset.TileSize*rows.rowCount)
		bitset.InterleaveColumns(tile.codes, &columns)
	}
}

func (x *partnerIndex) loadClassCounts(rows *countedRows, class int) {
	for index := range x.tiles {
		tile := &x.tiles[index]
		for offset, column := range tile.columns {
			for code, count := range rows.getCounts(column, class) {
				tile.classCounts[offset*256+code] = saturateCount(count)
			}
		}
	}
}

func saturateCount(count uint32) uint16 { return uint16(min(count, math.MaxUint16)) }
