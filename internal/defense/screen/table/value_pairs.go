package table

import (
	"cmp"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// verifiedPairCount is the number of candidates per class that are compared with their neighbors.
	verifiedPairCount = 12
	// minCandidateRatio skips pairs that are too weak to reach or to calibrate a threshold.
	minCandidateRatio = 1.6
	// sampledClassRowCount is about the number of rows to which appendSample thins a larger class.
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
	// hasVersion5Rules is that of the Inspector.
	hasVersion5Rules bool
	class            int
	index            tileIndex
	filter           pairFilter
	// classColumns holds the class's rows, which classSet and classRows select. A small class is copied to
	// classCodes, so its rows have other indexes than in columns.
	classColumns [][]byte
	classSet     []uint64
	classRows    []uint32
	classCodes   []byte
	// visits holds the first values that the filter has left, and visitedRows their rows.
	visits      []valueVisit
	visitedRows []uint32
	partners    []partner
	candidates  []valuePair
	// The remaining fields are scratch space.
	selectedRows, groupedRows []uint32
	selected, targetRows      []uint64
	largeShares               []bitset.LargeShare
}

// valueVisit is a first value, with one bit for each tile in which to count its rows, from firstRank on.
type valueVisit struct {
	classValue
	// visitedRows holds the value's rows from firstRow on, and then sampledCount of them again.
	firstRow, sampledCount, firstRank int
	tiles                             uint
}

// partner is a code that may reach minCandidateRatio in the rows of a visit.
type partner struct{ visit, column, code, count int }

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
	s.loadClassRows()
	s.visits, s.visitedRows = s.visits[:0], s.visitedRows[:0]
	isExhaustive := countVisits(values) <= maxVisitCount
	if !isExhaustive {
		values = selectValues(values, selectedVisitCount)
	}
	s.prepareFilter(values)
	for start, end := 0, 1; start < len(values); end++ {
		if end == len(values) || values[end].column != values[start].column {
			s.listVisits(values[start:end], isExhaustive)
			start = end
		}
	}
	s.collectCandidates()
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

func (s *pairScan) loadClassRows() {
	selectClass := func(columns [][]byte) {
		s.classColumns = columns
		s.classSet = selectCodes(s.classSet, columns[s.schema.LabelIndex()], s.class, s.class)
		s.classRows = bitset.ListDenseRows(s.classRows, s.classSet)
	}
	if selectClass(s.columns); 2*len(s.classRows) < s.rowCount {
		s.classCodes = resizeBuffer(s.classCodes, len(s.columns)*len(s.classRows))
		selectClass(bitset.SelectRows(s.classCodes, s.columns, s.classRows))
	}
}

// selectCodes returns the set of the rows whose code is in [low, high], in the memory of buffer.
func selectCodes(buffer []uint64, codes []byte, low, high int) []uint64 {
	buffer = resizeBuffer(buffer, bitset.ComputeWordCount(len(codes)))
	bitset.SelectRange(buffer, codes, byte(low), byte(high))
	return buffer
}

// listVisits pairs the values of one column with all other columns or, if isExhaustive, with those
// of a higher rank.
func (s *pairScan) listVisits(values []classValue, isExhaustive bool) {
	ends := s.groupRows(values)
	firstRank := s.index.firstRank
	if isExhaustive {
		firstRank += slices.Index(s.index.columns[firstRank:], values[0].column) + 1
	}
	for _, value := range values {
		rows := s.groupedRows[int(ends[value.code])-value.rowCount:][:value.rowCount]
		if tiles := s.selectTiles(value, rows, firstRank); tiles != 0 {
			visit := valueVisit{classValue: value, firstRow: len(s.visitedRows), firstRank: firstRank, tiles: tiles}
			s.visitedRows = append(s.visitedRows, rows...)
			if !isExhaustive {
				visit.sampledCount = s.appendSample(rows)
			}
			s.visits = append(s.visits, visit)
		}
	}
}

