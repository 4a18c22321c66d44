package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// outcome is the result of the proposal with a sequence number in this node's term as leader.
type outcome struct {
	sequence uint64
	result   any
}

// GetAppliedPosition is GetAppliedIndex with the term of that entry.
func (n *Node) GetAppliedPosition() Position { return n.log.metadata.Applied }

func (n *Node) prefetchEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if n.config.Machine.Prefetch != nil && !isMembershipEntry(entry) && len(entry.Data) > sequenceSize {
			n.config.Machine.Prefetch(entry.Data[sequenceSize:])
		}
	}
}

// applyEntries executes committed entries in one transaction. The log can repeat it after a crash,
// so it needs no sync. A membership change is synced because it decides whom a restarted node asks.
func (n *Node) applyEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	var results []any
	var outcomes []outcome
	n.log.update(slices.ContainsFunc(entries, isMembershipEntry), func(transaction Transaction) {
		state := newStateWriter(transaction, getGeneration(transaction))
		for _, entry := range entries {
			var applied outcome
			if isMembershipEntry(entry) {
				applied.sequence = n.applyMembership(transaction, state, entry)
				results = append(results, nil)
			} else if len(entry.Data) >= sequenceSize {
				applied.sequence = binary.BigEndian.Uint64(entry.Data)
				if command := entry.Data[sequenceSize:]; len(command) > 0 {
					applied.result = n.config.Machine.Apply(state, command)
					results = append(results, applied.result)
				}
			}
			n.recordStateHash(state)
			n.recordEntrySize(transaction, entry)
			if n.leadership != nil && n.leadership.term == entry.GetTerm() {
				outcomes = append(outcomes, applied)
			}
		}
		n.log.recordApplied(getPosition(entries[len(entries)-1]))
	})
	if n.leadership != nil {
		n.trackArchives(entries)
	}
	n.advanceAgreement()
	if len(results) > 0 {
		n.config.OnApplied(results)
	}
	for _, applied := range outcomes {
		if n.leadership.proposals[applied.sequence].tick == n.tickCount {
			n.leadership.quietEndTick = n.tickCount + quietTicks
		}
		n.leadership.finishProposal(applied.sequence, applied.result, nil)
	}
}

// applyCommittedEntries does the work of the library's apply loop while Raft is stopped.
func (n *Node) applyCommittedEntries() {
	for stored := &n.log.metadata; stored.Applied.Index < stored.Commit; {
		entries, err := n.log.Entries(stored.Applied.Index+1, stored.Commit+1, uint64(n.config.ChunkSize))
		assertNoError(err)
		n.applyEntries(entries)
	}
}
