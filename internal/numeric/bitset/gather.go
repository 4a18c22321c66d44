package bitset

import (
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
)

// TileSize is the side of the square of codes that the kernels transpose.
const TileSize = 8

// GatherCodes sets output[i] to codes[rows[i]].
func GatherCodes(output, codes []byte, rows []uint32) {
	for ; len(rows) >= 4 && len(output) >= 4; rows, output = rows[4:], output[4:] {
		output[0], output[1], output[2], output[3] = codes[rows[0]], codes[rows[1]], codes[rows[2]], codes[rows[3]]
	}
	for index, row := range rows {
		output[index] = codes[row]
	}
}

// CompressColumns returns each column's codes in set, for which ListRows returned rows.
// The results are views of output, which needs WordSize bytes more than they have.
func CompressColumns(output []byte, columns [][]byte, set []uint64, rows []uint32) [][]byte {
	compressed := make([][]byte, len(columns))
	for index, codes := range columns {
		compressed[index] = output[index*len(rows):][:len(rows)+WordSize][:len(rows)]
		if len(rows) > 0 && !compressCodesVector(compressed[index], codes[:rows[len(rows)-1]+1], set) {
			GatherCodes(compressed[index], codes, rows)
		}
	}
	return compressed
}

// InterleaveColumns sets interleaved[row*stride+c] to columns[c][row]. The columns have equal lengths.
func InterleaveColumns(interleaved []byte, stride int, columns *[TileSize][]byte) {
	firstRow := interleaveTiles(interleaved, stride, columns)
	for index, codes := range columns {
		for row := firstRow; row < len(codes); row++ {
			interleaved[row*stride+index] = codes[row]
		}
	}
}

// GatherColumns sets output[c*len(rows)+i] to columns[c][rows[i]]. The columns have equal lengths.
// It interleaves eight columns first, so that one random access fetches eight codes.
func GatherColumns(output []byte, columns [][]byte, rows []uint32) {
	if !hasTileKernels() || len(columns) < TileSize || min(len(rows), len(columns[0])) < TileSize ||
		len(rows)%TileSize != 0 {
		for index, codes := range columns {
			GatherCodes(output[index*len(rows):], codes, rows)
		}
		return
	}
	_ = columns[0][slices.Max(rows)] // The kernels check no bounds.
	interleaved := bufferpool.Get(TileSize * len(columns[0]))
	defer bufferpool.Put(interleaved)
	for start := 0; start < len(columns); start += TileSize {
		first := min(start, len(columns)-TileSize) // The last group overlaps its predecessor.
		InterleaveColumns(interleaved, TileSize, (*[TileSize][]byte)(columns[first:]))
		gatherTiles(output[first*len(rows):][:TileSize*len(rows)], interleaved, rows)
	}
}
