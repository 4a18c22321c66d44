package sampler

import "encoding/binary"

// shuffleSize is the number of entries that a byte shuffle looks up. A parent may have one value more.
const shuffleSize = 16

// addTerms is a vector kernel, or nil. It writes whole groups of 32 rows, which divide blockRowCount.
var addTerms func(output, values, terms []byte, constant, maxValue uint32)

// computeSumByShuffles fills output with the values of the sum variable at index, and reports whether it could.
// values is the scratch memory of Sample, of which output is a part. The result equals that of computeSums.
func (n Network) computeSumByShuffles(index int, output, values []byte) bool {
	if addTerms == nil {
		return false
	}
	variable := &n[index]
	var terms []byte
	var constant int16
	for position, parent := range variable.Parents {
		if n[parent].ValueCount > shuffleSize+1 {
			return false
		}
		var summands [shuffleSize + 1]int16
		copy(summands[:], variable.Summands[position])
		// Partial sums may wrap around, because the whole sum fits.
		constant += summands[shuffleSize]
		terms = appendTerm(terms, parent*blockRowCount, &summands)
	}
	addTerms(output, values, terms, uint32(uint16(constant)), uint32(variable.ValueCount-1))
	return true
}

// appendTerm appends the offset of a parent's values, and then the low and the high bytes of its summands,
// relative to the last one.
func appendTerm(terms []byte, offset int, summands *[shuffleSize + 1]int16) []byte {
	terms = binary.LittleEndian.AppendUint32(terms, uint32(offset))
	for _, shift := range [...]int{0, 8} {
		for _, summand := range summands[:shuffleSize] {
			terms = append(terms, byte((summand-summands[shuffleSize])>>shift))
		}
	}
	return terms
}
