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
			ratio := odds / (1 + odds) / expectedShare
			if !s.hasVersion5Rules && ratio > max(largest, minCandidateRatio) {
				ratio = min(ratio, odds/(1+odds)/s.measureTripleContext(pair, column, code)) /
					max(
						s.computeEndAllowance(pair),
						s.computeEndAllowance(valuePair{first: pair.first, column: column, code: code}),
					)
			}
			largest = max(largest, ratio)
		}
	}
	return largest
}

// measureTripleContext returns the larger share of a third value among the rows with the pair's second value that are
// in the class and next to the first value, or have the first value in another class. As in verifyPair, a generator's
// tie extends to those rows, and an edit does not.
func (s *pairScan) measureTripleContext(pair valuePair, column, code int) float64 {
	const priorRowCount = 5
	var adjacent, otherClass tally
	for row, secondCode := range s.columns[pair.column] {
		if int(secondCode) != pair.code {
			continue
		}
		counts := tally{rows: 1}
		if int(s.columns[column][row]) == code {
			counts.hits = 1
		}
		firstCode := int(s.columns[pair.first.column][row])
		switch isInClass := int(s.labels[row]) == s.class; {
		case firstCode == pair.first.code && !isInClass:
			otherClass = otherClass.addTally(counts)
		case firstCode != pair.first.code && isInClass && pair.first.low <= firstCode && firstCode <= pair.first.high:
			adjacent = adjacent.addTally(counts)
		}
	}
	return max(adjacent.hits/(adjacent.rows+priorRowCount), otherClass.hits/(otherClass.rows+priorRowCount))
}
