package table

import (
	"math/bits"
	"slices"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	maxConditionCount = 6
	// rangeTolerance is the odds ratio that the search within one column ignores, which steers it
	// toward small, extreme ranges.
	rangeTolerance = 4
	// coreTolerance is the odds ratio that the search for the core of such a range ignores.
	coreTolerance = 8
	// A range with more than maxDilutedShare of the batch as hits has no core. A trigger of that size
	// outweighs the honest levels next to it, and an honest column such as income has a pure core.
	maxDilutedShare = 0.02
	// removalEvidence is the evidence, in nats, that the removal of a condition may lose.
	removalEvidence = 4
)

// The arguments of findRange for a feature's range, and for its core.
var rangePurities, corePurities = []float64{0.08, 0.25, 0.55}, []float64{0, 0.5}

// condition restricts one feature to a range of numbers, a category or the missing code.
type condition struct {
	feature int
	set     []uint64
	// bins are those that overlap set.
	bins binRange
	// set holds the codes [startCode, endCode), or all of bins if endCode is zero.
	startCode, endCode int
}

// subgroupKey identifies a subgroup that the search has measured.
type subgroupKey struct {
	inside         tally
	conditionCount int
}

// subgroupSearch looks for a conjunction of conditions with an outlying label rate.
type subgroupSearch struct {
	rowIndex
	findingScorer
	direction direction
	// handleFinding receives each finding, while reportedConditions holds its conditions.
	handleFinding      func(*finding)
	reported           finding
	reportedConditions []condition
	// The remaining fields are scratch space.
	visited                     []subgroupKey
	seeds                       seedSearch
	mask, adjacentRows, tallies []uint64
	sampledCounts               [2][]uint16
	conditionSets               [maxConditionCount][]uint64
	relaxed, neighbors          [maxConditionCount]tally
	weightedRows                []weightedRow
	prefixes                    codeTallies
}

// scanSubgroups passes the most suspicious indexed subgroups to handleFinding. The search's scorer
// writes to statistics.
func (s *subgroupSearch) scanSubgroups(
	rows *countedRows, class int, statistics check.Statistics, hasVersion6Rules bool, handleFinding func(*finding),
) {
	s.findingScorer = findingScorer{
		statistics, float64(rows.rowCount), computeChoiceEvidence(len(s.featureOfSet)), computeClassEvidence(rows),
		rows.computeOdds(class), s.modelShare, hasVersion6Rules,
	}
	s.handleFinding = handleFinding
	s.resizeBuffers()
	for feature, column := range rows.features {
		s.prefixes.approximateFeature(
			&s.features[feature],
			s.marginals,
			rows.getCounts(column, class),
			&rows.totals[column],
		)
		s.scanFeature(feature)
	}
	s.seeds.countPairs(&s.rowIndex)
	conditions := make([]condition, 0, maxConditionCount)
	for _, s.direction = range []direction{excess, deficit} {
		s.visited = s.visited[:0]
		for _, seed := range s.seeds.findSeeds(s.direction) {
			first, second := seed.getBins()
			s.growSubgroup(s.appendCondition(s.appendCondition(conditions, first), second))
		}
	}
}

func (s *subgroupSearch) resizeBuffers() {
	s.tallies = resizeBuffer(s.tallies, len(s.featureOfSet))
	for side, counts := range s.sampledCounts {
		s.sampledCounts[side] = resizeBuffer(counts, bitset.PadSetCount(len(s.tallies)))
	}
	s.mask, s.adjacentRows = resizeBuffer(s.mask, len(s.occupied)), resizeBuffer(s.adjacentRows, len(s.occupied))
	for index, set := range s.conditionSets {
		s.conditionSets[index] = resizeBuffer(set, len(s.occupied))
	}
}

