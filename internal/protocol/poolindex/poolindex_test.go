package poolindex

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

var (
	tables = []string{"labs", "labs2"}
	sites  = []string{"site-1", "site-1-b", "site-10", "site-2"}
)

type testLog struct {
	store   *kv.Memory
	random  *rand.Rand
	entries []*protocol.Entry
	batches []*protocol.Entry
}

func (l *testLog) appendEntry(entry *protocol.Entry) {
	poollog.AppendEntry(l.store, entry)
	l.entries = append(l.entries, entry)
}

func (l *testLog) appendBatch(table, site string, generator int) {
	rowCount := 2 + l.random.IntN(50)
	entry := &protocol.Entry{
		Kind:      protocol.EntryBatch,
		Table:     table,
		Site:      site,
		ReleaseID: fmt.Sprint(len(l.entries)),
		GeneratorID: digest.Sum(
			fmt.Append(nil, table, generator),
		),
		GeneratorCost: budget.Budget{MicroEpsilon: int64(1 + generator)},
		RowCount:      rowCount,
		ClassCounts:   []int{1, rowCount - 1},
		FileSize:      l.random.Int64N(1000),
	}
	l.appendEntry(entry)
	l.batches = append(l.batches, entry)
}

// appendRandomEntry makes overlapping recalls with every combination of selectors.
func (l *testLog) appendRandomEntry() {
	draw := l.random.IntN(100)
	if draw >= 9 || len(l.batches) == 0 {
		l.appendBatch(tables[l.random.IntN(2)], sites[l.random.IntN(1+l.random.IntN(len(sites)))], l.random.IntN(3))
		return
	}
	target := l.batches[l.random.IntN(len(l.batches))]
	if draw >= 7 {
		model := &protocol.Entry{Kind: protocol.EntryModel, Table: target.Table}
		if findRecall(l.entries, target) == nil {
			model.SourceIndexes = []int64{target.Index}
		}
		l.appendEntry(model)
		return
	}
	recall := &protocol.Entry{Kind: protocol.EntryRecall, Site: target.Site}
	if l.random.IntN(2) == 0 {
		recall.Table = tables[l.random.IntN(2)]
	}
	if l.random.IntN(2) == 0 {
		recall.GeneratorID = target.GeneratorID
	}
	if draw >= 2 {
		recall.ReleaseID = fmt.Sprint(target.Index + l.random.Int64N(2))
	}
	l.appendEntry(recall)
}

func findRecall(entries []*protocol.Entry, batch *protocol.Entry) *protocol.Entry {
	if position := slices.IndexFunc(entries, batch.IsRecalledBy); position >= 0 {
		return entries[position]
	}
	return nil
}

// scanBatches is the definition of a selection.
func (l *testLog) scanBatches(selection protocol.BatchSelection) (selected []*protocol.Entry) {
	version := l.entries[:selection.Version]
	for _, entry := range version {
		isSiteSelected := len(selection.Sites) == 0 || slices.Contains(selection.Sites, entry.Site)
		isWithdrawn := selection.OmitsRecalled && findRecall(version, entry) != nil
		if entry.Kind == protocol.EntryBatch && entry.Table == selection.Table && isSiteSelected && !isWithdrawn {
			selected = append(selected, entry)
		}
	}
	return selected
}

func (l *testLog) scanRecalls(batches []*protocol.Entry) (recalledCount int64, indexes []int64) {
	for _, entry := range batches {
		if recall := findRecall(l.entries, entry); recall != nil {
			recalledCount++
			indexes = append(indexes, recall.Index)
		}
	}
	slices.Sort(indexes)
	return recalledCount, slices.Compact(indexes)
}

