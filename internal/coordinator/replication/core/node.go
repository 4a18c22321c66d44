// Package core is the deterministic part of a replica: recovery, Raft and log storage.
//
// A Node has no clock, goroutine or socket. Its driver calls Tick, Receive and the request
// methods from one goroutine, and then Flush. The product's driver is package replication, and
// the other is package simulation. docs/design/replication.md describes the protocol.
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// TickInterval is the intended time between calls of Tick. Safety does not depend on it.
const TickInterval = 20 * time.Millisecond

// StateMachine is the replicated application. Each function must depend on its arguments only.
type StateMachine struct {
	// Initialize writes the genesis state. It runs on founding members only.
	Initialize func(state kv.ReadWriter)
	// Apply executes a committed command and returns its result.
	Apply func(state kv.ReadWriter, command []byte) any
	// Prefetch, if set, receives each command when it enters the log, and so may get one that is never
	// committed. It must not block.
	Prefetch func(command []byte)
	// SetMembers records the members, learners included, after each change.
	SetMembers func(state kv.ReadWriter, members []protocol.Node, attribution protocol.Attribution)
	// CheckFormat, if set, refuses the state of a backup that this release cannot read.
	CheckFormat func(state kv.Reader) error
	// GetStateHash, if set, returns the hash that replicas compare. A state whose hash is zero is
	// not compared.
	GetStateHash func(state kv.Reader) uint64
	// SaveBase, if set, stores the encoded Base of a restore in its state, before Override.Prepare.
	SaveBase func(state kv.ReadWriter, encoded []byte)
	// LoadBase, if set, returns what SaveBase stored, for as long as a longer history of that Base may
	// replace the state, and nil afterwards.
	LoadBase func(state kv.Reader) []byte
}

// Config holds the parameters and the environment of a Node. No callback may call the Node.
type Config struct {
	Self protocol.Node
	// Genesis is the founding membership, or nil on a member that was added later.
	Genesis []protocol.Node
	// SeedAddresses are polled during recovery, besides the members that Store lists.
	SeedAddresses []string
	// HasRunBefore is evidence from outside Store that an empty Store is a loss, not a first start.
	HasRunBefore bool
	// RetainedEntryCount is the number of applied entries kept for followers that lag.
	RetainedEntryCount uint64
	// RetainedSize, if not zero, limits their size in bytes.
	RetainedSize uint64
	// ChunkSize is the approximate limit in bytes on the data in one message.
	ChunkSize int

	Machine StateMachine
	Store   Store
	// Random must yield a different sequence at every start.
	Random *rand.Rand
	Logger *slog.Logger
	// Send delivers to any coordinator at the address if receiver has no name.
	Send func(receiver protocol.Node, message *Message)
	// GetTimeMs, if set, returns the Unix time for a protocol.Attribution. No decision depends on it.
	GetTimeMs func() int64
	// NeedsSync, if set, reports whether the writes of the command with this result are synced when it is applied.
	NeedsSync func(result any) bool
	// OnApplied receives the results of commands, in log order, once Store shows their writes.
	// The result of a membership change is nil.
	OnApplied func(results []any)
	// OnSnapshot is called after the state was replaced by a peer's.
	OnSnapshot func()
	// OnAgreed, if set, receives the agreed index whenever it changes. It restarts at zero with Raft.
	OnAgreed func(index uint64)
}

// Status is a replica's view of the group.
type Status struct {
	// IsRecovered reports that the replica has caught up since it started.
	IsRecovered bool
	// IsLeader reports that the replica leads and has applied the entries of all earlier terms.
	IsLeader bool
	Term     uint64
	// Leader is the zero value if none is known.
	Leader protocol.Node
	// Members includes the Learners, which do not vote until they have caught up.
	Members  []protocol.Node
	Learners []string
	// MissingVoters names the voters whose silence has kept recovery from finishing.
	MissingVoters []string
	// IsMajorityLost reports that recovery cannot finish, because too many disks are empty.
	IsMajorityLost bool
	// Origin is set from ForceQuorum until FinishRollForward, to the position of the chosen state.
	Origin *protocol.ArchivePosition
	// Base is set from ForceQuorum on, unless the operator waived an archive.
	Base  *Base
	Epoch uint64
	// IsConfirmed reports that the log is known to contain the archives; see restore.go.
	IsConfirmed bool
}

// peer is what a Node remembers about another.
type peer struct {
	protocol.Node
	lastMessageTick uint64
	nextProbeTick   uint64
	// candidateIncarnation sent the peer's latest vote request.
	candidateIncarnation uint64
	isConfirmed          bool
}

// Node is one replica. At any time exactly one of poll, copier and raft is set.
type Node struct {
	config      Config
	id          uint64
	incarnation uint64
	log         raftLog
	tickCount   uint64
	peers       map[uint64]*peer
	// removed names the former members, which get no vote. It includes removals that only a peer
	// has applied; until this node applies one, it may still need the former member's vote.
	removed []string
	// lost names the voters that an operator declared lost. All their messages are ignored.
	lost []string
	// lostBy names the operator who declared each element of lost.
	lostBy []string
	// missingVoters and isMajorityLost outlast the rounds of a poll, and end with it.
	missingVoters  []string
	isMajorityLost bool
	origin         *protocol.ArchivePosition
	base           *Base
	exports        map[string]*export
	isConfirmed    bool
	isAbandoned    bool
	isRecovered    bool
	isSuperseded   bool
	isOutdated     bool

	poll   *poll
	copier *copier
	raft   *raft.RawNode

	election   election
	leadership *leadership
	agreement  agreement
	divergence error
}

