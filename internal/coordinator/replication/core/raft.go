package core

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	maxInflightMessages = 512
	probeIntervalTicks  = 5
	maxInflightSize     = 16 << 20
	// maxApplySize is about 20 releases of a large alliance.
	maxApplySize = 64 << 10
)

// raftLogger discards the library's messages, which name nodes by ID. Its Panicf still panics.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// startRaft joins the group at a term of at least term. The node may have voted in that term and
// lost the record, so it records a vote for itself, which prevents a second one.
func (n *Node) startRaft(term uint64) {
	n.log.update(true, func(Transaction) {
		n.adoptTerm(term)
		n.log.metadata.HasRecovered = true
	})
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        n.id,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   &n.log,
		Applied:                   n.log.metadata.Applied.Index,
		MaxSizePerMsg:             uint64(n.config.ChunkSize),
		MaxCommittedSizePerReady:  uint64(min(maxApplySize, n.config.ChunkSize)),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightSize,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		AsyncStorageWrites:        true,
		Logger:                    raftLogger,
	})
	assertNoError(err)
	n.copier, n.installer, n.candidate = nil, nil, nil
	n.raft = rawNode
	n.isRecovered = true
	n.leaderlessTicks = 0
	n.admitted = n.GetLastMembership().Admitted
	n.election = election{term: n.log.metadata.Term, timeoutTicks: n.computeStaggerTicks()}
	n.resetAgreement()
	n.config.Logger.Info(
		"replica joined the group",
		"term",
		n.log.metadata.Term,
		"last_index",
		n.log.metadata.Last.Index,
	)
}

func (n *Node) adoptTerm(term uint64) {
	n.log.metadata.Term = max(n.log.metadata.Term, term)
	n.log.metadata.Vote = n.id
}

func (n *Node) stopRaft() {
	n.raft = nil
	n.logSync.responses, n.synced = nil, syncedEntries{}
	n.election = election{}
	n.endLeadership()
}

func (n *Node) receiveRaft(sender *peer, envelope *Message) {
	message := envelope.Raft
	if message.GetTo() != n.id {
		return // The addressee is a former member that had this address.
	}
	sender.lastMessageTick = n.tickCount
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		sender.candidateIncarnation = envelope.Incarnation
	case raftpb.MsgHeartbeatResp:
		if !n.admitHeartbeatResponse(sender, message.GetFrom()) {
			return
		}
	case raftpb.MsgSnap:
		n.Flush()
		if start := message.GetSnapshot().GetMetadata(); start.GetIndex() > n.log.metadata.Commit {
			if message.GetTerm() >= n.log.metadata.Term {
				first := Position{Term: start.GetTerm(), Index: start.GetIndex()}
				n.startCopy(sender.Node, first.withLineage(envelope.Lineage), message.GetTerm())
			}
			return
		}
	}
	// Step refuses only responses from nodes that are no longer members.
	_ = n.raft.Step(message)
	n.observeRole()
	if message.GetFrom() == n.election.leaderID && message.GetTerm() == n.election.term && isLeaderMessage(message) {
		n.election.elapsedTicks, n.election.needsSyncs = 0, envelope.NeedsSyncs
		if envelope.Acknowledged == nil {
			n.config.OnAcknowledged(envelope.Agreed.Index) // That leader may acknowledge without the archives.
		} else if envelope.Acknowledged.Index > 0 {
			n.recordAcknowledged(envelope.Acknowledged.withLineage(envelope.Lineage))
			n.config.OnAcknowledged(envelope.Acknowledged.Index)
		}
	}
}

// admitHeartbeatResponse drops most responses of a follower whose log position is being probed. The
// library answers each with a whole chunk of the log, and reads cause hundreds of heartbeats a second.
func (n *Node) admitHeartbeatResponse(sender *peer, senderID uint64) bool {
	isProbed := false
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbed = isProbed || (id == senderID && progress.State == tracker.StateProbe)
	})
	if !isProbed {
		return true
	}
	if n.tickCount < sender.nextProbeTick {
		return false
	}
	sender.nextProbeTick = n.tickCount + probeIntervalTicks
	return true
}

func isLeaderMessage(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

// Flush writes, sends and applies the effects of the preceding calls, except those that wait for FinishSync.
func (n *Node) Flush() {
	for n.FlushPart() {
	}
}

// FlushPart is Flush, but returns true instead of applying more than about maxApplySize bytes of
// commands. The caller can then answer peers before it calls again, so a backlog causes no election.
func (n *Node) FlushPart() (hasMore bool) {
	firstIndex := n.log.metadata.Applied.Index
	for n.raft != nil {
		n.startReadRound()
		if !n.raft.HasReady() {
			return false
		}
		if n.log.metadata.Applied.Index != firstIndex {
			return true
		}
		n.processReady(n.raft.Ready())
	}
	return false
}

func (n *Node) processReady(ready raft.Ready) {
	n.prefetchEntries(ready.Entries)
	// A leader's term is already durable, so its followers can sync while it does.
	for _, message := range ready.Messages {
		if isLeaderMessage(message) {
			n.sendRaft(message)
		}
	}
	n.persistReady(ready)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
		case raftpb.MsgSnap:
			// The leader resumes probing, and so learns when the follower's copy has finished.
			n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		case raftpb.MsgStorageAppend:
			n.queueResponses(message.GetResponses())
		case raftpb.MsgStorageApply:
			n.applyEntries(message.GetEntries())
			n.deliverResponses(message.GetResponses())
		default:
			n.sendRaft(message)
		}
	}
	n.finishReads(ready.ReadStates)
	n.observeRole()
	n.reportState()
}

func (n *Node) sendRaft(message *raftpb.Message) {
	receiver := n.peers[message.GetTo()]
	envelope := &Message{Raft: message}
	if message.GetType() == raftpb.MsgVoteResp {
		// A candidate that lost its disk may campaign for the same term again.
		envelope.ReplyTo = receiver.candidateIncarnation
	}
	if message.GetType() == raftpb.MsgAppResp || message.GetType() == raftpb.MsgHeartbeatResp {
		n.agreement.reportedIndex = n.log.metadata.Applied.Index
	}
	n.sendMessage(receiver.Node, n.addStateReports(envelope))
}
