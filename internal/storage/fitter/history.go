package fitter

import (
	"cmp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/defense/aggregate/course"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// A history keeps the first batches of each generator, until they hold the rows of a vote. It keeps
// at least minBatchCount, so that the recall of a few releases needs no refillGenerators.
const (
	minBatchCount = 24
	maxBatchCount = 32
	// maxVoteRowCount covers every kind, because the log does not hold a table's kind.
	maxVoteRowCount = max(table.MaxVoteRowCount, course.MaxVoteRowCount)
)

// history is what a prefix of the pool log says about the models of all tables. Its size grows with
// the number of generators, and not with that of batches.
type history struct {
	Tree   tlog.Tree
	Tables map[string]*tableHistory
}

type tableHistory struct {
	// Sites holds each site's generators that have an unrecalled batch, from the oldest.
	Sites map[string][]*generatorHistory
	// LastModel is the last model or withdrawal, and LastFitted the last model or refusal. Either may be nil.
	LastModel, LastFitted *protocol.Entry
	// ChangeVersion is the last version that may have changed the table's plan, or zero.
	ChangeVersion int64
	// RemovalIndex is the last recall that removed a batch from Sites.
	RemovalIndex int64
}

type generatorHistory struct {
	ID       digest.Digest
	Cost     budget.Budget
	Revision protocol.SchemaRevision `cbor:",omitempty"`
	// Batches is only appended to or replaced, so a plan may share it.
	Batches []batchRecord
	// FirstSkippedIndex is the first batch for which Batches had no room, or zero.
	FirstSkippedIndex int64
}

type batchRecord struct {
	_          struct{} `cbor:",toarray"`
	Index      int64
	ReleaseID  string
	FileDigest digest.Digest
	RowCount   int
}

func newHistory() *history { return &history{Tables: map[string]*tableHistory{}} }

func (h *history) getTable(name string) *tableHistory {
	if h.Tables[name] == nil {
		h.Tables[name] = &tableHistory{Sites: map[string][]*generatorHistory{}}
	}
	return h.Tables[name]
}

func (h *history) addEntry(entry *protocol.Entry) {
	switch entry.Kind {
	case protocol.EntryBatch:
		h.getTable(entry.Table).addBatch(entry)
	case protocol.EntryModel:
		h.getTable(entry.Table).addModel(entry)
	case protocol.EntryRecall:
		for name, t := range h.Tables {
			t.applyRecall(name, entry)
		}
	}
}

func (t *tableHistory) addBatch(entry *protocol.Entry) {
	generators := t.Sites[entry.Site]
	index := slices.IndexFunc(generators, func(g *generatorHistory) bool { return g.ID == entry.GeneratorID })
	if index < 0 {
		index = len(generators)
		generators = append(generators, &generatorHistory{
			ID: entry.GeneratorID, Cost: entry.GeneratorCost, Revision: entry.Revision,
		})
		t.Sites[entry.Site] = generators
	}
	if generators[index].addBatch(entry) {
		t.ChangeVersion = entry.Index + 1
	}
}

// addBatch reports whether entry adds to the rows of a vote.
func (g *generatorHistory) addBatch(entry *protocol.Entry) bool {
	hasEnoughRows := countRows(g.Batches) >= maxVoteRowCount
	if len(g.Batches) == maxBatchCount || (hasEnoughRows && len(g.Batches) >= minBatchCount) {
		g.FirstSkippedIndex = cmp.Or(g.FirstSkippedIndex, entry.Index)
		return false
	}
	g.Batches = append(g.Batches, batchRecord{
		Index: entry.Index, ReleaseID: entry.ReleaseID, FileDigest: entry.FileDigest, RowCount: entry.RowCount,
	})
	return !hasEnoughRows
}

// isBatchRecalled requires that recall names the generator's site.
func (g *generatorHistory) isBatchRecalled(tableName string, b batchRecord, recall *protocol.Entry) bool {
	entry := protocol.Entry{
		Kind: protocol.EntryBatch, Index: b.Index, Table: tableName, Site: recall.Site,
		GeneratorID: g.ID, ReleaseID: b.ReleaseID,
	}
	return entry.IsRecalledBy(recall)
}

func (t *tableHistory) addModel(entry *protocol.Entry) {
	t.ChangeVersion = entry.Index + 1
	t.LastModel = entry
	if entry.HasModel() || entry.IsRefusal() {
		t.LastFitted = entry
	}
}

func (t *tableHistory) applyRecall(tableName string, recall *protocol.Entry) {
	t.ChangeVersion = recall.Index + 1
	for _, generator := range t.Sites[recall.Site] {
		kept := slices.DeleteFunc(slices.Clone(generator.Batches), func(b batchRecord) bool {
			return generator.isBatchRecalled(tableName, b, recall)
		})
		if len(kept) < len(generator.Batches) {
			generator.Batches = kept
			t.RemovalIndex = recall.Index
		}
	}
	t.Sites[recall.Site] = slices.DeleteFunc(
		t.Sites[recall.Site],
		func(g *generatorHistory) bool { return len(g.Batches) == 0 },
	)
}

func countRows(batches []batchRecord) (rowCount int) {
	for _, b := range batches {
		rowCount += b.RowCount
	}
	return rowCount
}
