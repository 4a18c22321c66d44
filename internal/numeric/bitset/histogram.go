package bitset

// CountByClass increments byClass[labels[row]][c][columns[c][row]] for every row and column c.
// Alternating the columns matters, because equal codes make each increment wait for the last.
func CountByClass(byClass [][TileSize][256]uint32, labels []byte, columns *[TileSize][]byte) {
	for row := countByClassKernel(byClass, labels, columns); row < len(labels); row++ {
		counts := &byClass[labels[row]]
		for index, codes := range columns {
			counts[index][codes[row]]++
		}
	}
}

// TileCounters holds a counter for each code of TileSize columns, column after column.
type TileCounters = [TileSize * 256]byte

// CountDown decrements counters[256*c+code] for the code of each of rows in each column c of a result
// of InterleaveColumns. Bit c of the result is set if a counter of column c became zero.
func CountDown(counters *TileCounters, interleaved []byte, rows []uint32) uint {
	countedRowCount, zeroColumns := countDownKernel(counters, interleaved, rows)
	for _, row := range rows[countedRowCount:] {
		for index, code := range (*[TileSize]byte)(interleaved[int(row)*TileSize:]) {
			counter := &counters[256*index+int(code)]
			*counter--
			if *counter == 0 {
				zeroColumns |= 1 << index
			}
		}
	}
	return zeroColumns
}
