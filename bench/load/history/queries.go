package history

import (
	"iter"

	"cirrus.example/cirrus/internal/protocol"
)

// FindAcknowledgements returns the first successful attempt at each release.
func (h *History) FindAcknowledgements() map[ReleaseKey]*Publish {
	first := map[ReleaseKey]*Publish{}
	for index := range h.Publishes {
		publish := &h.Publishes[index]
		if known := first[publish.ReleaseKey]; publish.Release != nil && (known == nil || publish.End < known.End) {
			first[publish.ReleaseKey] = publish
		}
	}
	return first
}

// GroupBatchEntries returns the observations of each release in the log.
func (h *History) GroupBatchEntries() map[ReleaseKey][]*Entry {
	groups := map[ReleaseKey][]*Entry{}
	for index := range h.Entries {
		if entry := &h.Entries[index].Entry; entry.Kind == protocol.EntryBatch {
			key := ReleaseKey{entry.Site, entry.ReleaseID}
			groups[key] = append(groups[key], &h.Entries[index])
		}
	}
	return groups
}

// IterateReleaseAnswers yields every publish and status call that returned a release.
func (h *History) IterateReleaseAnswers() iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for _, publish := range h.Publishes {
			if publish.Release != nil && !yield(Status{publish.Interval, publish.ReleaseKey, publish.Release}) {
				return
			}
		}
		for _, status := range h.Statuses {
			if status.Release != nil && !yield(status) {
				return
			}
		}
	}
}
