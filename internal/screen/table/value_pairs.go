package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/bitset"
)

const (
	// verifiedPairCount is the number of candidates per class that are compared with their neighbors.
	verifiedPairCount = 12
	// minCandidateRatio skips pairs that are too weak to reach or to calibrate a threshold.
	minCandidateRatio = 1.6
	// minExpectedShare is the least share of a class that any pair is expected to hold. Honest
	// generators do tie a few rows of two rarely ordered tests together.
	minExpectedShare = 1.0 / 4000
)

// valuePair is a second exact value that is frequent among the rows of a classValue.
type valuePair struct {
	first        classValue
	column, code int
	// lowerShare bounds the share of those rows that have the second value, and ratio compares it
	// with the share in the rest of the class.
	lowerShare, ratio float64
}

// pairScan finds two exact values that occur together too often within one class.
type pairScan struct {
	*countedRows
	class int
	// classCodes holds the cells of the class's rows, column by column.
	classCodes []byte
	// order lists the class's rows, sorted by their code of the column in progress.
	order      []uint32
	candidates []valuePair
}

// measurePairs returns the largest ratio of a pair or triple that includes one of values, which
// must be sorted by column and which it consumes. It visits about maxVisitCount rows at most.
func (s *pairScan) measurePairs(rows *countedRows, class int, values []classValue, maxVisitCount int) float64 {
	if len(values) == 0 {
		return 0
	}
	s.countedRows, s.class, s.candidates = rows, class, s.candidates[:0]
	s.gatherClass()
	// An exhaustive search costs half as much per row, because it counts each pair only once.
	isExhaustive := countVisits(values, math.Inf(-1)) <= 2*maxVisitCount
	if !isExhaustive {
		values = selectValues(values, maxVisitCount)
	}
	partners := slices.Clone(s.features)
	var ends codeCounts
	for index, value := range values {
		if index == 0 || value.column != values[index-1].column {
			ends = s.sortClass(value.column)
			partners = slices.DeleteFunc(partners, func(column int) bool { return isExhaustive && column == value.column })
		}
		end := int(ends[value.code])
		for _, column := range partners {
			if column != value.column {
				s.collectCandidates(value, s.order[end-value.rowCount:end], column)
			}
		}
	}
	largest := 0.0
	for _, pair := range s.candidates {
		ratio := s.verifyPair(pair)
		if ratio > minCandidateRatio {
			ratio = max(ratio, s.measureTriples(pair))
		}
		largest = max(largest, ratio)
	}
	return largest
}

func countVisits(values []classValue, minPriority float64) (visitCount int) {
	for _, value := range values {
		if value.priority >= minPriority {
			visitCount += value.rowCount
		}
	}
	return visitCount
}

// selectValues keeps, in order, the values of the highest priorities that reach maxVisitCount rows.
func selectValues(values []classValue, maxVisitCount int) []classValue {
	low, high := -8.0, 24.0
	for range 10 {
		if middle := (low + high) / 2; countVisits(values, middle) >= maxVisitCount {
			low = middle
		} else {
			high = middle
		}
	}
	return slices.DeleteFunc(values, func(value classValue) bool { return value.priority < low })
}

func (s *pairScan) gatherClass() {
	s.order = s.order[:0]
	for row, class := range s.labels {
		if int(class) == s.class {
			s.order = append(s.order, uint32(row))
		}
	}
	s.classCodes = resizeBuffer(s.classCodes, len(s.order)*len(s.columns))
	for _, column := range s.features {
		bitset.GatherCodes(s.getClassCodes(column), s.columns[column], s.order)
	}
}

func (s *pairScan) getClassCodes(column int) []byte {
	return s.classCodes[column*len(s.order):][:len(s.order)]
}

// sortClass is a counting sort into order. It returns the end of each code's run.
func (s *pairScan) sortClass(column int) (next codeCounts) {
	start, order := uint32(0), s.order
	for code, count := range s.getCounts(column, s.class) {
		next[code], start = start, start+count
	}
	for row, code := range s.getClassCodes(column) {
		order[next[code]] = uint32(row)
		next[code]++
	}
	return next
}

// collectCandidates counts the codes of column in rows, which are the rows of first.
func (s *pairScan) collectCandidates(first classValue, rows []uint32, column int) {
	var counts codeCounts
	var frequent [256]byte
	for _, code := range frequent[:findFrequentCodes(&frequent, &counts, s.getClassCodes(column), rows)] {
		s.considerPair(first, column, int(code), float64(counts[code]))
	}
}

// findFrequentCodes adds the codes of rows to counts, lists those that reach minClusterSize, and
// returns their number. Inlining would spill its registers.
//
//go:noinline
func findFrequentCodes(frequent *[256]byte, counts *codeCounts, codes []byte, rows []uint32) (frequentCount int) {
	for _, row := range rows {
		code := codes[row]
		if counts[code]++; counts[code] == minClusterSize {
			frequent[byte(frequentCount)] = code
			frequentCount++
		}
	}
	return frequentCount
}

func (s *pairScan) computeMinExpectedCount() float64 {
	return max(minExpectedShare*float64(len(s.order)), 1)
}

// considerPair keeps the verifiedPairCount pairs with the largest ratios, in decreasing order.
func (s *pairScan) considerPair(first classValue, column, code int, count float64) {
	minRatio := minCandidateRatio
	if len(s.candidates) == verifiedPairCount {
		minRatio = s.candidates[verifiedPairCount-1].ratio
	}
	firstCount, otherHits := float64(first.rowCount), float64(s.getCounts(column, s.class)[code])-count
	otherShare := max(otherHits/(float64(len(s.order))-firstCount+1), s.computeMinExpectedCount()/firstCount)
	minShare := minRatio * otherShare
	if count <= minShare*firstCount {
		return
	}
	minOdds := minShare / (1 - minShare)
	odds := raiseOddsRatio(minOdds, count, firstCount, 1, pairEvidence)
	if odds <= minOdds {
		return
	}
	lowerShare := odds / (1 + odds)
	pair := valuePair{first, column, code, lowerShare, lowerShare / otherShare}
	position, _ := slices.BinarySearchFunc(s.candidates, pair, func(a, b valuePair) int { return cmp.Compare(b.ratio, a.ratio) })
	s.candidates = slices.Insert(s.candidates, position, pair)
	s.candidates = s.candidates[:min(len(s.candidates), verifiedPairCount)]
}

// verifyPair lowers the pair's ratio by what honest structure explains: correlated columns, which
// also tie the adjacent values together, and a tie that the other classes share.
func (s *pairScan) verifyPair(pair valuePair) float64 {
	first := pair.first
	adjacentShare, otherClassShare := s.measureContext(first.column, first.code, pair.column, pair.code)
	return pair.lowerShare / max(pair.lowerShare/pair.ratio, adjacentShare, otherClassShare)
}

// measureContext returns the share of targetCode in targetColumn among the class's rows with a value
// next to code, and among the other classes' rows with code itself.
func (s *pairScan) measureContext(column, code, targetColumn, targetCode int) (adjacentShare, otherClassShare float64) {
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
	return adjacent.hits / (adjacent.rows + 1), otherClass.hits / (otherClass.rows + 1)
}
