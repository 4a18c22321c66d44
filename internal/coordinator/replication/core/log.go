package core

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// Position identifies a log entry.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

func (p Position) withLineage(lineage uint64) protocol.ArchivePosition {
	return protocol.ArchivePosition{Lineage: lineage, Term: p.Term, Index: p.Index}
}

func getPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// A stored entry is its term, its type and its data.
const entryHeaderSize = 9

func encodeEntry(entry *raftpb.Entry) []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, entryHeaderSize+len(entry.Data)), entry.GetTerm())
	return append(append(encoded, byte(entry.GetType())), entry.Data...)
}

func decodeEntry(index uint64, encoded []byte) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index,
		Term:  new(binary.BigEndian.Uint64(encoded)),
		Type:  new(raftpb.EntryType(encoded[entryHeaderSize-1])),
		Data:  bytes.Clone(encoded[entryHeaderSize:]),
	}
}

// raftLog is the raft.Storage in a Store. Its fields mirror the stored records.
type raftLog struct {
	store      Store
	metadata   metadata
	membership Membership
	// unapplied holds a suffix of the entries that are not applied, or none. Reading them from store would wait for
	// its last update.
	unapplied []*raftpb.Entry
	// sizeMarks is nil until getSizeMarks has loaded it.
	sizeMarks    []uint64
	unmarkedSize uint64
	// syncDueTick, if not zero, is the tick at which a write needs a sync. Any sync resets it.
	syncDueTick uint64
}

// update commits the writes of update together with the metadata.
func (l *raftLog) update(isSynced bool, update func(Transaction)) {
	if isSynced {
		l.syncDueTick = 0
	}
	l.store.Update(isSynced, func(transaction Transaction) {
		update(transaction)
		transaction.Set(metadataKey, metadataFormat.Marshal(&l.metadata))
	})
}

func (l *raftLog) setMembership(transaction Transaction, membership Membership) {
	l.membership = membership
	transaction.Set(membershipKey, codec.Marshal(membership))
}

// appendEntries replaces the log from the index of the first entry on.
func (l *raftLog) appendEntries(transaction Transaction, entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	last := getPosition(entries[len(entries)-1])
	if last.Index < l.metadata.Last.Index {
		transaction.DeleteRange(makeEntryKey(last.Index+1), makeEntryKey(l.metadata.Last.Index+1))
	}
	for _, entry := range entries {
		transaction.Set(makeEntryKey(entry.GetIndex()), encodeEntry(entry))
	}
	l.metadata.Last = last
	isReplaced := func(entry *raftpb.Entry) bool { return entry.GetIndex() >= entries[0].GetIndex() }
	l.unapplied = append(slices.DeleteFunc(l.unapplied, isReplaced), entries...)
}

// compactThrough deletes the entries up to and including position.
func (l *raftLog) compactThrough(transaction Transaction, position Position) {
	transaction.DeleteRange(makeEntryKey(l.metadata.Compacted.Index), makeEntryKey(position.Index+1))
	l.metadata.Compacted = position
}

// resetTo empties the log of a Store whose state is that of position.
func (l *raftLog) resetTo(transaction Transaction, position Position) {
	transaction.DeleteRange([]byte{entryPrefix}, []byte{entryPrefix + 1})
	l.metadata.Compacted = position
	l.metadata.Applied = position
	l.metadata.Last = position
	l.metadata.Commit = position.Index
	l.unapplied = nil
	l.setSizeMarks(transaction, []uint64{})
}

func (l *raftLog) hasEntry(position Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

func (l *raftLog) scanUnappliedEntries() iter.Seq[*raftpb.Entry] {
	return l.scanEntries(l.metadata.Applied.Index+1, math.MaxUint64)
}

// scanEntries yields the entries with start <= index < end.
func (l *raftLog) scanEntries(start, end uint64) iter.Seq[*raftpb.Entry] {
	if len(l.unapplied) > 0 && start >= l.unapplied[0].GetIndex() {
		first, count := l.unapplied[0].GetIndex(), uint64(len(l.unapplied))
		return slices.Values(l.unapplied[min(start-first, count):min(end-first, count)])
	}
	return func(yield func(*raftpb.Entry) bool) {
		for key, value := range l.store.Scan(makeEntryKey(start), makeEntryKey(end)) {
			if !yield(decodeEntry(binary.BigEndian.Uint64(key[1:]), value)) {
				return
			}
		}
	}
}

// recordApplied must be called in the update that applies the entries through position.
func (l *raftLog) recordApplied(position Position) {
	l.metadata.Applied = position
	l.metadata.Commit = max(l.metadata.Commit, position.Index)
	l.unapplied = slices.DeleteFunc(l.unapplied, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= position.Index
	})
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored := l.metadata
	return &raftpb.HardState{
		Term:   &stored.Term,
		Vote:   &stored.Vote,
		Commit: &stored.Commit,
	}, l.membership.makeConfState(), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(start, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if start <= l.metadata.Compacted.Index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	for entry := range l.scanEntries(start, end) {
		size += uint64(entryHeaderSize + len(entry.Data))
		if size > maxSize && len(entries) > 0 {
			return entries, nil
		}
		entries = append(entries, entry)
	}
	if uint64(len(entries)) != end-start {
		return nil, fmt.Errorf("the log holds %d entries in [%d, %d)", len(entries), start, end)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch stored := &l.metadata; {
	case index < stored.Compacted.Index:
		return 0, raft.ErrCompacted
	case index > stored.Last.Index:
		return 0, raft.ErrUnavailable
	case index == stored.Compacted.Index:
		return stored.Compacted.Term, nil
	case index >= stored.Applied.Index && stored.Applied.Term == stored.Last.Term:
		return stored.Last.Term, nil
	}
	return binary.BigEndian.Uint64(l.store.Get(makeEntryKey(index))), nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.metadata.Last.Index, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.metadata.Compacted.Index + 1, nil }

// Snapshot implements raft.Storage. The result carries no data: it tells a follower where the
// log begins, and the follower then copies the state itself.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	compacted := l.metadata.Compacted
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &compacted.Index, Term: &compacted.Term}}, nil
}

// DiscardAppliedEntries must follow writes through NewStateWriter. An empty replica then copies the
// state, which the log no longer produces.
func DiscardAppliedEntries(store Store) error {
	stored, err := readMetadata(store)
	if err == nil {
		log := raftLog{store: store, metadata: stored}
		log.update(true, func(transaction Transaction) { log.compactThrough(transaction, stored.Applied) })
	}
	return err
}
