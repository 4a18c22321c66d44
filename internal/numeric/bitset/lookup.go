package bitset

// AddLookups adds table[codes[i]] to each sums[i].
func AddLookups(sums []uint16, codes []byte, table *[256]byte) {
	codes = codes[:len(sums)]
	for index := addLookupsVector(sums, codes, table); index < len(sums); index++ {
		sums[index] += uint16(table[codes[index]])
	}
}

// SumByCode adds the weight of each row of mask to the sum of its code. All rows of word w have the
// weight weights[w].
func SumByCode(sums *[256]uint64, codes []byte, mask, weights []uint64) {
	// Listing the rows first avoids a mispredicted branch in each word.
	const chunkWordCount = 32
	var buffer [chunkWordCount * WordSize]uint32
	var chunkWeights [chunkWordCount]uint64
	for start := 0; start < len(mask); start += chunkWordCount {
		wordCount, chunk := copy(chunkWeights[:], weights[start:len(mask)]), codes[start*WordSize:]
		for _, row := range ListRows(buffer[:], mask[start:][:wordCount]) {
			sums[chunk[row]] += chunkWeights[row/WordSize%chunkWordCount]
		}
	}
}
