package bitset

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
)

// TileSize is the side of the square of codes that the kernels transpose.
const TileSize = 8

// gatheredColumnCount is the number of columns that share each load of a row's index.
const gatheredColumnCount = 4

// GatherCodes sets output[c*len(rows)+i] to columns[c][rows[i]]. The columns have equal lengths.
func GatherCodes(output []byte, columns [][]byte, rows []uint32) {
	for start := 0; start < len(columns) && len(rows) > 0; start += gatheredColumnCount {
		group, cells := columns[start:min(start+gatheredColumnCount, len(columns))], output[start*len(rows):]
		for index := gatherCodesKernel(cells, group, rows); index < len(rows); index++ {
			for column, codes := range group {
				cells[column*len(rows)+index] = codes[rows[index]]
			}
		}
	}
}

// SelectRows calls GatherCodes, and returns the columns of output.
func SelectRows(output []byte, columns [][]byte, rows []uint32) [][]byte {
	GatherCodes(output, columns, rows)
	selected := make([][]byte, len(columns))
	for index := range selected {
		selected[index] = output[index*len(rows):][:len(rows)]
	}
	return selected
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

// GatherColumns is GatherCodes for about as many rows as the columns have. It interleaves eight columns first, so
// that one random access fetches eight codes. It passes each column's index to handleColumn while its output is cached.
func GatherColumns(output []byte, columns [][]byte, rows []uint32, handleColumn func(index int)) {
	hasTiles := hasTileKernels() && min(len(rows), len(columns[0])) >= TileSize && len(rows)%TileSize == 0
	if hasTiles {
		_, lastRow := FindBounds(rows)
		_ = columns[0][lastRow] // The kernels check no bounds.
	}
	interleaved := bufferpool.Get(TileSize * len(columns[0]))
	defer bufferpool.Put(interleaved)
	for start := 0; start < len(columns); start += TileSize {
		group, cells := columns[start:min(start+TileSize, len(columns))], output[start*len(rows):]
		if hasTiles && len(group) == TileSize {
			InterleaveColumns(interleaved, TileSize, (*[TileSize][]byte)(group))
			gatherTiles(cells[:TileSize*len(rows)], interleaved, rows)
		} else {
			GatherCodes(cells, group, rows)
		}
		for index := range group {
			handleColumn(start + index)
		}
	}
}
