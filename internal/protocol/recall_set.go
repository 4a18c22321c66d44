package protocol

import "cirrus.example/cirrus/internal/format/digest"

type recallSelector struct {
	site, table, releaseID string
	generatorID            digest.Digest
}

// RecallSet is Entry.IsRecalledBy for any number of recalls, in constant time. It maps each selector to the log index
// of its last recall.
type RecallSet map[recallSelector]int64

// NewRecallSet ignores entries of other kinds.
func NewRecallSet(recalls []*Entry) RecallSet {
	set := RecallSet{}
	for _, recall := range recalls {
		if recall.Kind == EntryRecall {
			selector := recallSelector{recall.Site, recall.Table, recall.ReleaseID, recall.GeneratorID}
			set[selector] = max(set[selector], recall.Index)
		}
	}
	return set
}

// FindLastIndex returns the index of the last recall that selects the fields of batch, or zero.
func (s RecallSet) FindLastIndex(batch *Entry) (index int64) {
	for _, table := range [...]string{"", batch.Table} {
		for _, releaseID := range [...]string{"", batch.ReleaseID} {
			for _, generatorID := range [...]digest.Digest{{}, batch.GeneratorID} {
				index = max(index, s[recallSelector{batch.Site, table, releaseID, generatorID}])
			}
		}
	}
	return index
}

// Covers reports whether entry is a batch that one of the recalls covers.
func (s RecallSet) Covers(entry *Entry) bool {
	return len(s) > 0 && entry.Kind == EntryBatch && entry.Index < s.FindLastIndex(entry)
}
