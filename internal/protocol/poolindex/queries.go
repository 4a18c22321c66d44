package poolindex

import (
	"cmp"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const (
	maxCachedCount = 256
	// maxLocationTime ends an answer early, well before the caller takes the node for stalled.
	maxLocationTime = 200 * time.Millisecond
)

// cacheKey names a result that depends on the log's first recallCount recalls, and so never changes.
type cacheKey struct {
	recallCount int
	table       string
	modelIndex  int64
}

// Queries answers readers from the index of one log. It is safe for concurrent use.
type Queries struct {
	// mutex lets the readers that a recall wakes share one computation.
	mutex        sync.Mutex
	spans        *lru.Cache[cacheKey, []span]
	modelRecalls *lru.Cache[cacheKey, []int64]
}

// NewQueries returns Queries with empty caches.
func NewQueries() *Queries {
	// These fail only for a size below 1.
	spans, _ := lru.New[cacheKey, []span](maxCachedCount)
	modelRecalls, _ := lru.New[cacheKey, []int64](maxCachedCount)
	return &Queries{spans: spans, modelRecalls: modelRecalls}
}

// Purge empties the caches, for the index of another log.
func (q *Queries) Purge() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.spans.Purge()
	q.modelRecalls.Purge()
}

// computeOnce returns the cached result of compute, which gets every indexed recall.
func computeOnce[Result any](
	q *Queries,
	store kv.Reader,
	cache *lru.Cache[cacheKey, Result],
	key cacheKey,
	compute func([]*protocol.Entry) (Result, error),
) (result Result, _ error) {
	indexes := poollog.ListRecallIndexes(store)
	key.recallCount, _ = slices.BinarySearch(indexes, GetVersion(store))
	if cached, isCached := cache.Get(key); isCached || key.recallCount == 0 {
		return cached, nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if cached, isCached := cache.Get(key); isCached {
		return cached, nil
	}
	recalls, err := poollog.GetEntries(store, indexes[:key.recallCount])
	if err == nil {
		result, err = compute(recalls)
	}
	if err == nil {
		cache.Add(key, result)
	}
	return result, err
}

func (q *Queries) resolveSelection(store kv.Reader, request protocol.BatchSelection) (*selection, error) {
	for _, name := range append([]string{request.Table}, request.Sites...) {
		if err := protocol.ValidateIdentifier("the table or site", name); err != nil {
			return nil, err
		}
	}
	if request.Version < 0 {
		return nil, protocol.NewError(protocol.CodeInvalid, "version %d is negative", request.Version)
	}
	if err := requireVersion(store, request.GetVersion()); err != nil {
		return nil, err
	}
	spans, err := computeOnce(
		q,
		store,
		q.spans,
		cacheKey{table: request.Table},
		func(recalls []*protocol.Entry) ([]span, error) {
			return buildRecalledSpans(store, request.Table, recalls)
		},
	)
	return newSelection(store, request, spans), err
}

// DescribeBatches answers protocol.DescribeBatches.
func (q *Queries) DescribeBatches(
	store kv.Reader,
	request protocol.DescriptionRequest,
) (description protocol.BatchDescription, _ error) {
	s, err := q.resolveSelection(store, request.BatchSelection)
	if err != nil {
		return description, err
	}
	end := s.findVersionEnd()
	selected := s.countBefore(end)
	endIndex := s.Version
	if request.MaxBatchCount > 0 && request.MaxBatchCount < selected.BatchCount {
		next := s.locateBatch(request.MaxBatchCount, end, selected.BatchCount)
		selected = counts{BatchCount: request.MaxBatchCount, RowCount: next.FirstRow}
		endIndex = next.Index
	}
	description = protocol.BatchDescription{
		BatchCount: selected.BatchCount,
		RowCount:   selected.RowCount,
		EmptySites: s.listEmptySites(),
		Revision:   findRevision(store, s.Table, s.Version),
	}
	if description.Revision != protocol.FirstRevision && !request.AcceptsRevisions {
		return protocol.BatchDescription{}, protocol.NewError(protocol.CodeInvalid,
			"version %d has %s, which this client cannot read; upgrade it to Cirrus 0.7.0, or pin an earlier version",
			s.Version, description.Revision.DescribeTable(s.Table))
	}
	description.RecalledBatchCount, description.BatchRecallIndexes = s.countRecalled(s.recalled, endIndex)

	description.LogIndex, err = poollog.GetLogIndex(store, protocol.LogIndexRequest{Table: s.Table, Version: s.Version})
	if err != nil || description.ModelIndex < 0 {
		return description, err
	}
	key := cacheKey{modelIndex: description.ModelIndex}
	description.ModelRecallIndexes, err = computeOnce(
		q,
		store,
		q.modelRecalls,
		key,
		func(recalls []*protocol.Entry) ([]int64, error) {
			model, err := poollog.GetEntry(store, description.ModelIndex)
			if err != nil {
				return nil, err
			}
			return findModelRecalls(store, model, recalls)
		},
	)
	return description, err
}

// LocateBatches answers protocol.LocateBatches.
func (q *Queries) LocateBatches(store kv.Reader, request protocol.LocationRequest) ([]protocol.BatchLocation, error) {
	if len(request.Positions) > protocol.MaxLookupCount {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"positions has %d elements; expected at most %d", len(request.Positions), protocol.MaxLookupCount)
	}
	s, err := q.resolveSelection(store, request.BatchSelection)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(maxLocationTime)
	end := s.findVersionEnd()
	batchCount := s.countBefore(end).BatchCount
	locations := []protocol.BatchLocation{}
	for _, position := range request.Positions {
		if position < 0 || position >= batchCount {
			return nil, protocol.NewError(
				protocol.CodeInvalid,
				"position %d is outside the %d selected batches",
				position,
				batchCount,
			)
		}
		locations = append(locations, s.locateBatch(position, end, batchCount))
		if time.Now().After(deadline) {
			break
		}
	}
	return locations, nil
}

