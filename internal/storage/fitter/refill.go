package fitter

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// refillGenerators precedes addEntry of a recall. If that names the last batch that the history keeps of
// a generator, it adds the batches that it skipped, so that the generator keeps its vote.
func (h *history) refillGenerators(store kv.Reader, recall *protocol.Entry) error {
	for name, t := range h.Tables {
		for _, generator := range t.Sites[recall.Site] {
			if recall.ReleaseID == "" || generator.FirstSkippedIndex == 0 || len(generator.Batches) != 1 ||
				!generator.isBatchRecalled(name, generator.Batches[0], recall) {
				continue
			}
			if err := generator.addSkippedBatches(store, name, recall); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *generatorHistory) addSkippedBatches(store kv.Reader, table string, recall *protocol.Entry) error {
	recallIndexes := poollog.ListRecallIndexes(store)
	position, _ := slices.BinarySearch(recallIndexes, recall.Index+1)
	recalls, err := poollog.GetEntries(store, recallIndexes[:position])
	if err != nil {
		return err
	}
	var refilled generatorHistory
	for index := g.FirstSkippedIndex; index < recall.Index && refilled.FirstSkippedIndex == 0; index++ {
		entry, err := poollog.GetEntry(store, index)
		if err != nil {
			return err
		}
		if entry.Kind == protocol.EntryBatch && entry.Table == table && entry.Site == recall.Site &&
			entry.GeneratorID == g.ID && !slices.ContainsFunc(recalls, entry.IsRecalledBy) {
			refilled.addBatch(entry)
		}
	}
	g.Batches = slices.Concat(g.Batches, refilled.Batches)
	g.FirstSkippedIndex = refilled.FirstSkippedIndex
	return nil
}