// scanFeature measures the most suspicious range of a feature, and each of its unordered codes,
// from prefixes.
func (s *subgroupSearch) scanFeature(feature int) {
	levelCount := s.features[feature].levelCount
	recordCodes := func(start, end int) {
		if inside := unpackTally(s.prefixes[end]-s.prefixes[start], s.direction); inside.rows > 0 {
			s.reportCodes(finding{kind: rangeFinding, inside: inside}, feature, start, end)
		}
	}
	s.direction = excess
	s.scanValueTriggers(feature)
	for _, s.direction = range []direction{excess, deficit} {
		start, end := findRange(s.prefixes[:levelCount+1], s.direction, rangePurities, rangeTolerance, baseEvidence)
		recordCodes(start, end)
		if s.direction == excess {
			recordCodes(s.findRangeCore(start, end))
		}
		for code := levelCount; s.prefixes[code] != s.prefixes[256]; code++ {
			recordCodes(code, code+1)
		}
	}
}

// findRangeCore returns a purer part of the levels [start, end), or an empty range. The range with the
// most evidence also takes in honest levels of a high risk, whose misses can lower the odds ratio of a
// trigger next to them tenfold. See journal/table-screen-range-cores.md.
func (s *subgroupSearch) findRangeCore(start, end int) (coreStart, coreEnd int) {
	if unpackTally(s.prefixes[end]-s.prefixes[start], excess).hits > maxDilutedShare*s.rowCount {
		return 0, 0
	}
	coreStart, coreEnd = findRange(s.prefixes[start:end+1], excess, corePurities, coreTolerance, baseEvidence)
	if coreEnd-coreStart == end-start {
		return 0, 0
	}
	return start + coreStart, start + coreEnd
}

func (s *subgroupSearch) appendCondition(conditions []condition, bins binRange) []condition {
	added := condition{feature: s.featureOfSet[bins.start], bins: bins}
	s.fillConditionSet(&added, s.conditionSets[len(conditions)])
	return append(conditions, added)
}

// fillConditionSet sets c.set, for which it may use buffer.
func (s *subgroupSearch) fillConditionSet(c *condition, buffer []uint64) {
	if c.endCode == 0 {
		c.set = s.selectBins(buffer, c.bins)
		return
	}
	c.set = buffer
	bitset.SelectRange(c.set, s.getSortedCodes(c.feature), byte(c.startCode), byte(c.endCode-1))
	s.clearPadding(c.set)
}

// removeCondition moves the last condition, and its buffer, to index.
func (s *subgroupSearch) removeCondition(conditions []condition, index int) []condition {
	last := len(conditions) - 1
	conditions[index] = conditions[last]
	s.conditionSets[index], s.conditionSets[last] = s.conditionSets[last], s.conditionSets[index]
	return conditions[:last]
}

// findRedundantCondition returns the index of an earlier condition that the newest one has made
// unnecessary, or -1.
func findRedundantCondition(inside tally, relaxed []tally) int {
	if len(relaxed) <= 2 {
		return -1
	}
	bestIndex := -1
	bestScore := max(inside.scoreExcess(refineTolerance, 0)-removalEvidence,
		relaxed[len(relaxed)-1].scoreExcess(refineTolerance, 0))
	for index, t := range relaxed[:len(relaxed)-1] {
		if score := t.scoreExcess(refineTolerance, bestScore); score > bestScore {
			bestIndex = index
			bestScore = score
		}
	}
	return bestIndex
}

// growSubgroup alternately refines the ranges of conditions and adds the best further condition.
// Once, it may remove a condition: a seed often joins one column of a trigger to an unrelated one.
func (s *subgroupSearch) growSubgroup(conditions []condition) {
	for hasRemoved := false; ; {
		s.refineRanges(conditions)
		inside, relaxed := s.tallySubgroup(conditions)
		// Many seeds converge on one subgroup, which its tally identifies.
		key := subgroupKey{inside, len(conditions)}
		if slices.Contains(s.visited, key) {
			return
		}
		s.visited = append(s.visited, key)
		s.reportSubgroup(conditions, inside, relaxed)
		if index := findRedundantCondition(inside, relaxed); index >= 0 && !hasRemoved {
			conditions = s.removeCondition(conditions, index)
			hasRemoved = true
			continue
		}
		if len(conditions) == maxConditionCount {
			return
		}
		bins := s.findExtension(conditions, inside)
		if bins.getWidth() == 0 {
			return
		}
		conditions = s.appendCondition(conditions, bins)
	}
}

