package bitset

import "math"

// CountByClass increments byClass[labels[row]][c][columns[c][row]] for every row and column c. There are 1 to
// TileSize columns, and the counts of any further c are unspecified.
// Alternating the columns matters, because equal codes make each increment wait for the last.
func CountByClass(byClass [][TileSize][256]uint32, labels []byte, columns [][]byte) {
	for row := countByClassKernel(byClass, labels, columns); row < len(labels); row++ {
		counts := &byClass[labels[row]]
		for index, codes := range columns {
			counts[index][codes[row]]++
		}
	}
}

// CountInterleaved increments counts[256*c+code] for the code of each of rows in each column c from firstColumn
// on, of a result of InterleaveColumns whose stride is TileSize.
func CountInterleaved(counts *[TileSize * 256]uint16, interleaved []byte, rows []uint32, firstColumn int) {
	for _, row := range rows[countInterleavedKernel(counts, interleaved, rows, firstColumn):] {
		for index := firstColumn; index < TileSize; index++ {
			counts[256*index+int(interleaved[int(row)*TileSize+index])]++
		}
	}
}

// NarrowCounts copies counts, which must be below 1<<31, and saturates them.
func NarrowCounts(output *[256]uint16, counts *[256]uint32) {
	if !narrowCountsVector(output, counts) {
		for code, count := range counts {
			output[code] = uint16(min(count, math.MaxUint16))
		}
	}
}
