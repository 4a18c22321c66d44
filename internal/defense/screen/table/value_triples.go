package table

import (
	"bytes"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

// minTripleShare is the share of a pair's rows that a third value must reach to be examined.
const minTripleShare = 0.4

// measureTriples returns the largest ratio of a third value's share among the rows of pair to its
// share among the rows that have only one of the two values. Honest rows dilute a trigger's pair
// of common values, but rarely all three.
func (s *pairScan) measureTriples(pair valuePair) (largest float64) {
	const onlyFirst, onlySecond, both = 0, 1, 2
	var groups [3][]uint32
	firstCodes := s.classColumns[pair.first.column]
	secondCodes := s.classColumns[pair.column]
	for _, row := range s.classRows {
		switch hasFirst, hasSecond := int(firstCodes[row]) == pair.first.code, int(secondCodes[row]) == pair.code; {
		case hasFirst && hasSecond:
			groups[both] = append(groups[both], row)
		case hasFirst:
			groups[onlyFirst] = append(groups[onlyFirst], row)
		case hasSecond:
			groups[onlySecond] = append(groups[onlySecond], row)
		}
	}
	rowCount := float64(len(groups[both]))
	for _, column := range s.features {
		var counts codeCounts
		codes := s.classColumns[column]
		for _, row := range groups[both] {
			counts[codes[row]]++
		}
		for code, count := range &counts {
			if count < minClusterSize || float64(count) < minTripleShare*rowCount || column == pair.column ||
				column == pair.first.column {
				continue
			}
			expectedShare := s.computeMinExpectedCount() / rowCount
			for _, rows := range groups[:both] {
				gathered := make([]byte, len(rows))
				bitset.GatherCodes(gathered, [][]byte{codes}, rows)
				expectedShare = max(
					expectedShare,
					float64(bytes.Count(gathered, []byte{byte(code)}))/float64(len(rows)+1),
				)
			}
			odds := raiseOddsRatio(0, float64(count), rowCount, 1, pairEvidence)
			largest = max(largest, odds/(1+odds)/expectedShare)
		}
	}
	return largest
}
