package poolindex

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// span is the batches of one generator with log indexes from start to below end.
type span struct {
	generator  *generatorHead
	start, end int64
	// before sums the generator's batches that precede the span, and inside those in it.
	before, inside totals
	// recallIndex is the first recall that covers the span.
	recallIndex int64
}

func newSpan(store kv.Reader, generator *generatorHead, start, end int64) span {
	s := span{generator: generator, start: max(start, generator.Start), end: min(end, generator.End)}
	if s.start < s.end {
		s.before = generator.sumBefore(store, s.start)
		s.inside = addTotals(generator.sumBefore(store, s.end), s.before, -1)
	}
	return s
}

// sumBefore reads the store only if the log index end is inside the span.
func (s *span) sumBefore(store kv.Reader, end int64) totals {
	switch {
	case end <= s.start:
		return totals{}
	case end >= s.end:
		return s.inside
	}
	return addTotals(s.generator.sumBefore(store, end), s.before, -1)
}

// recalledRanges records which batches of one generator the recalls so far cover.
type recalledRanges struct {
	// prefixEnd is the log index below which all are covered.
	prefixEnd int64
	// singleIndexes lists the later batches that were recalled by release ID.
	singleIndexes []int64
}

// spanBuilder divides the recalled batches of a table into disjoint spans, in the order of their recalls.
type spanBuilder struct {
	store  kv.Reader
	table  string
	spans  []span
	ranges map[string]*recalledRanges
}

func buildRecalledSpans(store kv.Reader, table string, recalls []*protocol.Entry) ([]span, error) {
	builder := &spanBuilder{store: store, table: table, ranges: map[string]*recalledRanges{}}
	for _, recall := range recalls {
		if recall.Table != "" && recall.Table != table {
			continue
		}
		if recall.ReleaseID == "" {
			builder.addPrefixes(recall)
		} else if err := builder.addRelease(recall); err != nil {
			return nil, err
		}
	}
	return builder.spans, nil
}

func (b *spanBuilder) getRanges(generator *generatorHead) *recalledRanges {
	if b.ranges[generator.key] == nil {
		b.ranges[generator.key] = new(recalledRanges)
	}
	return b.ranges[generator.key]
}

func (b *spanBuilder) addSpan(generator *generatorHead, start, end int64, recall *protocol.Entry) {
	added := newSpan(b.store, generator, start, end)
	if added.inside.BatchCount > 0 {
		added.recallIndex = recall.Index
		b.spans = append(b.spans, added)
	}
}

// addPrefixes adds the recall of a site or a generator, around the releases that were recalled before.
func (b *spanBuilder) addPrefixes(recall *protocol.Entry) {
	for generator := range scanGenerators(b.store, b.table, recall.Site) {
		if !recall.GeneratorID.IsZero() && recall.GeneratorID != generator.GeneratorID {
			continue
		}
		ranges := b.getRanges(generator)
		slices.Sort(ranges.singleIndexes)
		start := ranges.prefixEnd
		for _, index := range ranges.singleIndexes {
			b.addSpan(generator, start, index, recall)
			start = index + 1
		}
		b.addSpan(generator, start, recall.Index, recall)
		*ranges = recalledRanges{prefixEnd: recall.Index}
	}
}

func (b *spanBuilder) addRelease(recall *protocol.Entry) error {
	index := getRecord[*int64](b.store, makeReleaseKey(recall.Site, recall.ReleaseID))
	if index == nil {
		return nil
	}
	entry, err := poollog.GetEntry(b.store, *index)
	if err != nil || entry.Table != b.table || !entry.IsRecalledBy(recall) {
		return err
	}
	key := makeGeneratorKey(b.table, entry.Site, entry.GeneratorID)
	generator := getRecord[generatorHead](b.store, []byte(generatorPrefix+key))
	generator.key = key
	ranges := b.getRanges(&generator)
	if entry.Index >= ranges.prefixEnd && !slices.Contains(ranges.singleIndexes, entry.Index) {
		ranges.singleIndexes = append(ranges.singleIndexes, entry.Index)
		b.addSpan(&generator, entry.Index, entry.Index+1, recall)
	}
	return nil
}

// findModelRecalls returns the indexes of the recalls that first cover a source of model.
func findModelRecalls(store kv.Reader, model *protocol.Entry, recalls []*protocol.Entry) (indexes []int64, _ error) {
	recalls = slices.DeleteFunc(
		slices.Clone(recalls),
		func(recall *protocol.Entry) bool { return recall.Index < model.Index },
	)
	if len(recalls) == 0 {
		return nil, nil
	}
	sources, err := poollog.GetEntries(store, model.SourceIndexes)
	for _, source := range sources {
		if position := slices.IndexFunc(recalls, source.IsRecalledBy); position >= 0 {
			indexes = append(indexes, recalls[position].Index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), err
}
