package core

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

// This file serves the offline restore. Its methods of Node need one that has not run.

// openPhaseKeys are originKey and the other records of a restore by a release before 0.7.0.
var openPhaseKeys = [][]byte{originKey, []byte("a"), []byte("b")}

// StagedLog is a log whose state is in the inactive generation, until the next one is staged.
type StagedLog struct {
	End protocol.ArchivePosition
	// Membership has only Removed if it comes from a backup below cluster version 5.
	Membership Membership
	State      kv.Reader

	// getChecksum is that of protocol.ArchivePosition.ConflictsWith.
	getChecksum func(index uint64) uint64
}

// Contains reports that the log holds position, an entry that was committed.
func (l *StagedLog) Contains(position protocol.ArchivePosition) bool {
	end := Position{Term: l.End.Term, Index: l.End.Index}
	stored := metadata{Lineage: l.End.Lineage, Compacted: end, Applied: end, Last: end}
	return position.Lineage == l.End.Lineage && position.Term <= end.Term && !position.ConflictsWith(l.getChecksum) &&
		hasCommittedEntry(kv.NewMemory(), stored, func() Membership { return l.Membership }, position)
}

// DescribeRestore returns the record of a restore to a new pool ID that adopts the log. reports holds the promises, and
// archives the storage nodes that vote afterwards.
func (l *StagedLog) DescribeRestore(reports recovery.Reports, archives []protocol.Node) *protocol.RestoreRecord {
	voters := protocol.ListNames(l.Membership.Archives)
	return recovery.NewRestoreRecord(l.End, l.Membership.Restore, reports, voters, protocol.ListNames(archives))
}

// ReadWholeLog yields a view of a Store as an archive. It includes the entries that are not known to be committed,
// because a lost majority may have committed any of them.
func ReadWholeLog(store kv.Reader, chunkSize int) iter.Seq[*ArchiveChunk] {
	return func(yield func(*ArchiveChunk) bool) {
		for chunk := range ReadArchiveSnapshot(store, chunkSize) {
			if !yield(chunk) {
				return
			}
		}
		stored, err := readMetadata(store)
		assertNoError(err)
		for key, encoded := range store.Scan(makeEntryKey(stored.Applied.Index+1), []byte{entryPrefix + 1}) {
			end := getPosition(decodeEntry(binary.BigEndian.Uint64(key[1:]), encoded)).withLineage(stored.Lineage)
			if !yield(&ArchiveChunk{Entries: [][]byte{bytes.Clone(encoded)}, End: end}) {
				return
			}
		}
	}
}

// StageLog stages an archive or a backup. It changes nothing that the node uses.
func (n *Node) StageLog(chunks iter.Seq2[*ArchiveChunk, error]) (*StagedLog, error) {
	installID, store := n.startInstall(protocol.Node{}), n.log.store
	state := stateReader{store, statePrefix + 1 - getGeneration(store)}
	// Only epoch 0 needs checksums. Those of its entries start at firstIndex.
	var checksums []uint64
	var firstIndex uint64
	for chunk, err := range chunks {
		if err == nil && len(chunk.Entries) > 0 && len(checksums) == 0 {
			firstIndex, err = n.installer.end.Index+1, n.config.Machine.CheckFormat(state)
		}
		if err != nil {
			return nil, err
		}
		assertNoError(n.StageChunk(installID, chunk))
		for _, encoded := range chunk.Entries {
			if recovery.GetEpoch(decodeEntry(0, encoded).GetTerm()) == 0 {
				checksums = append(checksums, xxhash.Sum64(encoded))
			}
		}
	}
	log := &StagedLog{End: n.installer.end, Membership: n.installer.membership, State: state}
	last := log.End
	log.getChecksum = func(index uint64) uint64 {
		switch {
		case index-firstIndex < uint64(len(checksums)):
			return checksums[index-firstIndex]
		case index == last.Index:
			return last.Checksum
		}
		return 0
	}
	return log, n.config.Machine.CheckFormat(state)
}

// StageOwnLog is StageLog for the node's own log.
func (n *Node) StageOwnLog() (*StagedLog, error) {
	snapshot := n.log.store.NewSnapshot()
	defer snapshot.Close()
	log, err := n.StageLog(func(yield func(*ArchiveChunk, error) bool) {
		ReadWholeLog(snapshot, n.config.ChunkSize)(func(chunk *ArchiveChunk) bool { return yield(chunk, nil) })
	})
	if err != nil {
		return nil, err
	}
	log.getChecksum = func(index uint64) uint64 { return readChecksum(n.log.store, index) }
	if n.HasUnfinishedRestore() {
		log.End, log.getChecksum = n.GetRestoreOrigin(), func(uint64) uint64 { return 0 }
	}
	return log, nil
}

// GetRestoreOrigin returns the position that the node's state had before HasUnfinishedRestore became true.
func (n *Node) GetRestoreOrigin() protocol.ArchivePosition {
	return readRecord[protocol.ArchivePosition](n.log.store, originKey)
}

// ListKnownNodes returns the other nodes of the node's log and of its profile. Some may have no name.
func (n *Node) ListKnownNodes() []protocol.Node { return n.describeLog().Nodes }

// ListFormerArchives names the archives of log that have lost their votes since its end, according to the profile.
func (n *Node) ListFormerArchives(log *StagedLog) []string {
	record := n.config.VoterRecord
	return slices.DeleteFunc(protocol.ListNames(log.Membership.Archives), func(name string) bool {
		return !log.End.IsBefore(record.Acknowledged) || slices.Contains(record.Voters, name)
	})
}

// DiscardStagedLog frees the space of a StagedLog.
func (n *Node) DiscardStagedLog() {
	n.installer = nil
	stagePairs(n.log.store, nil, true)
}

// Continuation is the first entry after a restored log.
type Continuation struct {
	// The node must have promised Epoch.
	Epoch, Lineage         uint64
	Coordinators, Archives []protocol.Node
	// Learners are promoted as they catch up.
	Learners []string
	// Restore is set exactly if Lineage is a new one.
	Restore *protocol.RestoreRecord
	// UpdateState must not fail. The entry is compacted at once, so every other node copies the resulting state.
	UpdateState func(kv.ReadWriter)
}

// CommitRestore replaces the node's log by log and next, in one synced write.
func (n *Node) CommitRestore(log *StagedLog, next Continuation) error {
	stored := n.log.metadata
	isLacking := func(own Position) bool { return !log.Contains(own.withLineage(stored.Lineage)) }
	if err := n.saveDiscardedLog(log.End, isLacking(stored.Applied), isLacking(stored.Last)); err != nil {
		return err
	}
	n.log.store.Update(false, func(transaction Transaction) {
		next.UpdateState(newStateWriter(transaction, 1-getGeneration(transaction)))
	})
	ends := log.Membership.EpochEnds
	membership := Membership{
		Revision: log.Membership.Revision + 1, Members: next.Coordinators, Removed: log.Membership.Removed,
		Learners: next.Learners, Archives: next.Archives, Restore: cmp.Or(next.Restore, log.Membership.Restore),
		EpochEnds: append(
			slices.Clone(
				ends[max(0, len(ends)+1-maxEpochEndCount):],
			),
			Position{Term: log.End.Term, Index: log.End.Index},
		),
	}
	first := Position{Term: recovery.GetFirstTerm(next.Epoch), Index: log.End.Index + 1}
	n.activateState(first.withLineage(next.Lineage), membership, func(transaction Transaction) {
		n.log.metadata.HasRecovered = true
		for _, key := range openPhaseKeys {
			transaction.Delete(key)
		}
	})
	return nil
}
