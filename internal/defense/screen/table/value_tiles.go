package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

// tileCounts holds a number for each code of the columns of one tile, column after column.
type tileCounts = [bitset.TileSize * 256]uint16

// tileIndex counts the codes that accompany an exact value. It holds one tile of eight columns at a time, which
// stays in the second-level cache.
type tileIndex struct {
	// columns[rank] is a column of tile rank/TileSize. The first firstRank entries are padding.
	columns   []int
	firstRank int
	// codes interleaves the columns of tile tileNumber, so that one access fetches a row's codes in all of them.
	tileNumber int
	codes      []byte
	// classCounts holds the tile's saturated counts in the class in progress.
	classCounts tileCounts
	// counts is zero between uses.
	counts tileCounts
}

func (x *tileIndex) countTiles() int { return len(x.columns) / bitset.TileSize }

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

// selectColumns returns one tile of columns, which are in the schema's order.
func (x *tileIndex) selectColumns(columns [][]byte, tileNumber int) (tile [bitset.TileSize][]byte) {
	for offset := range tile {
		tile[offset] = columns[x.columns[tileNumber*bitset.TileSize+offset]]
	}
	return tile
}

func (x *tileIndex) loadCodes(columns [][]byte, tileNumber int) {
	rowCount := len(columns[0])
	x.tileNumber, x.codes = tileNumber, resizeBuffer(x.codes, bitset.TileSize*rowCount)
	bitset.InterleaveColumns(x.codes, bitset.TileSize, new(x.selectColumns(columns, tileNumber)))
}

func (x *tileIndex) loadClassCounts(rows *countedRows, class int) {
	for offset, column := range x.columns[x.tileNumber*bitset.TileSize:][:bitset.TileSize] {
		bitset.NarrowCounts((*[256]uint16)(x.classCounts[offset*256:]), (*[256]uint32)(rows.getCounts(column, class)))
	}
}

// matrixPadding lets a bitset.WideTile start before the first column.
const matrixPadding = bitset.WideColumnCount

// interleaveAllTiles returns, in the memory of matrix, matrixPadding bytes and then each row's codes by rank.
func (x *tileIndex) interleaveAllTiles(matrix []byte, columns [][]byte) []byte {
	stride, rowCount := len(x.columns), len(columns[x.columns[0]])
	matrix = resizeBuffer(matrix, matrixPadding+stride*rowCount)
	for tileNumber := range x.countTiles() {
		tile := x.selectColumns(columns, tileNumber)
		bitset.InterleaveColumns(matrix[matrixPadding+tileNumber*bitset.TileSize:], stride, &tile)
	}
	return matrix
}
