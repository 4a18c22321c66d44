package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"cirrus.example/cirrus/internal/format/codec"
)

const (
	// maxRetentionFactor limits the log kept for a slow peer, as a multiple of the retained count and size.
	maxRetentionFactor = 50
	// sizeMarkCount is the number of steps in which the size of the retained log is measured.
	sizeMarkCount = 16
)

// sizeMarksKey holds the indexes at which the applied entries have grown by another
// RetainedSize/sizeMarkCount bytes. A restart forgets only the bytes since the last of them.
var sizeMarksKey = []byte("z")

func (l *raftLog) getSizeMarks() []uint64 {
	if l.sizeMarks == nil {
		l.sizeMarks = []uint64{}
		if encoded := l.store.Get(sizeMarksKey); encoded != nil {
			assertNoError(codec.Unmarshal(encoded, &l.sizeMarks))
		}
	}
	return l.sizeMarks
}

func (l *raftLog) setSizeMarks(transaction Transaction, marks []uint64) {
	l.sizeMarks = marks
	transaction.Set(sizeMarksKey, codec.Marshal(marks))
}

// recordEntrySize must be called for each applied entry.
func (n *Node) recordEntrySize(transaction Transaction, entry *raftpb.Entry) {
	log := &n.log
	log.unmarkedSize += uint64(entryHeaderSize + len(entry.Data))
	markSize := n.config.RetainedSize / sizeMarkCount
	if markSize == 0 || log.unmarkedSize < markSize {
		return
	}
	marks := slices.DeleteFunc(
		log.getSizeMarks(),
		func(index uint64) bool { return index <= log.metadata.Compacted.Index },
	)
	for ; log.unmarkedSize >= markSize; log.unmarkedSize -= markSize {
		marks = append(marks, entry.GetIndex())
	}
	log.setSizeMarks(transaction, marks)
}

// findSizeLimit returns the last index that about factor times RetainedSize bytes follow, or zero.
func (l *raftLog) findSizeLimit(factor int) uint64 {
	marks := l.getSizeMarks()
	if len(marks) <= factor*sizeMarkCount {
		return 0
	}
	return marks[len(marks)-1-factor*sizeMarkCount]
}

// compactLog deletes the applied entries beyond the retained count or size, except those that a
// peer is still catching up from.
func (n *Node) compactLog() {
	stored := &n.log.metadata
	retainedCount := n.config.RetainedEntryCount
	sizeLimit := n.log.findSizeLimit(1)
	// Each compaction leaves a range tombstone, so it must free enough.
	isDue := func(index uint64) bool {
		return index > stored.Compacted.Index+retainedCount/8 || (index > stored.Compacted.Index && index == sizeLimit)
	}
	index := max(sizeLimit, stored.Applied.Index-min(stored.Applied.Index, retainedCount))
	if !isDue(index) {
		return
	}
	minPeerIndex := max(stored.Compacted.Index, n.log.findSizeLimit(maxRetentionFactor))
	retainAfter := func(peerIndex uint64) {
		if peerIndex >= minPeerIndex && peerIndex+maxRetentionFactor*retainedCount > stored.Applied.Index {
			index = min(index, peerIndex)
		}
	}
	for _, export := range n.exports {
		retainAfter(export.metadata.Applied.Index)
	}
	if n.leadership != nil {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if n.isActive(id) {
				retainAfter(progress.Match)
			}
		})
	}
	if !isDue(index) {
		return
	}
	term, err := n.log.Term(index)
	assertNoError(err)
	n.log.update(false, func(transaction Transaction) {
		n.log.compactThrough(transaction, Position{Term: term, Index: index})
	})
}