func (l *testLog) requireDescription(t *testing.T, queries *Queries, request protocol.DescriptionRequest) {
	actual, err := queries.DescribeBatches(l.store, request)
	require.NoError(t, err)
	batches := l.scanBatches(request.BatchSelection)
	expected := protocol.BatchDescription{LogIndex: actual.LogIndex}
	for _, site := range request.Sites {
		if !slices.ContainsFunc(batches, func(entry *protocol.Entry) bool { return entry.Site == site }) {
			expected.EmptySites = append(expected.EmptySites, site)
		}
	}
	if request.MaxBatchCount > 0 {
		batches = batches[:min(len(batches), int(request.MaxBatchCount))]
	}
	for _, entry := range batches {
		location := protocol.BatchLocation{
			Index:    entry.Index,
			FirstRow: expected.RowCount,
			RowCount: int64(entry.RowCount),
		}
		locations, err := queries.LocateBatches(l.store,
			protocol.LocationRequest{BatchSelection: request.BatchSelection, Positions: []int64{expected.BatchCount}})
		require.NoError(t, err)
		require.Equal(t, []protocol.BatchLocation{location}, locations)
		expected.BatchCount++
		expected.RowCount += location.RowCount
	}
	expected.RecalledBatchCount, expected.BatchRecallIndexes = l.scanRecalls(batches)
	if actual.ModelIndex >= 0 {
		sources, err := poollog.GetEntries(l.store, l.entries[actual.ModelIndex].SourceIndexes)
		require.NoError(t, err)
		_, expected.ModelRecallIndexes = l.scanRecalls(sources)
	}
	require.Equal(t, expected, actual, "%+v", request)
}

func (l *testLog) requireSummary(t *testing.T, queries *Queries, request protocol.BatchSelection) {
	expected := protocol.TableSummary{Sites: []protocol.SiteTotals{}}
	allBatches := l.scanBatches(protocol.BatchSelection{Version: request.Version, Table: request.Table})
	expected.RecalledBatchCount, expected.RecallIndexes = l.scanRecalls(allBatches)
	siteTotals := map[string]protocol.SiteTotals{}
	isCounted := map[string]bool{}
	for _, entry := range l.scanBatches(request) {
		expected.Totals.BatchCount++
		expected.Totals.RowCount += int64(entry.RowCount)
		expected.Totals.ByteCount += entry.FileSize
		expected.Totals.ClassCounts = []int64{
			expected.Totals.BatchCount,
			expected.Totals.RowCount - expected.Totals.BatchCount,
		}
		site := siteTotals[entry.Site]
		site.Site = entry.Site
		site.BatchCount++
		site.RowCount += int64(entry.RowCount)
		if key := entry.Site + entry.GeneratorID.String(); !isCounted[key] {
			isCounted[key] = true
			site.GeneratorCount++
			site.Cost = site.Cost.Add(entry.GeneratorCost)
		}
		siteTotals[entry.Site] = site
	}
	for _, site := range slices.Sorted(maps.Keys(siteTotals)) {
		expected.Sites = append(expected.Sites, siteTotals[site])
	}
	actual, err := queries.SummarizeTable(l.store, request)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "%+v", request)
}

func TestAnswersEqualAScanOfTheLog(t *testing.T) {
	for seed := range uint64(10) {
		l := &testLog{store: kv.NewMemory(), random: rand.New(rand.NewPCG(seed, 0))}
		queries := NewQueries()
		for range 60 {
			for range l.random.IntN(12) {
				l.appendRandomEntry()
			}
			for remainingCount := int64(1); remainingCount > 0; {
				var err error
				remainingCount, err = Extend(l.store, 5)
				require.NoError(t, err)
			}
			selection := protocol.BatchSelection{
				Version: l.random.Int64N(
					int64(len(l.entries)) + 1,
				),
				Table:         tables[l.random.IntN(2)],
				OmitsRecalled: l.random.IntN(4) > 0,
			}
			l.requireSummary(t, queries, selection)
			for range l.random.IntN(3) {
				selection.Sites = append(selection.Sites, sites[l.random.IntN(len(sites))])
			}
			l.requireDescription(
				t,
				queries,
				protocol.DescriptionRequest{BatchSelection: selection, MaxBatchCount: l.random.Int64N(3) * 7},
			)
		}
	}
}

type countingReader struct {
	kv.Reader
	readCount int
}

func (r *countingReader) Get(key []byte) []byte {
	r.readCount++
	return r.Reader.Get(key)
}

func (r *countingReader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.Reader.Scan(start, end) {
			r.readCount++
			if !yield(key, value) {
				return
			}
		}
	}
}

