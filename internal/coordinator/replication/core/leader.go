package core

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	maxPendingCount = 1 << 14
	maxPendingSize  = 64 << 20
	// maxReadRounds limits the concurrent heartbeat rounds. Reads that arrive meanwhile share one.
	maxReadRounds      = 4
	overloadRetryAfter = 100 * time.Millisecond
	// The data of a normal entry is the proposal's sequence number and then its command.
	sequenceSize = 8
)

// Proposal is a command to replicate. An empty Command is committed but not applied.
type Proposal struct {
	Command []byte
	// Finish is called exactly once, with the result of StateMachine.Apply or a *protocol.Error.
	Finish func(result any, err error)
	// tick is set by Propose.
	tick uint64
}

// leadership holds the requests that are pending in one term of this node as leader.
type leadership struct {
	term         uint64
	lastSequence uint64
	proposals    map[uint64]Proposal
	pendingSize  int
	// barriers holds the latest barrier of each recovering peer.
	barriers map[string]*barrier
	// archives is set once the first entry of the term is applied.
	archives *recovery.Tracker
	// changeIndex is the index of that entry, or of the last change of the membership.
	changeIndex       uint64
	isChangingMembers bool
	isEpochEnding     bool
	quietEndTick      uint64
	progress          leaderProgress
	queuedReads       []func(error)
	readRounds        []readRound
}

// readRound is a group of reads that share one confirmation of leadership.
type readRound struct {
	sequence    uint64
	isConfirmed bool
	reads       []func(error)
}

func (n *Node) startLeadership() {
	n.leadership = &leadership{term: n.election.term, proposals: map[uint64]Proposal{}, barriers: map[string]*barrier{}}
	n.config.Logger.Info("replica became leader", "term", n.election.term)
}

func (n *Node) endLeadership() {
	ended := n.leadership
	if ended == nil {
		return
	}
	n.leadership = nil
	if ended.archives != nil {
		ended.archives.Close()
	}
	n.config.Logger.Info("replica stopped leading", "term", ended.term)
	unknown := protocol.NewError(
		protocol.CodeOutcomeUnknown,
		"%s stopped leading before the command was committed",
		n.config.Self.Name,
	)
	for _, sequence := range slices.Sorted(maps.Keys(ended.proposals)) {
		ended.finishProposal(sequence, nil, unknown)
	}
	for _, round := range append(ended.readRounds, readRound{reads: ended.queuedReads}) {
		for _, finish := range round.reads {
			finish(n.newNotLeaderError())
		}
	}
}

func (n *Node) isServing() bool {
	return n.leadership != nil && n.leadership.archives != nil
}

// NewNotLeaderError returns the refusal of the replica self, with leader as a hint if that is
// another node.
func NewNotLeaderError(self, leader protocol.Node) error {
	refusal := protocol.NewError(protocol.CodeNotLeader, "%s is not the leading coordinator", self.Name)
	if leader != self {
		refusal.Leader = leader.Address
	}
	return refusal
}

func (n *Node) newNotLeaderError() error { return NewNotLeaderError(n.config.Self, n.getLeader()) }

func (l *leadership) addProposal(proposal Proposal) (sequence uint64) {
	l.lastSequence++
	l.proposals[l.lastSequence] = proposal
	l.pendingSize += len(proposal.Command)
	return l.lastSequence
}

func (l *leadership) finishProposal(sequence uint64, result any, err error) {
	if proposal, isPending := l.proposals[sequence]; isPending {
		delete(l.proposals, sequence)
		l.pendingSize -= len(proposal.Command)
		proposal.Finish(result, err)
	}
}

// Propose appends the proposals to the log, and sends them to each follower in one message.
func (n *Node) Propose(proposals ...Proposal) {
	var entries []*raftpb.Entry
	for _, proposal := range proposals {
		switch leader := n.leadership; {
		case !n.isServing():
			proposal.Finish(nil, n.newNotLeaderError())
		case len(leader.proposals) >= maxPendingCount || leader.pendingSize >= maxPendingSize:
			proposal.Finish(nil, protocol.NewOverloadError(overloadRetryAfter,
				"%d commands of %d bytes in total are waiting for a quorum", len(leader.proposals), leader.pendingSize))
		default:
			proposal.tick = n.tickCount
			data := binary.BigEndian.AppendUint64(nil, leader.addProposal(proposal))
			entries = append(entries, &raftpb.Entry{Data: append(data, proposal.Command...)})
		}
	}
	n.proposeEntries(entries)
}

// proposeEntries appends the entries of the most recently added proposals.
func (n *Node) proposeEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 ||
		n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(n.id), Entries: entries}) == nil {
		return
	}
	// The library drops proposals during a leadership transfer.
	for offset := range uint64(len(entries)) {
		n.leadership.finishProposal(n.leadership.lastSequence-offset, nil, n.newNotLeaderError())
	}
}

// RequestReadIndex calls finish with nil once Store shows every command that was acknowledged, by any leader, before
// this call. A leader acknowledges only what it has applied, so it need not apply the other committed commands first.
func (n *Node) RequestReadIndex(finish func(error)) {
	switch {
	case !n.isServing():
		finish(n.newNotLeaderError())
	case len(n.leadership.queuedReads) >= maxPendingCount:
		finish(protocol.NewOverloadError(overloadRetryAfter, "%d reads are waiting for a quorum", maxPendingCount))
	default:
		n.leadership.queuedReads = append(n.leadership.queuedReads, finish)
	}
}

func (n *Node) startReadRound() {
	leader := n.leadership
	if leader == nil || len(leader.queuedReads) == 0 || len(leader.readRounds) >= maxReadRounds {
		return
	}
	leader.lastSequence++
	leader.readRounds = append(leader.readRounds, readRound{sequence: leader.lastSequence, reads: leader.queuedReads})
	leader.queuedReads = nil
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, leader.lastSequence))
}

// requeueReads restarts the rounds after a membership change. The library confirms a round only on
// a heartbeat response, which a leader that became the sole member never receives.
func (l *leadership) requeueReads() {
	for _, round := range l.readRounds {
		l.queuedReads = append(l.queuedReads, round.reads...)
	}
	l.readRounds = nil
}

func (n *Node) finishReads(confirmed []raft.ReadState) {
	leader := n.leadership
	if leader == nil {
		return
	}
	for _, state := range confirmed {
		for index := range leader.readRounds {
			if round := &leader.readRounds[index]; round.sequence == binary.BigEndian.Uint64(state.RequestCtx) {
				round.isConfirmed = true
			}
		}
	}
	for len(leader.readRounds) > 0 {
		round := leader.readRounds[0]
		if !round.isConfirmed {
			return
		}
		leader.readRounds = leader.readRounds[1:]
		for _, finish := range round.reads {
			finish(nil)
		}
	}
}
