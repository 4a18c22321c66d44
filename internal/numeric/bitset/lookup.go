package bitset

// AddLookups adds table[codes[i]] to each sums[i].
func AddLookups(sums []uint16, codes []byte, table *[256]byte) {
	codes = codes[:len(sums)]
	for index := addLookupsVector(sums, codes, table); index < len(sums); index++ {
		sums[index] += uint16(table[codes[index]])
	}
}

// Translate sets each output[i] to table[codes[i]].
func Translate(output, codes []byte, table *[256]byte) {
	codes = codes[:len(output)]
	for index := translateVector(output, codes, table); index < len(output); index++ {
		output[index] = table[codes[index]]
	}
}

// SumByCode adds the weight of each of rows to the sum of its code. All rows of word w have the weight weights[w].
func SumByCode(sums *[256]uint64, codes []byte, rows []uint32, weights []uint64) {
	for _, row := range rows[sumByCodeKernel(sums, codes, rows, weights):] {
		sums[codes[row]] += weights[row/WordSize]
	}
}
