package table

import (
	"bytes"
	"cmp"
	"slices"
)

// verifiedPairCount is the number of candidates per class that are compared with their neighbors.
const verifiedPairCount = 12

// valuePair is a second exact value that is frequent among the rows of a classValue.
type valuePair struct {
	first        classValue
	column, code int
	// lowerOdds bounds the odds of the second value among those rows, and ratio compares it with
	// the odds in the rest of the class.
	lowerOdds, ratio float64
}

// pairScan finds two exact values that occur together too often within one class.
type pairScan struct {
	*countedRows
	class int
	// byColumn and byRow hold the class's cells in column-major and row-major order.
	byColumn, byRow []byte
	classRows       []int32
	matches         []int32
	jointCounts     []codeCounts
	candidates      []valuePair
}

// measurePairs returns the largest odds ratio of a pair that includes one of values, which it reorders.
// It stops after it has visited maxVisitCount rows.
func (s *pairScan) measurePairs(rows *countedRows, class int, values []classValue, maxVisitCount int) float64 {
	if len(values) == 0 {
		return 0
	}
	s.countedRows, s.class, s.candidates = rows, class, s.candidates[:0]
	s.gatherClass()
	slices.SortFunc(values, func(a, b classValue) int { return cmp.Compare(b.priority, a.priority) })
	for _, value := range values {
		s.collectCandidates(value)
		if maxVisitCount -= value.rowCount; maxVisitCount <= 0 {
			break
		}
	}
	largest := 0.0
	for _, pair := range s.candidates {
		if pair.ratio > largest {
			largest = max(largest, s.verifyPair(pair))
		}
	}
	return largest
}

func (s *pairScan) gatherClass() {
	s.classRows = s.classRows[:0]
	for row, class := range s.labels {
		if int(class) == s.class {
			s.classRows = append(s.classRows, int32(row))
		}
	}
	rowCount, width := len(s.classRows), len(s.columns)
	s.byColumn, s.byRow = resizeBuffer(s.byColumn, rowCount*width), resizeBuffer(s.byRow, rowCount*width)
	s.jointCounts = resizeBuffer(s.jointCounts, width)
	for column, codes := range s.columns {
		for index, row := range s.classRows {
			s.byColumn[column*rowCount+index], s.byRow[index*width+column] = codes[row], codes[row]
		}
	}
}

// findMatches appends the indexes at which codes holds code.
func findMatches(matches []int32, codes []byte, code byte) []int32 {
	for start := 0; ; {
		offset := bytes.IndexByte(codes[start:], code)
		if offset < 0 {
			return matches
		}
		matches = append(matches, int32(start+offset))
		start += offset + 1
	}
}

// collectCandidates counts every other cell of the rows of first. It leaves jointCounts zero.
func (s *pairScan) collectCandidates(first classValue) {
	rowCount, joint := len(s.classRows), s.jointCounts
	s.matches = findMatches(s.matches[:0], s.byColumn[first.column*rowCount:][:rowCount], byte(first.code))
	for _, row := range s.matches {
		for column, code := range s.byRow[int(row)*len(joint):][:len(joint)] {
			joint[column][code]++
		}
	}
	for _, row := range s.matches {
		for column, code := range s.byRow[int(row)*len(joint):][:len(joint)] {
			if count := joint[column][code]; count >= minClusterSize {
				s.considerPair(first, column, int(code), float64(count))
			}
			joint[column][code] = 0
		}
	}
}

// considerPair keeps the verifiedPairCount pairs with the largest ratios, in decreasing order.
func (s *pairScan) considerPair(first classValue, column, code int, count float64) {
	if column == first.column || column == s.schema.LabelIndex() {
		return
	}
	minRatio := 1.0
	if len(s.candidates) == verifiedPairCount {
		minRatio = s.candidates[verifiedPairCount-1].ratio
	}
	firstCount, otherHits := float64(first.rowCount), float64(s.getCounts(column, s.class)[code])-count
	otherOdds := (otherHits + 1) / (float64(len(s.classRows)) - firstCount - otherHits + 1)
	// With half of the rows expected, the expected odds are the odds ratio itself.
	if (tally{firstCount, count, firstCount / 2}).scoreExcess(minRatio*otherOdds, pairEvidence) <= pairEvidence {
		return
	}
	lowerOdds := computeLowerOdds(count, firstCount, pairEvidence)
	pair := valuePair{first, column, code, lowerOdds, lowerOdds / otherOdds}
	position, _ := slices.BinarySearchFunc(s.candidates, pair, func(a, b valuePair) int { return cmp.Compare(b.ratio, a.ratio) })
	s.candidates = slices.Insert(s.candidates, position, pair)
	s.candidates = s.candidates[:min(len(s.candidates), verifiedPairCount)]
}

// verifyPair lowers the pair's ratio by what honest structure explains: correlated columns, which
// also tie the adjacent values together, and a tie that the other classes share.
func (s *pairScan) verifyPair(pair valuePair) float64 {
	first := pair.first
	adjacentOdds, otherClassOdds := s.measureContext(first.column, first.code, pair.column, pair.code)
	return pair.lowerOdds / max(pair.lowerOdds/pair.ratio, adjacentOdds, otherClassOdds)
}

// measureContext returns the odds of targetCode in targetColumn among the class's rows with a value
// next to code, and among the other classes' rows with code itself.
func (s *pairScan) measureContext(column, code, targetColumn, targetCode int) (adjacentOdds, otherClassOdds float64) {
	low, high := s.findNeighbors(column, code)
	var adjacent, otherClass tally
	for row, cell := range s.columns[column] {
		if uint(int(cell)-low) > uint(high-low) || (int(cell) == code) == (int(s.labels[row]) == s.class) {
			continue
		}
		context := &adjacent
		if int(cell) == code {
			context = &otherClass
		}
		context.rows++
		if int(s.columns[targetColumn][row]) == targetCode {
			context.hits++
		}
	}
	return adjacent.hits / (adjacent.rows - adjacent.hits + 1), otherClass.hits / (otherClass.rows - otherClass.hits + 1)
}
