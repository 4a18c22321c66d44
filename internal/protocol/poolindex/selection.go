package poolindex

import (
	"math"
	"sort"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// selection is a protocol.BatchSelection that is resolved against one snapshot of the store.
type selection struct {
	protocol.BatchSelection
	store kv.Reader
	head  tableHead
	// included holds all batches of Sites. Without Sites, the table's own running totals replace it.
	included []span
	// withdrawn holds the included batches that are left out, and recalled the others that a recall covers.
	withdrawn, recalled []span
}

func newSelection(store kv.Reader, request protocol.BatchSelection, recalledSpans []span) *selection {
	s := &selection{
		BatchSelection: request,
		store:          store,
		head:           getRecord[tableHead](store, []byte(tablePrefix+request.Table)),
	}
	isSelected := map[string]bool{}
	for _, site := range request.Sites {
		if !isSelected[site] {
			isSelected[site] = true
			for generator := range scanGenerators(store, request.Table, site) {
				s.included = append(s.included, newSpan(store, generator, 0, math.MaxInt64))
			}
		}
	}
	for _, covered := range recalledSpans {
		switch {
		case len(request.Sites) > 0 && !isSelected[covered.generator.Site]:
		case request.OmitsRecalled && covered.recallIndex < request.Version:
			s.withdrawn = append(s.withdrawn, covered)
		default:
			s.recalled = append(s.recalled, covered)
		}
	}
	return s
}

// getBatch returns the batch at a position among all of the table's. The position after the last is valid too.
func (s *selection) getBatch(tablePosition int64) batchRecord {
	if tablePosition == s.head.BatchCount {
		return batchRecord{Index: math.MaxInt64, FirstRow: s.head.RowCount}
	}
	return getRecord[batchRecord](s.store, makeBatchKey(s.Table, tablePosition))
}

// findVersionEnd returns the number of the table's batches in the version.
func (s *selection) findVersionEnd() int64 {
	if s.head.BatchCount == 0 || s.getBatch(s.head.BatchCount-1).Index < s.Version {
		return s.head.BatchCount
	}
	return int64(
		sort.Search(
			int(s.head.BatchCount),
			func(position int) bool { return s.getBatch(int64(position)).Index >= s.Version },
		),
	)
}

// countBefore counts the selected batches and rows that precede a table position.
func (s *selection) countBefore(tablePosition int64) (selected counts) {
	next := s.getBatch(tablePosition)
	if len(s.Sites) == 0 {
		selected = counts{BatchCount: tablePosition, RowCount: next.FirstRow}
	}
	addSpans := func(spans []span, factor int64) {
		for index := range spans {
			sum := spans[index].sumBefore(s.store, next.Index)
			selected.BatchCount += factor * sum.BatchCount
			selected.RowCount += factor * sum.RowCount
		}
	}
	addSpans(s.included, 1)
	addSpans(s.withdrawn, -1)
	return selected
}

// locateBatch returns the selected batch at position. batchCount of them precede the table position end.
//
// Selected batches are spread about evenly, so interpolation needs few steps, and two if all are selected.
// A step that passes no selected batch is followed by a bisection, which bounds the worst case.
func (s *selection) locateBatch(position, end, batchCount int64) protocol.BatchLocation {
	const maxInterpolationCount = 32
	var low int64
	var beforeLow counts
	high := end
	beforeHigh := batchCount
	hasProgressed := true
	for stepCount := 0; high-low > 1; stepCount++ {
		fraction := 0.5
		if hasProgressed && stepCount < maxInterpolationCount {
			fraction = (float64(position-beforeLow.BatchCount) + 0.5) / float64(beforeHigh-beforeLow.BatchCount)
		}
		middle := min(max(low+int64(fraction*float64(high-low)), low+1), high-1)
		before := s.countBefore(middle)
		if before.BatchCount <= position {
			hasProgressed = before.BatchCount > beforeLow.BatchCount
			low = middle
			beforeLow = before
		} else {
			hasProgressed = before.BatchCount < beforeHigh
			high = middle
			beforeHigh = before.BatchCount
		}
	}
	found := s.getBatch(low)
	return protocol.BatchLocation{Index: found.Index, FirstRow: beforeLow.RowCount, RowCount: found.RowCount}
}

// countRecalled counts the batches of spans that precede the log index end, and lists their recalls.
func (s *selection) countRecalled(spans []span, end int64) (batchCount int64, recallIndexes []int64) {
	for _, covered := range spans {
		count := covered.sumBefore(s.store, end).BatchCount
		batchCount += count
		// The spans are in the order of their recalls.
		if count > 0 && (len(recallIndexes) == 0 || recallIndexes[len(recallIndexes)-1] != covered.recallIndex) {
			recallIndexes = append(recallIndexes, covered.recallIndex)
		}
	}
	return batchCount, recallIndexes
}

// listEmptySites returns the Sites without a selected batch in the version.
func (s *selection) listEmptySites() (emptySites []string) {
	batchCounts := map[string]int64{}
	for _, included := range s.included {
		batchCounts[included.generator.Site] += included.sumBefore(s.store, s.Version).BatchCount
	}
	for _, withdrawn := range s.withdrawn {
		batchCounts[withdrawn.generator.Site] -= withdrawn.inside.BatchCount
	}
	for _, site := range s.Sites {
		if batchCounts[site] == 0 {
			emptySites = append(emptySites, site)
		}
	}
	return emptySites
}
