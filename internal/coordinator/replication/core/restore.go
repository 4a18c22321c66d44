package core

import (
	"errors"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// Restores
//
// recovery.go assumes that only a minority of the disks are stale. Beyond that, the storage nodes'
// archives hold the confirmed history. Every restart and every restore keeps these invariants:
//
//  1. Confirmation. A leader that a majority of restarted voters elected may hold old disks. It commits
//     no command, signs nothing and extends no archive until a majority of the storage nodes have shown
//     that its log contains their archives. A fork thus holds nothing that was acknowledged.
//  2. Containment. A restore keeps a state only if that contains the end of every archive. Checksums
//     decide this, because a fork can reach any term and index. No ledger replaces an archive that it
//     lacks, unless the operator waived that archive. Of two histories that have diverged, the later
//     epoch wins only if it was resumed.
//  3. Fencing. Until its state is final, a restore sends no message, so it stops no other coordinator.
//     It is abandoned for good once it finds a running leader, or an archive of a later epoch.
//  4. Durability. The exchange becomes writable only after a majority of the archives have the new
//     epoch. The leader discloses only what a majority of them, or else all that follow it, have synced.
//  5. Finality. A restore reverses no verdict, suspension, revocation or removal that a storage node
//     knows of, and repeats none that the restored ledger has since undone. It reports each change.
//     Of a restore that it replaces, it repeats only the decisions that were made during that one.
//     Until it contains a majority of the archives, its directory admits no key that may be revoked.
//
// This package decides 1 to 3, from what its driver learns from the storage nodes. Its callers
// keep 4 and 5, in archive_sync.go, history.go and resume.go. Package simulation draws schedules
// against 1 to 3.

// maxBaseEntryCount far exceeds the length of a fork, which no storage node takes part in.
const maxBaseEntryCount = 1 << 16

var (
	// baseKey holds the Base of the latest restore on this Store.
	baseKey = []byte("b")
	// abandonedKey exists from AbandonRestore until the next ForceQuorum. Its value is an epoch.
	abandonedKey = []byte("a")
)

// ErrLaterEpoch is the error of RollForward for the archive of a restore that began after this one.
var ErrLaterEpoch = errors.New("the archive belongs to a later restore")

// Base describes the history that a restore continues. It is immutable.
type Base struct {
	End protocol.ArchivePosition
	// IsArchive reports that the state came from an archive, so that it is confirmed.
	IsArchive bool
	// Checksums belong to the last entries through End, if the state came from this Store's log.
	Checksums []uint64
	// Previous is the Base of the restore that began End's epoch, if that restore was not resumed. An archive
	// that Previous lacks then outranks End, because the epoch holds no member's data.
	Previous *Base
	// Superseded is the Base of a later epoch that this restore has replaced by such an archive.
	Superseded *Base `cbor:",omitempty"`
}

// Lacks reports whether an archive that ends at end holds a committed entry which the base lacks.
func (b *Base) Lacks(end protocol.ArchivePosition) bool {
	switch {
	case end.Epoch < b.End.Epoch:
		return b.Previous != nil && b.Previous.Lacks(end)
	case end.Epoch > b.End.Epoch:
		return b.Superseded == nil || b.Superseded.Lacks(end)
	case end.Index > b.End.Index:
		return true
	case b.IsArchive:
		return false
	}
	return end.Term > b.End.Term || end.ConflictsWith(b.getChecksum)
}

func (b *Base) getChecksum(index uint64) uint64 {
	switch count := uint64(len(b.Checksums)); {
	case b.End.Index-index < count:
		return b.Checksums[count-1-(b.End.Index-index)]
	case index == b.End.Index:
		return b.End.Checksum
	}
	return 0
}

// dropChecksums returns a copy that is small enough for the state. b may be nil.
func (b *Base) dropChecksums() *Base {
	if b == nil {
		return nil
	}
	return &Base{
		End: b.End, IsArchive: b.IsArchive,
		Previous: b.Previous.dropChecksums(), Superseded: b.Superseded.dropChecksums(),
	}
}

// loadPreviousBase returns Base.Previous for a restore from state.
func (n *Node) loadPreviousBase(state kv.Reader) *Base {
	if n.config.Machine.LoadBase == nil {
		return nil
	}
	previous := DecodeBase(n.config.Machine.LoadBase(state))
	if previous != nil && n.base != nil && n.base.End == previous.End {
		previous.Checksums = n.base.Checksums
	}
	return previous
}

// DecodeBase decodes the result of StateMachine.LoadBase. It returns nil if that is empty.
func DecodeBase(encoded []byte) *Base {
	if len(encoded) == 0 {
		return nil
	}
	base := new(Base)
	assertNoError(codec.Unmarshal(encoded, base))
	return base
}

func readBase(store kv.Reader) *Base {
	if encoded := store.Get(baseKey); encoded != nil {
		base := new(Base)
		assertNoError(codec.Unmarshal(encoded, base))
		return base
	}
	// Release 0.5.0 stored only the origin.
	if origin := readOrigin(store); origin != nil {
		return &Base{End: *origin}
	}
	return nil
}

// describeOwnLog returns the Base for a restore from this node's applied state.
func (n *Node) describeOwnLog() *Base {
	if n.origin != nil {
		return n.base // The log belongs to an unfinished restore.
	}
	base := &Base{End: ReadAppliedPosition(n.log.store), Previous: n.loadPreviousBase(NewStateReader(n.log.store))}
	count := min(maxBaseEntryCount, base.End.Index-n.log.metadata.Compacted.Index)
	for index := base.End.Index - count + 1; index <= base.End.Index; index++ {
		base.Checksums = append(base.Checksums, readChecksum(n.log.store, index))
	}
	return base
}

// AbandonRestore stops this node, also at every later start, until another ForceQuorum. That one will
// exceed knownEpoch, whatever the clock says.
func (n *Node) AbandonRestore(knownEpoch uint64) {
	n.log.update(true, func(transaction Transaction) { transaction.Set(abandonedKey, codec.Marshal(knownEpoch)) })
	n.isAbandoned = true
}

// IsAbandoned reports a restore that must not finish. The driver must stop the node.
func (n *Node) IsAbandoned() bool { return n.isAbandoned }

func readAbandonedEpoch(store kv.Reader) (epoch uint64) {
	if encoded := store.Get(abandonedKey); encoded != nil {
		assertNoError(codec.Unmarshal(encoded, &epoch))
	}
	return epoch
}

// ConfirmHistory tells the leader of term that its log contains the storage nodes' archives.
func (n *Node) ConfirmHistory(term uint64) {
	if n.leadership != nil && n.leadership.term == term {
		n.isConfirmed = true
	}
}

// hasConfirmedQuorum reports that a majority of the voters have not restarted since a confirmation,
// or have recovered from a confirmed leader. The assumption of recovery.go then holds.
func (n *Node) hasConfirmedQuorum() bool {
	return n.log.membership.hasQuorum(func(name string) bool {
		if name == n.config.Self.Name {
			return n.isConfirmed
		}
		return n.peers[computeID(name)].isConfirmed
	})
}