// NewNode loads config.Store and starts recovery.
func NewNode(config Config) (*Node, error) {
	stored, membership, err := readMetadata(config.Store)
	if err != nil {
		return nil, err
	}
	node := &Node{
		config:      config,
		id:          computeID(config.Self.Name),
		incarnation: config.Random.Uint64() | 1,
		log:         raftLog{store: config.Store, metadata: stored, membership: membership},
		peers:       map[uint64]*peer{},
		exports:     map[string]*export{},
		origin:      readOrigin(config.Store),
		base:        readBase(config.Store),
		isAbandoned: config.Store.Get(abandonedKey) != nil,
	}
	if stored == (metadata{}) && config.Genesis != nil {
		node.writeGenesis()
	}
	node.recordMembers()
	node.startPoll()
	return node, nil
}

func (n *Node) writeGenesis() {
	n.log.update(true, func(transaction Transaction) {
		n.log.metadata.Term = 1
		n.log.resetTo(transaction, Position{Term: 1, Index: 1})
		n.log.setMembership(transaction, Membership{Revision: 1, Members: n.config.Genesis})
		n.config.Machine.Initialize(newStateWriter(transaction, getGeneration(transaction)))
	})
}

// Tick advances the timers by one TickInterval.
func (n *Node) Tick() {
	n.tickCount++
	n.expireExports()
	switch {
	case n.poll != nil:
		n.tickPoll()
	case n.copier != nil:
		n.tickCopy()
	default:
		n.tickRaft()
		n.compactLog()
	}
}

// Receive handles a message from a peer.
func (n *Node) Receive(message *Message) {
	if !n.admitMessage(message) {
		return
	}
	sender := n.recordPeer(message.From)
	if n.provesGrowth(message) {
		n.discardOutdatedLog()
		return
	}
	sender.isConfirmed = !message.IsUnconfirmed
	n.receiveStateReports(message)
	switch {
	case message.Raft != nil && n.raft != nil:
		n.receiveRaft(sender, message)
	case message.Committed != nil && n.raft != nil:
		n.commitThrough(*message.Committed)
	case message.Poll != nil:
		n.answerPoll(message)
	case message.PollReply != nil && n.poll != nil:
		n.receivePollReply(message)
	case message.CopyRequest != nil:
		n.answerCopyRequest(message.From, message.CopyRequest)
	case message.CopyChunk != nil && n.copier != nil:
		n.receiveChunk(message.CopyChunk)
	}
}

func (n *Node) admitMessage(message *Message) bool {
	if message.From.Name == n.config.Self.Name || (message.ReplyTo != 0 && message.ReplyTo != n.incarnation) {
		return false
	}
	// A copy of a state that RollForward may replace would stop its holder as superseded.
	if !n.checkEpoch(message) || n.origin != nil {
		return false
	}
	return !slices.Contains(n.log.membership.Removed, message.From.Name) && !n.isLost(message.From.Name)
}

func (n *Node) recordPeer(node protocol.Node) *peer {
	id := computeID(node.Name)
	if n.peers[id] == nil {
		n.peers[id] = &peer{Node: node}
	}
	return n.peers[id]
}

func (n *Node) addSender(message *Message) *Message {
	message.From = n.config.Self
	message.Epoch = n.log.metadata.Epoch
	message.Incarnation = n.incarnation
	message.IsUnconfirmed = !n.isConfirmed
	return message
}

func (n *Node) sendMessage(receiver protocol.Node, message *Message) {
	// The epoch of a restore that may yet be abandoned would stop the receiver.
	if n.origin == nil {
		n.config.Send(receiver, n.addSender(message))
	}
}

// GetStatus returns the status as of the last Flush. The caller must not modify its slices.
func (n *Node) GetStatus() Status {
	status := Status{
		IsRecovered: n.isRecovered,
		IsLeader:    n.isServing(),
		Term:        n.log.metadata.Term,
		Leader:      n.getLeader(),
		Members:     n.log.membership.Members,
		Learners:    n.log.membership.Learners,
		Origin:      n.origin,
		Base:        n.base,
		Epoch:       n.log.metadata.Epoch,
		IsConfirmed: n.isConfirmed,
	}
	if n.poll != nil {
		status.MissingVoters = n.missingVoters
		status.IsMajorityLost = n.isMajorityLost
	}
	return status
}

func (n *Node) getLeader() protocol.Node {
	if leader := n.peers[n.election.leaderID]; leader != nil {
		return leader.Node
	}
	return protocol.Node{}
}

// Close fails the pending requests and releases the snapshots of Store.
func (n *Node) Close() {
	n.stopRaft()
	for name := range n.exports {
		n.closeExport(name)
	}
}