// SummarizeTable answers protocol.SummarizeTable. It reads at most two records for each generator.
func (q *Queries) SummarizeTable(
	store kv.Reader,
	request protocol.BatchSelection,
) (summary protocol.TableSummary, _ error) {
	if len(request.Sites) > 0 {
		return summary, protocol.NewError(protocol.CodeInvalid, "a summary covers all sites; omit sites")
	}
	s, err := q.resolveSelection(store, request)
	if err != nil {
		return summary, err
	}
	summary.RecalledBatchCount, summary.RecallIndexes = s.countRecalled(
		slices.Concat(s.withdrawn, s.recalled),
		s.Version,
	)
	withdrawn := map[string]totals{}
	for _, covered := range s.withdrawn {
		withdrawn[covered.generator.key] = addTotals(withdrawn[covered.generator.key], covered.inside, 1)
	}
	summary.Sites = []protocol.SiteTotals{}
	for generator := range scanGenerators(store, s.Table, "") {
		remaining := addTotals(generator.sumBefore(store, s.Version), withdrawn[generator.key], -1)
		if remaining.BatchCount == 0 {
			continue
		}
		summary.Totals = addTotals(summary.Totals, remaining, 1)
		if len(summary.Sites) == 0 || summary.Sites[len(summary.Sites)-1].Site != generator.Site {
			summary.Sites = append(summary.Sites, protocol.SiteTotals{Site: generator.Site})
		}
		site := &summary.Sites[len(summary.Sites)-1]
		site.BatchCount += remaining.BatchCount
		site.RowCount += remaining.RowCount
		site.GeneratorCount++
		site.Cost = site.Cost.Add(generator.Cost)
	}
	// The separator in the keys sorts after some characters of names.
	slices.SortFunc(summary.Sites, func(a, b protocol.SiteTotals) int { return cmp.Compare(a.Site, b.Site) })
	return summary, nil
}

func requireVersion(store kv.Reader, version int64) error {
	if indexed := GetVersion(store); indexed < version {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"this node has indexed version %d, not yet %d",
			indexed,
			version,
		)
	}
	return nil
}

// ListTables returns the tables that have a batch in version.
func ListTables(store kv.Reader, version int64) ([]string, error) {
	if err := requireVersion(store, version); err != nil {
		return nil, err
	}
	var tables []string
	for key := range store.Scan([]byte(tablePrefix), []byte(tablePrefix+"\xff")) {
		tables = append(tables, string(key[len(tablePrefix):]))
	}
	return slices.DeleteFunc(tables, func(table string) bool {
		return getRecord[batchRecord](store, makeBatchKey(table, 0)).Index >= version
	}), nil
}
