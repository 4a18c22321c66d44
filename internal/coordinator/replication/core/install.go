package core

import (
	"errors"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

// installer builds the state of an archive in the inactive generation.
type installer struct {
	id         uint64
	source     protocol.Node
	end        protocol.ArchivePosition
	membership Membership
}

var errInstallCanceled = errors.New("the replica no longer needs this archive")

func (n *Node) startInstall(source protocol.Node) (installID uint64) {
	n.leaveGroup()
	n.applyCommittedEntries()
	stagePairs(n.log.store, nil, true)
	n.installer = &installer{id: n.config.Random.Uint64(), source: source}
	return n.installer.id
}

// StageChunk takes the next chunk of the archive that Config.FetchArchive has requested.
func (n *Node) StageChunk(installID uint64, chunk *ArchiveChunk) error {
	staged := n.installer
	if staged == nil || staged.id != installID {
		return errInstallCanceled
	}
	if chunk.Membership != nil {
		staged.membership = *chunk.Membership
	}
	stagePairs(n.log.store, chunk.Pairs, false)
	n.log.store.Update(false, func(transaction Transaction) {
		state := newStateWriter(transaction, 1-getGeneration(transaction))
		for _, encoded := range chunk.Entries {
			staged.membership = n.replayEntry(state, decodeEntry(0, encoded), staged.membership)
		}
	})
	staged.end = chunk.End
	return nil
}

// FinishInstall follows the last StageChunk, or the failure err. It replaces the log if the archive is newer, and
// passes checkReplacement.
func (n *Node) FinishInstall(installID uint64, err error) error {
	if n.installer == nil || n.installer.id != installID {
		return errInstallCanceled
	}
	staged, store := n.installer, n.log.store
	n.installer = nil
	if err == nil && !n.getEnd().IsBefore(staged.end) && (staged.end.IsZero() || !n.isRestoreReplacedBy(staged.end)) {
		err = errors.New("the archive is not newer than the log")
	}
	if err == nil && n.config.Machine.CheckFormat != nil {
		err = n.config.Machine.CheckFormat(stateReader{store, statePrefix + 1 - getGeneration(store)})
	}
	end := Position{Term: staged.end.Term, Index: staged.end.Index}
	next := metadata{Lineage: staged.end.Lineage, Compacted: end, Applied: end, Last: end}
	isLacking := func(position protocol.ArchivePosition) bool {
		return !hasCommittedEntry(kv.NewMemory(), next, func() Membership { return staged.membership }, position)
	}
	lineage := n.log.metadata.Lineage
	lacksLast := next.Lineage != lineage || isLacking(n.getEnd())
	if err == nil {
		err = n.checkReplacement(staged.source, isLacking(n.acknowledged), lacksLast)
	}
	if err == nil {
		err = n.saveDiscardedLog(staged.end, isLacking(n.log.metadata.Applied.withLineage(lineage)), lacksLast)
	}
	if err != nil {
		stagePairs(store, nil, true)
		return err
	}
	n.activateState(staged.end, staged.membership, func(Transaction) { n.adoptTerm(end.Term) })
	return nil
}

// activateState replaces the state by the staged one, which is that of applied, and empties the log. extend adds to
// the same transaction.
func (n *Node) activateState(applied protocol.ArchivePosition, membership Membership, extend func(Transaction)) {
	for name := range n.exports {
		n.closeExport(name)
	}
	n.log.update(true, func(transaction Transaction) {
		activateStagedState(transaction)
		if applied.Lineage != n.log.metadata.Lineage {
			// What the node has synced in one lineage vouches for nothing in another.
			n.log.metadata.Lineage, n.log.metadata.HasRecovered, n.isRecovered = applied.Lineage, false, false
		}
		n.log.resetTo(transaction, Position{Term: applied.Term, Index: applied.Index})
		n.log.setMembership(transaction, membership)
		extend(transaction)
	})
	n.recordMembers()
	n.config.OnSnapshot()
}

// saveDiscardedLog precedes the adoption of the log that ends at next. It saves the entries after the applied one if
// that log lacks the last, and the state too if it lacks the applied one. Within an epoch, Raft has proved that such
// entries were never committed.
func (n *Node) saveDiscardedLog(next protocol.ArchivePosition, lacksApplied, lacksLast bool) error {
	stored := n.log.metadata
	lacksApplied = lacksApplied || next.Lineage != stored.Lineage
	isSameEpoch := recovery.GetEpoch(stored.Last.Term) == recovery.GetEpoch(next.Term)
	if !lacksApplied && (!lacksLast || isSameEpoch) || stored.Lineage == 0 && stored.Last.Index <= 1 {
		return nil
	}
	return n.config.SaveDiscardedLog(n.getEnd(), func(yield func(*ArchiveChunk) bool) {
		if lacksApplied {
			for chunk := range ReadArchiveSnapshot(n.log.store, n.config.ChunkSize) {
				if !yield(chunk) {
					return
				}
			}
		}
		for entry := range n.log.scanUnappliedEntries() {
			end := getPosition(entry).withLineage(stored.Lineage)
			if !yield(&ArchiveChunk{Entries: [][]byte{encodeEntry(entry)}, End: end}) {
				return
			}
		}
	})
}