// groupRows sorts the rows of values, which belong to one column, into groupedRows. It returns the end of each
// value's run, by its code.
func (s *pairScan) groupRows(values []classValue) (next codeCounts) {
	var members bitset.CodeSet
	start := uint32(0)
	for _, value := range values {
		members.Add(byte(value.code))
		next[value.code] = start
		start += uint32(value.rowCount)
	}
	codes := s.classColumns[values[0].column]
	s.selected = resizeBuffer(s.selected, len(s.classSet))
	bitset.SelectMembers(s.selected, codes, &members)
	bitset.Intersect(s.selected, s.selected, s.classSet)
	s.selectedRows = bitset.ListRows(s.selectedRows, s.selected)
	s.groupedRows = resizeBuffer(s.groupedRows, len(s.selectedRows))
	grouped := s.groupedRows
	for _, row := range s.selectedRows {
		code := codes[row]
		grouped[next[code]] = row
		next[code]++
	}
	return next
}

// collectCandidates counts the visits, one tile after another.
func (s *pairScan) collectCandidates() {
	s.partners = s.partners[:0]
	for tileNumber := range s.index.countTiles() {
		s.index.loadCodes(s.classColumns, tileNumber)
		s.index.loadClassCounts(s.countedRows, s.class)
		for index := range s.visits {
			visit := &s.visits[index]
			rows := s.visitedRows[visit.firstRow:][:visit.rowCount]
			sample := s.visitedRows[visit.firstRow+visit.rowCount:][:visit.sampledCount]
			if visit.tiles>>tileNumber&1 == 0 || (len(sample) > 0 && len(s.findLargeShares(visit, sample)) == 0) {
				continue
			}
			for _, large := range s.findLargeShares(visit, rows) {
				column := s.index.columns[tileNumber*bitset.TileSize+large.Index/256]
				s.partners = append(s.partners, partner{index, column, large.Index % 256, int(large.Count)})
			}
		}
	}
	// The last digits of a ratio depend on the candidates before it.
	slices.SortStableFunc(s.partners, func(a, b partner) int { return a.visit - b.visit })
	for _, p := range s.partners {
		s.considerPair(s.visits[p.visit].classValue, p.column, p.code, float64(p.count))
	}
}

// appendSample appends a sample of rows to visitedRows, and returns its size, which is 0 in a small class. A tile is
// counted only if the sample has a frequent code in it. The rows that a pair needs to reach valuePairFloor grow with
// the class, so 11 of them remain in the sample.
func (s *pairScan) appendSample(rows []uint32) (sampledCount int) {
	stride := 1 + len(s.classRows)/sampledClassRowCount
	for index := 0; stride > 1 && index < len(rows); index += stride {
		s.visitedRows = append(s.visitedRows, rows[index])
		sampledCount++
	}
	return sampledCount
}

