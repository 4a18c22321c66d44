package core

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

// ArchiveChunk is one part of an archive: the pairs of a snapshot, and then committed entries.
// Replaying the entries on the snapshot gives the state of the replica that wrote them.
type ArchiveChunk struct {
	Pairs []Pair `cbor:"1,keyasint,omitempty"`
	// Membership accompanies the last pairs.
	Membership *Membership `cbor:"2,keyasint,omitempty"`
	Entries    [][]byte    `cbor:"3,keyasint,omitempty"`
	// End is the position after the chunk. It is zero while the snapshot is incomplete.
	End protocol.ArchivePosition `cbor:"4,keyasint"`
}

// Errors of ReadArchiveEntries.
var (
	ErrNeedsSnapshot   = errors.New("the log does not reach back to the end of the archive")
	ErrArchiveConflict = errors.New("the archive holds committed entries that the log lacks")
	errNotGivenUp      = errors.New("the archive holds changes that the last restore has not given up")
)

// ReadAppliedPosition returns the position of the state in a view of a Store.
func ReadAppliedPosition(store kv.Reader) protocol.ArchivePosition {
	stored, err := readMetadata(store)
	assertNoError(err)
	return readPosition(store, stored.Lineage, stored.Applied)
}

func readPosition(store kv.Reader, lineage uint64, entry Position) protocol.ArchivePosition {
	position := entry.withLineage(lineage)
	position.Checksum = readChecksum(store, entry.Index)
	for index := entry.Index; ; index-- {
		encoded := store.Get(makeEntryKey(index))
		if encoded == nil {
			return position
		}
		if len(encoded) > entryHeaderSize+sequenceSize {
			position.CommandIndex, position.CommandChecksum = index, xxhash.Sum64(encoded)
			return position
		}
	}
}

// readChecksum returns zero if the log holds no entry at index.
func readChecksum(store kv.Reader, index uint64) uint64 {
	if encoded := store.Get(makeEntryKey(index)); encoded != nil {
		return xxhash.Sum64(encoded)
	}
	return 0
}

// ReadArchiveSnapshot yields the chunks that begin an archive of a view of a Store.
func ReadArchiveSnapshot(store kv.Reader, chunkSize int) iter.Seq[*ArchiveChunk] {
	return func(yield func(*ArchiveChunk) bool) {
		var start []byte
		for {
			pairs, isLast := ReadPairs(NewStateReader(store), start, chunkSize)
			if isLast {
				membership := readRecord[Membership](store, membershipKey)
				yield(&ArchiveChunk{Pairs: pairs, Membership: &membership, End: ReadAppliedPosition(store)})
				return
			}
			if !yield(&ArchiveChunk{Pairs: pairs}) {
				return
			}
			start = GetKeyAfter(pairs)
		}
	}
}

// ReadArchiveEntries returns about chunkSize bytes of the applied entries that follow end in a
// view of a Store, or nil if there are none.
func ReadArchiveEntries(store kv.Reader, end protocol.ArchivePosition, chunkSize int) (*ArchiveChunk, error) {
	if err := CheckArchiveEnd(store, end); err != nil {
		return nil, err
	}
	stored, err := readMetadata(store)
	assertNoError(err)
	chunk := new(ArchiveChunk)
	for _, encoded := range store.Scan(makeEntryKey(end.Index+1), makeEntryKey(stored.Applied.Index+1)) {
		chunk.Entries = append(chunk.Entries, bytes.Clone(encoded))
		chunkSize -= len(encoded)
		if chunkSize <= 0 {
			break
		}
	}
	if len(chunk.Entries) == 0 {
		return nil, nil
	}
	last := decodeEntry(end.Index+uint64(len(chunk.Entries)), chunk.Entries[len(chunk.Entries)-1])
	chunk.End = readPosition(store, stored.Lineage, getPosition(last))
	return chunk, nil
}

// CheckArchiveEnd returns the error of ReadArchiveEntries.
func CheckArchiveEnd(store kv.Reader, end protocol.ArchivePosition) error {
	stored, err := readMetadata(store)
	assertNoError(err)
	switch {
	case end.IsZero():
		return ErrNeedsSnapshot
	case end.Lineage < stored.Lineage && !HasCommittedEntry(store, end):
		return errNotGivenUp
	case end.Lineage != stored.Lineage || end.Index > stored.Applied.Index || !HasCommittedEntry(store, end):
		return ErrArchiveConflict
	case end.Index < stored.Compacted.Index:
		return ErrNeedsSnapshot
	}
	return nil
}

// HasCommittedEntry is Node.hasCommittedEntry for a view of a Store.
func HasCommittedEntry(store kv.Reader, position protocol.ArchivePosition) bool {
	stored, err := readMetadata(store)
	assertNoError(err)
	getMembership := func() Membership { return readRecord[Membership](store, membershipKey) }
	return hasCommittedEntry(store, stored, getMembership, position)
}

// AdmitPoll reports a poll to the leader's tracker. readError is the error of ReadArchiveEntries for the archive, and
// hasAcknowledged the result of HasCommittedEntry for request.Acknowledged. After nil, the leader may extend the
// archive, or replace it if readError is set.
func AdmitPoll(
	tracker *recovery.Tracker, term uint64, name string, request protocol.ArchiveRequest, readError error,
	hasAcknowledged bool,
) error {
	if errors.Is(readError, errNotGivenUp) || !hasAcknowledged && tracker.IsEarlierLineage(request.Acknowledged) {
		return protocol.NewError(protocol.CodeConflict, "%s", describeNotGivenUp("archive", name))
	}
	if !tracker.CheckNode(name, request.Promise, request.Acknowledged, hasAcknowledged) {
		return protocol.NewError(protocol.CodeUnavailable, "%s knows of a later log than this leader", name)
	}
	// Within an epoch, only a deposed leader lacks a committed entry. Epoch 0 gives no such guarantee.
	if errors.Is(readError, ErrArchiveConflict) && recovery.GetEpoch(request.Archive.Term) >= recovery.GetEpoch(term) {
		return protocol.NewError(protocol.CodeUnavailable, "%v, and is kept until the next epoch change", readError)
	}
	tracker.RecordPoll(name, request, readError == nil)
	return nil
}

// replayEntry has the effect of applyEntries on state, and returns the membership after the entry.
func (n *Node) replayEntry(state kv.ReadWriter, entry *raftpb.Entry, previous Membership) Membership {
	if isMembershipEntry(entry) {
		change, membership := decodeMembership(entry)
		if !slices.Equal(membership.Members, previous.Members) {
			n.config.Machine.SetMembers(state, slices.Clone(membership.Members), decodeAttribution(change))
		}
		return membership
	}
	if len(entry.Data) > sequenceSize {
		n.config.Machine.Apply(state, entry.Data[sequenceSize:])
	}
	return previous
}
