package table

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// rowWindow takes memory only for the rows that it holds. A storage node has one for each generator of every site, and
// most of them fill slowly.
type rowWindow struct {
	// chunks holds the rows of each call of addRows, column after column, in buffers from package bufferpool.
	chunks   [][]byte
	rowCount int
}

func (w *rowWindow) addRows(columns [][]byte, rows []uint32) {
	chunk := bufferpool.Get(len(columns) * len(rows))
	bitset.GatherCodes(chunk, columns, rows)
	w.chunks = append(w.chunks, chunk)
	w.rowCount += len(rows)
}

// takeColumns moves all rows to buffer, which must have room for them.
func (w *rowWindow) takeColumns(buffer []byte, columnCount int) [][]byte {
	columns := make([][]byte, columnCount)
	for index := range columns {
		columns[index] = buffer[index*w.rowCount:][:0:w.rowCount]
	}
	for _, chunk := range w.chunks {
		rowCount := len(chunk) / columnCount
		for index := range columns {
			columns[index] = append(columns[index], chunk[index*rowCount:][:rowCount]...)
		}
		bufferpool.Put(chunk)
	}
	*w = rowWindow{}
	return columns
}