// findLargeShares returns the codes of the loaded tile that may reach minCandidateRatio in rows. It leaves out the
// column of visit, and those before its firstRank. The result is valid until the next call.
func (s *pairScan) findLargeShares(visit *valueVisit, rows []uint32) []bitset.LargeShare {
	x := &s.index
	firstColumn := max(visit.firstRank-x.tileNumber*bitset.TileSize, 0)
	bitset.CountInterleaved(&x.counts, x.codes, rows, firstColumn)
	share := s.computeCandidateShare(len(rows))
	s.largeShares = bitset.DrainLargeShares(s.largeShares[:0], &x.counts, &x.classCounts, firstColumn,
		uint16(share*bitset.ShareUnit), uint16(minSurplus*(1-share)))
	return slices.DeleteFunc(s.largeShares, func(large bitset.LargeShare) bool {
		rank := x.tileNumber*bitset.TileSize + large.Index/256
		return x.columns[rank] == visit.column || large.Count < minClusterSize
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
	ratio := pair.lowerShare / max(pair.lowerShare/pair.ratio, adjacentShare, otherClassShare)
	// The chain can tie a level of a common value to a range of another column. The few rows of the other classes
	// may lack one code of that range by chance, but not also the codes on both sides.
	const minCommonShare = 0.05
	isCommon := s.totals[pair.first.column][pair.first.code] > minCommonShare*float64(s.rowCount)
	levelCount := len(s.schema.Columns[pair.column].Levels())
	if ratio > minCandidateRatio && isCommon && levelCount > minFineLevelCount && pair.code > 0 &&
		pair.code+1 < levelCount {
		_, belowShare := s.measureContext(pair.first, pair.column, pair.code-1)
		_, aboveShare := s.measureContext(pair.first, pair.column, pair.code+1)
		ratio = min(ratio, pair.lowerShare/min(belowShare, aboveShare))
	}
	return ratio / s.computeEndAllowance(pair)
}

// computeEndAllowance returns the ratio that the position of the pair's first value explains. The chain's curves are
// steep at a number's ends, so its outermost value differs more from its neighbors. They are steepest for a rare
// category, whose weights are mostly privacy noise, and can gather its rows in the last few levels.
func (s *pairScan) computeEndAllowance(pair valuePair) float64 {
	const outermostAllowance, rareCategoryAllowance = 2, 4
	switch {
	case !s.hasVersion5Rules && s.isRareCategory(pair.column, pair.code) && s.isNearEnd(pair.first):
		return rareCategoryAllowance
	case s.isOutermost(pair.first):
		return outermostAllowance
	}
	return 1
}

func (s *pairScan) isRareCategory(column, code int) bool {
	const maxShare = 0.02
	return code >= len(s.schema.Columns[column].Levels()) && s.totals[column][code] < maxShare*float64(s.rowCount)
}

// isNearEnd reports whether under neighborFraction of the rows lie beyond value on one side. It leaves out a dominant
// level, such as zero, which has its own weights.
func (s *pairScan) isNearEnd(value classValue) bool {
	var sides [2]float64
	for code, total := range s.totals[value.column][:len(s.schema.Columns[value.column].Levels())] {
		if code != value.code && total <= maxValueShare*float64(s.rowCount) {
			sides[min(max(code-value.code, 0), 1)] += total
		}
	}
	return min(sides[0], sides[1]) < neighborFraction*float64(s.rowCount)
}

// isOutermost reports whether, on one side of value, all levels together have under a quarter of its rows.
func (s *pairScan) isOutermost(value classValue) bool {
	totals := s.totals[value.column][:len(s.schema.Columns[value.column].Levels())]
	return min(floats.Sum(totals[:value.code]), floats.Sum(totals[value.code+1:])) < totals[value.code]/4
}

// measureContext returns the share of targetCode in targetColumn among the class's rows with a value
// next to first, and among the other classes' rows with first itself.
func (s *pairScan) measureContext(
	first classValue, targetColumn, targetCode int,
) (adjacentShare, otherClassShare float64) {
	// countPairs counts the rows of columns whose first code is in [low, high], and as hits those with targetCode.
	countPairs := func(columns [][]byte, isInClass bool, low, high int) (counts tally) {
		s.selected = selectCodes(s.selected, columns[first.column], low, high)
		if isInClass {
			bitset.Intersect(s.selected, s.selected, s.classSet)
		}
		s.targetRows = selectCodes(s.targetRows, columns[targetColumn], targetCode, targetCode)
		for word, selected := range s.selected {
			counts.rows += float64(bits.OnesCount64(selected))
			counts.hits += float64(bits.OnesCount64(selected & s.targetRows[word]))
		}
		return counts
	}
	inside := countPairs(s.classColumns, true, first.code, first.code)
	subtractInside := func(t tally) tally { return tally{rows: t.rows - inside.rows, hits: t.hits - inside.hits} }
	adjacent := subtractInside(countPairs(s.classColumns, true, first.low, first.high))
	otherClass := subtractInside(countPairs(s.columns, false, first.code, first.code))
	// If first decides the label, the other classes lack it, and its rows resemble theirs.
	const priorRowCount = 10
	otherCount := s.totals[targetColumn][targetCode] - float64(s.getCounts(targetColumn, s.class)[targetCode])
	priorShare := otherCount / float64(len(s.labels)-len(s.classRows)+1)
	return adjacent.hits / (adjacent.rows + 1),
		(otherClass.hits + priorRowCount*priorShare) / (otherClass.rows + priorRowCount)
}
