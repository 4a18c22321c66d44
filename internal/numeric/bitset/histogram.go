package bitset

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

// CountInterleaved increments counts[256*c+code] for the code of each of rows in each column c of
// a result of InterleaveColumns, whose stride is TileSize.
func CountInterleaved(counts *[TileSize * 256]uint16, interleaved []byte, rows []uint32) {
	for _, row := range rows[countInterleavedKernel(counts, interleaved, rows):] {
		for index, code := range (*[TileSize]byte)(interleaved[int(row)*TileSize:]) {
			counts[256*index+int(code)]++
		}
	}
}
