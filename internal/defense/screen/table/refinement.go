package table

import "cirrus.example/cirrus/internal/numeric/bitset"

const (
	// refineEvidence is the evidence, in nats, that a new range must add.
	refineEvidence = 1
	// refineTolerance is the odds ratio that refinement ignores. A larger one would shrink a
	// trigger's ranges to their purest parts.
	refineTolerance = 1.2
	// maxFullScanShare is the share of the rows above which a subgroup's ranges move only within
	// the adjacent bins, which saves reading most rows.
	maxFullScanShare = 0.01
)

// refineRanges optimizes each numeric condition given the others, at the resolution of single
// levels. The newest goes first, and again if another one changed.
func (s *subgroupSearch) refineRanges(conditions []condition) {
	newestIndex := len(conditions) - 1
	hasChanged := false
	s.refineRange(conditions, newestIndex)
	for index := range newestIndex {
		hasChanged = s.refineRange(conditions, index) || hasChanged
	}
	if hasChanged {
		s.refineRange(conditions, newestIndex)
	}
}

func (s *subgroupSearch) refineRange(conditions []condition, index int) (hasChanged bool) {
	c := &conditions[index]
	feature := &s.features[c.feature]
	if isMissingBin := c.bins.end == feature.end; feature.levelCount == 0 || isMissingBin {
		return false
	}
	selected := s.intersectConditions(conditions, index)
	inside := unpackTally(s.tallyIntersection(selected, c.set), s.direction)
	scanned := binRange{feature.start, feature.end - 1}
	if inside.rows > maxFullScanShare*s.rowCount {
		scanned = binRange{max(c.bins.start-1, scanned.start), min(c.bins.end+1, scanned.end)}
		bitset.Intersect(s.mask, selected, s.selectBins(s.adjacentRows, scanned))
		selected = s.mask
	}
	firstLevel, endLevel := feature.findLevel(scanned.start), feature.findLevel(scanned.end)
	s.tallyCodes(&s.prefixes, selected, c.feature, firstLevel, endLevel)
	start, end := improveRange(s.prefixes[firstLevel:endLevel+1], s.direction, inside)
	if start < end {
		c.startCode = firstLevel + start
		c.endCode = firstLevel + end
		c.bins = feature.findBins(c.startCode, c.endCode)
		s.fillConditionSet(c, s.conditionSets[index])
	}
	return start < end
}

// improveRange tries a wider and a narrower range than that of inside, and returns an empty range
// if neither is better.
func improveRange(prefixes []uint64, d direction, inside tally) (start, end int) {
	meanRate := unpackTally(prefixes[len(prefixes)-1]-prefixes[0], d).estimateRate()
	purity := max((inside.estimateRate()-meanRate)/(1-meanRate), 0)
	return findRange(prefixes, d, []float64{0.3 * purity, 0.3*purity + 0.2}, refineTolerance,
		inside.scoreExcess(refineTolerance, 0)+refineEvidence)
}
