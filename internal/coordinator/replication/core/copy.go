package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	copyRetryTicks   = 40
	copyTimeoutTicks = 200
	// chunkTicks is the intended transfer time of a chunk. Chunks start at ChunkSize/chunkSizeRange bytes.
	chunkTicks     = 25
	chunkSizeRange = 16
)

// copier adopts a peer's log, chunk by chunk. It fetches the entries after the applied one, and first the whole
// state if the peer has compacted them or lacks the applied one. No step drops an entry that the peer's log holds, so
// a crash between steps leaves a valid disk.
type copier struct {
	source protocol.Node
	// minLast is the position that the source's log must reach; its disk may be rolled back too.
	minLast protocol.ArchivePosition
	// term is the minimum term at which Raft starts afterwards, or zero if the node is not admitted.
	term uint64
	// wasMember lets the node return to its group even if the copy fails.
	wasMember  bool
	request    CopyRequest
	snapshotID uint64
	// state is set once a state is staged. It is activated together with its entries.
	state   *StateChunk
	entries []*raftpb.Entry

	requestTick           uint64
	idleTicks, retryTicks int
}

func (c *copier) isJoining() bool { return c.term > 0 }

func (n *Node) startCopy(source protocol.Node, minLast protocol.ArchivePosition, term uint64) {
	wasMember := n.raft != nil
	n.stopRaft()
	n.applyCommittedEntries()
	stored := &n.log.metadata
	if minLast.IsBefore(n.getEnd()) && !n.isRestoreReplacedBy(minLast) {
		minLast = n.getEnd()
	}
	request := CopyRequest{
		CopyID: n.config.Random.Uint64(), MaxSize: n.config.ChunkSize / chunkSizeRange, Acknowledged: n.acknowledged,
	}
	if minLast.Lineage == stored.Lineage {
		request.NextIndex, request.Applied, request.Last = stored.Applied.Index+1, stored.Applied, stored.Last
	}
	n.installer = nil
	n.copier = &copier{
		source: source, minLast: minLast, term: term, wasMember: wasMember, request: request,
		retryTicks: copyRetryTicks, requestTick: n.tickCount,
	}
	if n.copier.isJoining() {
		n.candidate = nil
	}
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
	} else if n.copier.idleTicks%n.copier.retryTicks == 0 {
		n.sendCopyRequest()
	}
}

// ReportProgress tells the node that more of an incomplete message has arrived from the named peer. A copy from that
// peer then neither times out, nor requests a duplicate of the chunk in transit. If the peer leads, its heartbeats are
// queued behind that message, so this stands for one.
func (n *Node) ReportProgress(peerName string) {
	if n.copier != nil && n.copier.source.Name == peerName {
		n.copier.idleTicks = 0
	}
	if leaderID := computeID(peerName); n.raft != nil && n.election.leaderID == leaderID {
		n.election.elapsedTicks = 0
		// The library takes a stale rejection as a sign of life. A heartbeat response would make it repeat the append.
		n.sendRaft(&raftpb.Message{
			Type:   raftpb.MsgAppResp.Enum(),
			From:   new(n.id),
			To:     &leaderID,
			Term:   new(n.election.term),
			Reject: new(true),
		})
	}
}

func (n *Node) abortCopy() {
	n.config.Logger.Warn("the copy was interrupted", "source", n.copier.source.Name)
	stagePairs(n.log.store, nil, true)
	n.endCopy(n.copier.wasMember)
}

// endCopy joins the group, unless the copy has brought a promise for a later epoch.
func (n *Node) endCopy(mayJoin bool) {
	term := n.copier.term
	if mayJoin && n.copier.isJoining() && n.getPromise() <= recovery.GetEpoch(term) {
		n.startRaft(term)
	} else {
		n.leaveGroup()
	}
}

func (n *Node) receiveChunk(message *Message) {
	copier, chunk := n.copier, message.CopyChunk
	request := &copier.request
	if chunk.CopyID != request.CopyID {
		return
	}
	if chunk.Sequence != request.Sequence {
		// The retry was too early, and its duplicate has delayed the next chunk.
		copier.retryTicks = min(2*copier.retryTicks, copyTimeoutTicks-copyRetryTicks)
		return
	}
	last := chunk.Last.withLineage(message.Lineage)
	if last.IsBefore(copier.minLast) || last.Lineage != copier.minLast.Lineage ||
		(chunk.Sequence > 0 && chunk.SnapshotID != copier.snapshotID) {
		n.abortCopy()
		return
	}
	if chunk.Sequence == 0 {
		lacksLast := chunk.LacksLast || last.Lineage != n.log.metadata.Lineage
		if n.checkReplacement(copier.source, chunk.LacksAcknowledged, lacksLast) != nil {
			n.endCopy(false)
			return
		}
		if err := n.saveDiscardedLog(last, chunk.LacksApplied, chunk.LacksLast); err != nil {
			n.config.Logger.Error("the entries that the newer log lacks cannot be saved", "error", err)
			return
		}
	}
	if elapsedTicks := n.tickCount - copier.requestTick; elapsedTicks < chunkTicks {
		request.MaxSize = min(2*request.MaxSize, n.config.ChunkSize)
	} else if elapsedTicks > 2*chunkTicks {
		request.MaxSize = max(request.MaxSize/2, n.config.ChunkSize/chunkSizeRange)
	}
	copier.snapshotID, copier.idleTicks, copier.requestTick = chunk.SnapshotID, 0, n.tickCount
	request.Sequence++
	if chunk.State != nil {
		n.receiveState(chunk)
	} else {
		n.receiveEntries(chunk)
	}
}

func (n *Node) receiveState(chunk *CopyChunk) {
	state, request := chunk.State, &n.copier.request
	if chunk.Sequence == 0 {
		n.config.Logger.Info("copying the whole state", "source", n.copier.source.Name, "index", state.Applied.Index)
	}
	if state.IsLast {
		request.NextIndex, request.Applied, n.copier.state = state.Applied.Index+1, state.Applied, state
	} else {
		request.NextKey = GetKeyAfter(state.Pairs)
	}
	n.sendCopyRequest() // The source reads the next chunk while this one is written.
	stagePairs(n.log.store, state.Pairs, chunk.Sequence == 0)
}

func (n *Node) receiveEntries(chunk *CopyChunk) {
	copier := n.copier
	request := &copier.request
	for _, encoded := range chunk.Entries {
		entry := decodeEntry(request.NextIndex, encoded)
		if copier.state != nil || len(copier.entries) > 0 || !n.log.hasEntry(getPosition(entry)) {
			copier.entries = append(copier.entries, entry)
		}
		request.NextIndex++
	}
	isComplete := request.NextIndex > chunk.Last.Index
	if !isComplete {
		n.sendCopyRequest()
	}
	appendEntries := func(transaction Transaction) {
		n.log.appendEntries(transaction, copier.entries)
		n.log.metadata.Commit = max(n.log.metadata.Commit, min(chunk.Commit, request.NextIndex-1))
		n.adoptTerm(chunk.Term)
		copier.entries = nil
	}
	switch {
	case copier.state == nil:
		n.prefetchEntries(copier.entries)
		n.log.update(true, appendEntries)
	case isComplete:
		// The source's unapplied entries may be acknowledged, so the old log stays until they have arrived.
		n.activateState(
			copier.state.Applied.withLineage(copier.minLast.Lineage),
			copier.state.Membership,
			appendEntries,
		)
	default:
		return
	}
	n.applyCommittedEntries()
	if isComplete {
		n.endCopy(true)
	}
}
