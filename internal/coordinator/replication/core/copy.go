package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	copyRetryTicks   = 40
	copyTimeoutTicks = 200
)

// copier adopts a peer's log, chunk by chunk. It fetches the entries after the applied one, and
// first the whole state if the peer has compacted them. No step drops an entry that the peer's
// log holds, so a crash between steps leaves a valid disk.
type copier struct {
	source protocol.Node
	// minLast is the position that the source's log must reach; its disk may be rolled back too.
	minLast Position
	// term is the minimum term at which Raft starts afterwards.
	term       uint64
	request    CopyRequest
	snapshotID uint64
	idleTicks  int
}

func (n *Node) startCopy(source protocol.Node, minLast Position, term uint64) {
	n.stopRaft()
	stored := &n.log.metadata
	if minLast.isBefore(stored.Last) {
		minLast = stored.Last
	}
	request := CopyRequest{CopyID: n.config.Random.Uint64(), NextIndex: stored.Applied.Index + 1}
	n.poll = nil
	n.copier = &copier{source: source, minLast: minLast, term: term, request: request}
	n.sendCopyRequest()
}

func (n *Node) sendCopyRequest() {
	n.sendMessage(n.copier.source, &Message{CopyRequest: new(n.copier.request)})
}

func (n *Node) tickCopy() {
	// The timeout grows with the work that a restart would discard.
	timeoutTicks := int(min(copyTimeoutTicks+n.copier.request.Sequence, exportTimeoutTicks))
	n.copier.idleTicks++
	if n.copier.idleTicks >= timeoutTicks {
		n.abortCopy()
	} else if n.copier.idleTicks%copyRetryTicks == 0 {
		n.sendCopyRequest()
	}
}

// ReportProgress tells the node that more of an incomplete message has arrived from the named peer.
// A copy from that peer then neither times out, nor requests a duplicate of the chunk in transit.
func (n *Node) ReportProgress(peerName string) {
	if n.copier != nil && n.copier.source.Name == peerName {
		n.copier.idleTicks = 0
	}
}

func (n *Node) abortCopy() {
	n.config.Logger.Warn("the copy was interrupted", "source", n.copier.source.Name)
	stagePairs(n.log.store, nil, true)
	if n.isRecovered {
		n.startRaft(n.copier.term)
	} else {
		n.startPoll()
	}
}

func (n *Node) receiveChunk(chunk *CopyChunk) {
	copier := n.copier
	if chunk.CopyID != copier.request.CopyID || chunk.Sequence != copier.request.Sequence {
		return
	}
	if chunk.Last.isBefore(copier.minLast) || (chunk.Sequence > 0 && chunk.SnapshotID != copier.snapshotID) {
		n.abortCopy()
		return
	}
	copier.snapshotID = chunk.SnapshotID
	copier.idleTicks = 0
	copier.request.Sequence++
	if chunk.State != nil {
		n.receiveState(chunk)
	} else {
		n.receiveEntries(chunk)
	}
}

func (n *Node) receiveState(chunk *CopyChunk) {
	state := chunk.State
	request := &n.copier.request
	if chunk.Sequence == 0 {
		n.config.Logger.Info(
			"copying the whole state",
			"source",
			n.copier.source.Name,
			"applied_index",
			state.Applied.Index,
		)
	}
	if state.IsLast {
		request.NextIndex = state.Applied.Index + 1
	} else {
		request.NextKey = GetKeyAfter(state.Pairs)
	}
	n.sendCopyRequest() // The source reads the next chunk while this one is written.
	stagePairs(n.log.store, state.Pairs, chunk.Sequence == 0)
	if !state.IsLast {
		return
	}
	n.log.update(true, func(transaction Transaction) {
		activateStagedState(transaction)
		if stored := &n.log.metadata; n.log.hasEntry(state.Applied) {
			n.log.compactThrough(transaction, state.Applied)
			stored.Applied, stored.Commit = state.Applied, max(stored.Commit, state.Applied.Index)
		} else {
			n.log.resetTo(transaction, state.Applied)
		}
		n.log.setMembership(transaction, state.Membership)
		n.adoptTerm(chunk.Term)
	})
	n.recordMembers()
	n.config.OnSnapshot()
}

func (n *Node) receiveEntries(chunk *CopyChunk) {
	request := &n.copier.request
	var missing []*raftpb.Entry
	for _, encoded := range chunk.Entries {
		if entry := decodeEntry(request.NextIndex, encoded); len(missing) > 0 || !n.log.hasEntry(getPosition(entry)) {
			missing = append(missing, entry)
		}
		request.NextIndex++
	}
	isComplete := request.NextIndex > chunk.Last.Index
	if !isComplete {
		n.sendCopyRequest()
	}
	n.log.update(true, func(transaction Transaction) {
		n.log.appendEntries(transaction, missing)
		n.log.metadata.Commit = max(n.log.metadata.Commit, min(chunk.Commit, request.NextIndex-1))
		n.adoptTerm(chunk.Term)
	})
	n.applyCommittedEntries()
	if isComplete {
		n.startRaft(n.copier.term)
	}
}
