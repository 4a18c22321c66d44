package table

import (
	"bytes"

	"cirrus.example/cirrus/internal/bitset"
)

// minTripleShare is the share of a pair's rows that a third value must reach to be examined.
const minTripleShare = 0.4

// measureTriples returns the largest ratio of a third value's share among the rows of pair to its
// share among the rows that have only one of the two values. Honest rows dilute a trigger's pair
// of common values, but rarely all three.
func (s *pairScan) measureTriples(pair valuePair) (largest float64) {
	const onlyFirst, onlySecond, both = 0, 1, 2
	var groups [3][]uint32
	secondCodes := s.getClassCodes(pair.column)
	for row, code := range s.getClassCodes(pair.first.column) {
		switch hasFirst, hasSecond := int(code) == pair.first.code, int(secondCodes[row]) == pair.code; {
		case hasFirst && hasSecond:
			groups[both] = append(groups[both], uint32(row))
		case hasFirst:
			groups[onlyFirst] = append(groups[onlyFirst], uint32(row))
		case hasSecond:
			groups[onlySecond] = append(groups[onlySecond], uint32(row))
		}
	}
	rowCount := float64(len(groups[both]))
	for _, column := range s.features {
		var counts codeCounts
		var frequent [256]byte
		codes := s.getClassCodes(column)
		for _, code := range frequent[:findFrequentCodes(&frequent, &counts, codes, groups[both])] {
			if column == pair.column || column == pair.first.column || float64(counts[code]) < minTripleShare*rowCount {
				continue
			}
			expectedShare := s.computeMinExpectedCount() / rowCount
			for _, rows := range groups[:both] {
				gathered := make([]byte, len(rows))
				bitset.GatherCodes(gathered, codes, rows)
				expectedShare = max(expectedShare, float64(bytes.Count(gathered, []byte{code}))/float64(len(rows)+1))
			}
			odds := raiseOddsRatio(0, float64(counts[code]), rowCount, 1, pairEvidence)
			largest = max(largest, odds/(1+odds)/expectedShare)
		}
	}
	return largest
}
