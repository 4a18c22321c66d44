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
	position := protocol.ArchivePosition{Epoch: stored.Epoch, Term: stored.Applied.Term, Index: stored.Applied.Index}
	if encoded := store.Get(makeEntryKey(position.Index)); encoded != nil {
		position.Checksum = xxhash.Sum64(encoded)
	}
	return position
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
	last := store.Get(makeEntryKey(end.Index))
	if last != nil && end.Checksum != 0 && xxhash.Sum64(last) != end.Checksum {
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
	last = chunk.Entries[len(chunk.Entries)-1]
	index := end.Index + uint64(len(chunk.Entries))
	chunk.End = protocol.ArchivePosition{
		Epoch: stored.Epoch, Term: decodeEntry(index, last).GetTerm(), Index: index, Checksum: xxhash.Sum64(last),
	}
	return chunk, nil
}

// stageArchive builds the state of an archive in the inactive generation, and returns its position.
func (n *Node) stageArchive(chunks iter.Seq2[*ArchiveChunk, error]) (protocol.ArchivePosition, error) {
	var end protocol.ArchivePosition
	var members []protocol.Node
	store := n.log.store
	stagePairs(store, nil, true)
	for chunk, err := range chunks {
		if err != nil {
			return end, err
		}
		if chunk.Membership != nil {
			members = chunk.Membership.Members
		}
		stagePairs(store, chunk.Pairs, false)
		store.Update(false, func(transaction Transaction) {
			state := newStateWriter(transaction, 1-getGeneration(transaction))
			for _, encoded := range chunk.Entries {
				members = n.replayEntry(state, encoded, members)
			}
		})
		end = chunk.End
	}
	if n.config.Machine.CheckFormat == nil {
		return end, nil
	}
	return end, n.config.Machine.CheckFormat(stateReader{store, statePrefix + 1 - getGeneration(store)})
}

// replayEntry has the effect of applyEntries on state, and returns the members after the entry.
func (n *Node) replayEntry(state kv.ReadWriter, encoded []byte, members []protocol.Node) []protocol.Node {
	entry := decodeEntry(0, encoded)
	if isMembershipEntry(entry) {
		_, membership := decodeMembership(entry)
		if !slices.Equal(membership.Members, members) {
			n.config.Machine.SetMembers(state, slices.Clone(membership.Members))
		}
		return membership.Members
	}
	if len(entry.Data) > sequenceSize {
		n.config.Machine.Apply(state, entry.Data[sequenceSize:])
	}
	return members
}

// RollForward replaces the state that ForceQuorum chose by the newer one of override.State.
// It discards the commands that were committed since. After an error, nothing has changed.
func (n *Node) RollForward(override Override) error {
	if n.origin == nil {
		return errors.New("the restore has finished, so its state can no longer be replaced")
	}
	end, err := n.stageArchive(override.State)
	if err != nil {
		return err
	}
	if !n.origin.Lacks(end) {
		return errors.New("the archive is not newer than the restored state")
	}
	n.stopRaft()
	n.startEpoch(override, end)
	n.config.OnSnapshot()
	n.startPoll()
	return nil
}

// FinishRollForward makes the restored state final, and lets the other members copy it.
func (n *Node) FinishRollForward() {
	n.log.update(true, func(transaction Transaction) { transaction.Delete(originKey) })
	n.origin = nil
}