func TestReadsDoNotGrowWithTheHistory(t *testing.T) {
	countReads := func(batchCount int) int {
		l := &testLog{store: kv.NewMemory(), random: rand.New(rand.NewPCG(1, 0))}
		for range batchCount {
			l.appendBatch("labs", sites[l.random.IntN(len(sites))], 0)
		}
		l.appendEntry(&protocol.Entry{Kind: protocol.EntryRecall, Site: sites[0]})
		_, err := Extend(l.store, math.MaxInt32)
		require.NoError(t, err)
		store := &countingReader{Reader: l.store}
		queries := NewQueries()
		selection := protocol.BatchSelection{Version: int64(len(l.entries)), Table: "labs", OmitsRecalled: true}
		description, err := queries.DescribeBatches(store, protocol.DescriptionRequest{BatchSelection: selection})
		require.NoError(t, err)
		_, err = queries.SummarizeTable(store, selection)
		require.NoError(t, err)
		for range 100 {
			positions := []int64{l.random.Int64N(description.BatchCount)}
			_, err = queries.LocateBatches(
				store,
				protocol.LocationRequest{BatchSelection: selection, Positions: positions},
			)
			require.NoError(t, err)
		}
		return store.readCount
	}
	require.Less(t, countReads(50_000), 2*countReads(500))
}

func TestInvalidAndEarlyRequestsAreRefused(t *testing.T) {
	l := &testLog{store: kv.NewMemory(), random: rand.New(rand.NewPCG(1, 0))}
	l.appendBatch("labs", sites[0], 0)
	locate := func(table string, positions ...int64) protocol.Code {
		request := protocol.LocationRequest{
			BatchSelection: protocol.BatchSelection{Version: 1, Table: table},
			Positions:      positions,
		}
		_, err := NewQueries().LocateBatches(l.store, request)
		return protocol.GetCode(err)
	}
	require.Equal(t, protocol.CodeUnavailable, locate("labs", 0))
	_, err := Extend(l.store, 1)
	require.NoError(t, err)
	require.Empty(t, locate("labs", 0))
	require.Equal(t, protocol.CodeInvalid, locate("labs", 1))
	require.Equal(t, protocol.CodeInvalid, locate("labs", -1))
	require.Equal(t, protocol.CodeInvalid, locate("labs/site-1", 0))
	require.Equal(t, protocol.CodeInvalid, locate("labs", make([]int64, protocol.MaxLookupCount+1)...))
}

func TestQueryIsRefusedUntilMinLogSizeIsIndexed(t *testing.T) {
	log := &testLog{store: kv.NewMemory(), random: rand.New(rand.NewPCG(1, 2))}
	log.appendBatch("labs", "site-1", 0)
	log.appendEntry(&protocol.Entry{Kind: protocol.EntryRecall, Site: "site-1"})
	_, err := Extend(log.store, 1)
	require.NoError(t, err)
	_, err = NewQueries().SummarizeTable(log.store, protocol.BatchSelection{Table: "labs", Version: 1, MinLogSize: 2})
	require.ErrorContains(t, err, "has indexed version 1, not yet 2")
}

func TestVersionHasTheHighestRevisionOfItsBatches(t *testing.T) {
	l := &testLog{store: kv.NewMemory()}
	for index, revision := range []protocol.SchemaRevision{0, 2, 0, 4, 3} {
		l.appendEntry(&protocol.Entry{
			Kind: protocol.EntryBatch, Table: "labs", Site: "site-1", ReleaseID: fmt.Sprint(index),
			GeneratorID: digest.Sum(fmt.Append(nil, revision)), Revision: revision, RowCount: 1,
		})
	}
	_, err := Extend(l.store, math.MaxInt32)
	require.NoError(t, err)
	for version, expected := range []int{1, 1, 2, 2, 4, 4} {
		request := protocol.DescriptionRequest{
			BatchSelection: protocol.BatchSelection{Version: int64(version), Table: "labs"},
		}
		_, err := NewQueries().DescribeBatches(l.store, request)
		require.Equal(t, expected > 1, err != nil, "a client that knows no revisions got %v", err)
		request.AcceptsRevisions = true
		description, err := NewQueries().DescribeBatches(l.store, request)
		require.NoError(t, err)
		require.Equal(t, expected, description.Revision.GetNumber())
	}
}