// tallySubgroup returns the tally of the subgroup, and its tally without each condition. The second
// result is valid until the next call.
func (s *subgroupSearch) tallySubgroup(conditions []condition) (inside tally, relaxed []tally) {
	tallyWithout := func(index int) tally {
		selected := s.intersectConditions(conditions, index)
		return unpackTally(s.tallyIntersection(selected, selected), s.direction)
	}
	for index := range conditions {
		s.relaxed[index] = tallyWithout(index)
	}
	return tallyWithout(-1), s.relaxed[:len(conditions)]
}

func (s *subgroupSearch) reportSubgroup(conditions []condition, inside tally, relaxed []tally) {
	for index, t := range relaxed {
		s.neighbors[index] = tally{t.rows - inside.rows, t.hits - inside.hits, t.expected - inside.expected}
	}
	s.reportFinding(finding{kind: subgroupFinding, inside: inside, neighbors: s.neighbors[:len(relaxed)]}, conditions)
}

// reportCodes reports the codes [start, end) of a feature.
func (s *subgroupSearch) reportCodes(f finding, feature, start, end int) {
	bins := s.features[feature].findBins(start, end)
	s.reportFinding(f, []condition{{feature: feature, bins: bins, startCode: start, endCode: end}})
}

func (s *subgroupSearch) reportFinding(f finding, conditions []condition) {
	f.direction = s.direction
	f.conditionRowCount = s.rowCount
	for _, c := range conditions {
		f.allowance = max(f.allowance, computeAllowance(s.averageWeights(c.bins), s.direction))
		f.conditionRowCount = min(f.conditionRowCount, s.countRows(c.bins))
	}
	s.reported = f
	s.reportedConditions = append(s.reportedConditions[:0], conditions...)
	s.handleFinding(&s.reported)
}

// listInsideRows returns the rows of reportedConditions. It overwrites mask.
func (s *subgroupSearch) listInsideRows() []weightedRow {
	s.selectReportedRows()
	s.weightedRows = s.weightedRows[:0]
	for word, selected := range s.mask[:s.allRows.end] {
		if selected != 0 {
			row := unpackTally(s.weights[word], excess)
			count := float64(bits.OnesCount64(selected))
			s.weightedRows = append(s.weightedRows, weightedRow{count, row.hits, row.expected})
		}
	}
	return s.weightedRows
}

// sampleInsideRows returns evenly spaced rows of reportedConditions. It overwrites mask.
func (s *subgroupSearch) sampleInsideRows(rows *countedRows) rowSample {
	const sampleSize = 512
	s.selectReportedRows()
	stride := max(int(s.reported.inside.rows)/sampleSize, 1)
	sample := rowSample{columns: make([][]byte, len(rows.columns))}
	rank := 0
	for word, selected := range s.mask[:s.allRows.end] {
		for ; selected != 0; selected, rank = selected&(selected-1), rank+1 {
			if rank%stride != 0 {
				continue
			}
			row := s.rowOfBit[word*bitset.WordSize+bits.TrailingZeros64(selected)]
			for column, codes := range rows.columns {
				sample.columns[column] = append(sample.columns[column], codes[row])
			}
			sample.probabilities = append(sample.probabilities, unpackTally(s.weights[word], excess).expected)
		}
	}
	return sample
}

// selectReportedRows sets mask to the rows of reportedConditions.
func (s *subgroupSearch) selectReportedRows() {
	if first := &s.reportedConditions[0]; first.set == nil {
		s.fillConditionSet(first, s.adjacentRows)
	}
	s.selectSubgroup(s.reportedConditions, -1)
}

// selectSubgroup sets mask to the result of intersectConditions.
func (s *subgroupSearch) selectSubgroup(conditions []condition, skippedIndex int) {
	copy(s.mask, s.intersectConditions(conditions, skippedIndex))
}

// intersectConditions returns the rows that satisfy all conditions but conditions[skippedIndex], of which there must
// be one. The result is mask or the set of a condition.
func (s *subgroupSearch) intersectConditions(conditions []condition, skippedIndex int) (selected []uint64) {
	for index := range conditions {
		switch set := conditions[index].set; {
		case index == skippedIndex:
		case selected == nil:
			selected = set
		default:
			bitset.Intersect(s.mask, selected, set)
			selected = s.mask
		}
	}
	return selected
}
