package bitset

import "math/bits"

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
	codes = codes[:len(mask)*WordSize]
	weights = weights[:len(mask)]
	if sumByCodeKernel(sums, codes, mask, weights) {
		return
	}
	for word, remaining := range mask {
		for ; remaining != 0; remaining &= remaining - 1 {
			sums[codes[word*WordSize+bits.TrailingZeros64(remaining)]] += weights[word]
		}
	}
}
