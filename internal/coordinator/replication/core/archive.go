package core

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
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
	ErrNeedsSnapshot = errors.New("the log does not reach back to the end of the archive")
	ErrArchiveAhead  = errors.New("the archive holds committed entries that the log lacks")
)

// originKey exists from ForceQuorum until FinishRollForward. Its value is the position, in the
// lost epoch, of the state that the override started from.
var originKey = []byte("o")

func readOrigin(store kv.Reader) *protocol.ArchivePosition {
	encoded := store.Get(originKey)
	if encoded == nil {
		return nil
	}
	origin := new(protocol.ArchivePosition)
	assertNoError(codec.Unmarshal(encoded, origin))
	return origin
}

// ReadAppliedPosition returns the position of the state in a view of a Store.
func ReadAppliedPosition(store kv.Reader) protocol.ArchivePosition {
	if origin := readOrigin(store); origin != nil {
		return *origin
	}
	stored, _, err := readMetadata(store)
	assertNoError(err)
	return readPosition(store, stored.Epoch, stored.Applied)
}

func readPosition(store kv.Reader, epoch uint64, entry Position) protocol.ArchivePosition {
	position := protocol.ArchivePosition{
		Epoch: epoch, Term: entry.Term, Index: entry.Index, Checksum: readChecksum(store, entry.Index),
	}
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
				_, membership, err := readMetadata(store)
				assertNoError(err)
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
	stored, _, err := readMetadata(store)
	assertNoError(err)
	switch {
	case end.IsZero() || end.Epoch < stored.Epoch:
		return nil, ErrNeedsSnapshot
	case end.Epoch > stored.Epoch || end.Index > stored.Applied.Index:
		return nil, ErrArchiveAhead
	case end.Index < stored.Compacted.Index:
		return nil, ErrNeedsSnapshot
	}
	if end.ConflictsWith(func(index uint64) uint64 { return readChecksum(store, index) }) {
		return nil, ErrArchiveAhead
	}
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
	chunk.End = readPosition(store, stored.Epoch, getPosition(last))
	return chunk, nil
}

// stageArchive builds the state of an archive in the inactive generation, and returns its position
// and its last membership.
func (n *Node) stageArchive(
	chunks iter.Seq2[*ArchiveChunk, error],
) (end protocol.ArchivePosition, membership Membership, _ error) {
	store := n.log.store
	stagePairs(store, nil, true)
	for chunk, err := range chunks {
		if err != nil {
			return end, membership, err
		}
		if chunk.Membership != nil {
			membership = *chunk.Membership
		}
		stagePairs(store, chunk.Pairs, false)
		store.Update(false, func(transaction Transaction) {
			state := newStateWriter(transaction, 1-getGeneration(transaction))
			for _, encoded := range chunk.Entries {
				membership = n.replayEntry(state, encoded, membership)
			}
		})
		end = chunk.End
	}
	if n.config.Machine.CheckFormat == nil {
		return end, membership, nil
	}
	return end, membership, n.config.Machine.CheckFormat(newStagedStateReader(store))
}

func newStagedStateReader(store kv.Reader) kv.Reader {
	return stateReader{store, statePrefix + 1 - getGeneration(store)}
}

// replayEntry has the effect of applyEntries on state, and returns the membership after the entry.
func (n *Node) replayEntry(state kv.ReadWriter, encoded []byte, previous Membership) Membership {
	entry := decodeEntry(0, encoded)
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

// RollForward replaces the state that ForceQuorum chose by that of the archive override.State, which
// it lacks. It discards the commands that were committed since. ErrLaterEpoch abandons the restore;
// after any other error, nothing has changed.
func (n *Node) RollForward(override Override) error {
	if n.origin == nil || n.isAbandoned {
		return errors.New("the restore has ended, so its state can no longer be replaced")
	}
	end, membership, err := n.stageArchive(override.State)
	if err != nil {
		return err
	}
	if end.Epoch >= n.log.metadata.Epoch {
		n.AbandonRestore(end.Epoch)
		return ErrLaterEpoch
	}
	if !n.base.Lacks(end) {
		return errors.New("the archive is not newer than the restored state")
	}
	previous := n.loadPreviousBase(newStagedStateReader(n.log.store))
	base := &Base{End: end, IsArchive: true, Previous: previous, Superseded: n.base.Superseded}
	if end.Epoch < n.base.End.Epoch {
		base.Superseded = n.base
	}
	n.restartEpoch(override, base, membership.Removed)
	return nil
}

// AmendRestore changes the restored state durably, unless that is final. For prepare, see Override.
func (n *Node) AmendRestore(prepare func(kv.ReadWriter) []protocol.Node) {
	if n.origin != nil && !n.isAbandoned {
		// The new epoch discards the log, whose acknowledged entries may be unapplied after a crash.
		n.Flush()
		n.stopRaft()
		n.log.metadata.Commit = n.log.metadata.Last.Index
		n.applyCommittedEntries()
		n.restartEpoch(Override{Prepare: prepare}, n.base, nil)
	}
}

// restartEpoch is startEpoch on a running node.
func (n *Node) restartEpoch(override Override, base *Base, removed []string) {
	n.stopRaft()
	n.startEpoch(override, base, removed)
	n.config.OnSnapshot()
	n.startPoll()
}

// FinishRollForward makes the restored state final, and lets the other members copy it.
func (n *Node) FinishRollForward() {
	if n.origin == nil || n.isAbandoned {
		return
	}
	n.log.update(true, func(transaction Transaction) { transaction.Delete(originKey) })
	n.origin = nil
	n.isConfirmed = true
}

// WaiveArchives is FinishRollForward without some archives, which the ledger may then replace.
func (n *Node) WaiveArchives() {
	if n.isAbandoned {
		return
	}
	n.log.update(true, func(transaction Transaction) { transaction.Delete(baseKey) })
	n.base = nil
	n.FinishRollForward()
}
