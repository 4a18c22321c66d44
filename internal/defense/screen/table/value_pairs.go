package table

import (
	"cmp"
	"math/bits"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// verifiedPairCount is the number of candidates per class that are compared with their neighbors.
	verifiedPairCount = 12
	// minCandidateRatio skips pairs that are too weak to reach or to calibrate a threshold.
	minCandidateRatio = 1.6
	// sampledClassRowCount is about the number of rows to which hasSampledPair thins a larger class.
	sampledClassRowCount = 6000
	// minSurplus rows beyond the expected count are necessary for pairEvidence.
	minSurplus = 7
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
	class  int
	index  tileIndex
	filter pairFilter
	// classRows lists the class's rows, and groupedRows lists some of them by their code of one column.
	classRows, groupedRows []uint32
	candidates             []valuePair
	// The remaining fields are scratch space.
	rowsInRange, sampledRows []uint32
	largeShares              []bitset.LargeShare
}

// measurePairs returns the largest ratio of a pair or triple that includes one of values, which
// must be grouped by column and which it consumes. If they have more than maxVisitCount rows, it
// examines those of the highest priorities, with about selectedVisitCount rows.
func (s *pairScan) measurePairs(
	rows *countedRows, class int, values []classValue, maxVisitCount, selectedVisitCount int,
) float64 {
	if len(values) == 0 {
		return 0
	}
	s.countedRows = rows
	s.class = class
	s.candidates = s.candidates[:0]
	s.listClassRows()
	s.index.loadClassCounts(rows, class)
	isExhaustive := countVisits(values) <= maxVisitCount
	if !isExhaustive {
		values = selectValues(values, selectedVisitCount)
	}
	s.prepareFilter(values)
	for start, end := 0, 1; start < len(values); end++ {
		if end == len(values) || values[end].column != values[start].column {
			s.scanColumn(values[start:end], isExhaustive)
			start = end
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

func countVisits(values []classValue) (visitCount int) {
	for index := range values {
		visitCount += values[index].rowCount
	}
	return visitCount
}

// selectValues keeps, in order, the values of the highest priorities that reach visitCount rows.
func selectValues(values []classValue, visitCount int) []classValue {
	const minPriority, maxPriority, stepsPerUnit = -8, 24, 32
	var visitCounts [(maxPriority-minPriority)*stepsPerUnit + 1]int
	findStep := func(value *classValue) int {
		return min(max(int((value.priority-minPriority)*stepsPerUnit), 0), len(visitCounts)-1)
	}
	for index := range values {
		visitCounts[findStep(&values[index])] += values[index].rowCount
	}
	minStep := len(visitCounts)
	for visitCount > 0 && minStep > 0 {
		minStep--
		visitCount -= visitCounts[minStep]
	}
	selected := values[:0]
	for index := range values {
		if findStep(&values[index]) >= minStep {
			selected = append(selected, values[index])
		}
	}
	return selected
}

func (s *pairScan) listClassRows() {
	var isInClass [256]int
	isInClass[s.class] = 1
	rows := resizeBuffer(s.classRows, len(s.labels))
	rowCount := 0
	for row, class := range s.labels {
		rows[rowCount] = uint32(row)
		rowCount += isInClass[class]
	}
	s.classRows = rows[:rowCount]
}

// scanColumn pairs the values of one column with all other columns or, if isExhaustive, with those
// of a higher rank.
func (s *pairScan) scanColumn(values []classValue, isExhaustive bool) {
	ends := s.groupRows(values)
	firstRank := s.index.firstRank
	if isExhaustive {
		firstRank += slices.Index(s.index.columns[firstRank:], values[0].column) + 1
	}
	for _, value := range values {
		end := int(ends[value.code])
		rows := s.groupedRows[end-value.rowCount : end]
		for tiles := s.selectTiles(value, rows, firstRank); tiles != 0; tiles &= tiles - 1 {
			if tileNumber := bits.TrailingZeros(tiles); isExhaustive || s.hasSampledPair(value, rows, tileNumber) {
				s.collectCandidates(value, rows, tileNumber, firstRank)
			}
		}
	}
}

// groupRows is a counting sort of the class into groupedRows, which may skip the rows without one
// of values. It returns the end of each value's run.
func (s *pairScan) groupRows(values []classValue) (next codeCounts) {
	// maxSearchedValueCount is the number of vectorized searches that cost as much as one sort.
	const maxSearchedValueCount = 6
	s.groupedRows = resizeBuffer(s.groupedRows, len(s.classRows))
	start := uint32(0)
	codes := s.columns[values[0].column]
	grouped := s.groupedRows
	for code, count := range s.getCounts(values[0].column, s.class) {
		next[code] = start
		start = start + count
	}
	if len(values) <= maxSearchedValueCount {
		for _, value := range values {
			s.findRows(grouped[next[value.code]:][:value.rowCount], value)
			next[value.code] += uint32(value.rowCount)
		}
		return next
	}
	for _, row := range s.classRows {
		code := codes[row]
		grouped[next[code]] = row
		next[code]++
	}
	return next
}

// findRows fills rows with the rows of value.
func (s *pairScan) findRows(rows []uint32, value classValue) {
	s.rowsInRange = bitset.AppendRowsInRange(s.rowsInRange[:0], s.columns[value.column], byte(value.code),
		byte(value.code))
	rows = rows[:0]
	for _, row := range s.rowsInRange {
		if int(s.labels[row]) == s.class {
			rows = append(rows, row)
		}
	}
}

// hasSampledPair reports whether a sample of rows, which are those of first, has a frequent code in a tile.
// The rows that a pair needs to reach valuePairFloor grow with the class, so 11 of them remain in the sample.
func (s *pairScan) hasSampledPair(first classValue, rows []uint32, tileNumber int) bool {
	stride := 1 + len(s.classRows)/sampledClassRowCount
	if stride == 1 {
		return true
	}
	s.sampledRows = s.sampledRows[:0]
	for index := 0; index < len(rows); index += stride {
		s.sampledRows = append(s.sampledRows, rows[index])
	}
	return len(s.findLargeShares(first, s.sampledRows, tileNumber, s.index.firstRank)) > 0
}

// collectCandidates considers the codes of one tile's columns, from firstRank on, in the rows of first.
func (s *pairScan) collectCandidates(first classValue, rows []uint32, tileNumber, firstRank int) {
	for _, large := range s.findLargeShares(first, rows, tileNumber, firstRank) {
		column := s.index.columns[tileNumber*bitset.TileSize+large.Index/256]
		s.considerPair(first, column, large.Index%256, float64(large.Count))
	}
}

// findLargeShares returns the codes of a tile that may reach minCandidateRatio in rows. It leaves out the
// column of first, and those before firstRank. The result is valid until the next call.
func (s *pairScan) findLargeShares(first classValue, rows []uint32, tileNumber, firstRank int) []bitset.LargeShare {
	tile := &s.index.tiles[tileNumber]
	counts := &s.index.counts
	bitset.CountInterleaved(counts, tile.codes, rows)
	share := s.computeCandidateShare(len(rows))
	s.largeShares = bitset.DrainLargeShares(s.largeShares[:0], counts, &tile.classCounts,
		uint16(share*bitset.ShareUnit), uint16(minSurplus*(1-share)))
	return slices.DeleteFunc(s.largeShares, func(large bitset.LargeShare) bool {
		rank := tileNumber*bitset.TileSize + large.Index/256
		return rank < firstRank || s.index.columns[rank] == first.column || large.Count < minClusterSize
	})
}

// computeCandidateShare returns the share of a code's rows that have a first value of rowCount rows, at
// minCandidateRatio.
func (s *pairScan) computeCandidateShare(rowCount int) float64 {
	return minCandidateRatio / (minCandidateRatio + float64(len(s.classRows)-rowCount+1)/float64(rowCount))
}

func (s *pairScan) computeMinExpectedCount() float64 {
	return max(minExpectedShare*float64(len(s.classRows)), 1)
}

// considerPair keeps the verifiedPairCount pairs with the largest ratios, in decreasing order.
func (s *pairScan) considerPair(first classValue, column, code int, count float64) {
	minRatio := minCandidateRatio
	if len(s.candidates) == verifiedPairCount {
		minRatio = s.candidates[verifiedPairCount-1].ratio
	}
	firstCount := float64(first.rowCount)
	otherHits := float64(s.getCounts(column, s.class)[code]) - count
	otherShare := max(otherHits/(float64(len(s.classRows))-firstCount+1), s.computeMinExpectedCount()/firstCount)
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
	position, _ := slices.BinarySearchFunc(s.candidates, pair,
		func(a, b valuePair) int { return cmp.Compare(b.ratio, a.ratio) })
	s.candidates = slices.Insert(s.candidates, position, pair)
	s.candidates = s.candidates[:min(len(s.candidates), verifiedPairCount)]
}

// verifyPair lowers the pair's ratio by what honest structure explains: correlated columns, which
// also tie the adjacent values together, and a tie that the other classes share.
func (s *pairScan) verifyPair(pair valuePair) float64 {
	adjacentShare, otherClassShare := s.measureContext(pair.first, pair.column, pair.code)
	return pair.lowerShare / max(pair.lowerShare/pair.ratio, adjacentShare, otherClassShare)
}

// measureContext returns the share of targetCode in targetColumn among the class's rows with a value
// next to first, and among the other classes' rows with first itself.
func (s *pairScan) measureContext(
	first classValue, targetColumn, targetCode int,
) (adjacentShare, otherClassShare float64) {
	var adjacent, otherClass tally
	codes := s.columns[first.column]
	s.rowsInRange = bitset.AppendRowsInRange(s.rowsInRange[:0], codes, byte(first.low), byte(first.high))
	for _, row := range s.rowsInRange {
		isFirst := int(codes[row]) == first.code
		if isFirst == (int(s.labels[row]) == s.class) {
			continue
		}
		context := &adjacent
		if isFirst {
			context = &otherClass
		}
		context.rows++
		if int(s.columns[targetColumn][row]) == targetCode {
			context.hits++
		}
	}
	// If first decides the label, the other classes lack it, and its rows resemble theirs.
	const priorRowCount = 10
	otherCount := s.totals[targetColumn][targetCode] - float64(s.getCounts(targetColumn, s.class)[targetCode])
	priorShare := otherCount / float64(len(s.labels)-len(s.classRows)+1)
	return adjacent.hits / (adjacent.rows + 1),
		(otherClass.hits + priorRowCount*priorShare) / (otherClass.rows + priorRowCount)
}
