// Package core is the deterministic part of a replica: recovery, Raft and log storage.
//
// A Node has no clock, goroutine or socket. Its driver calls Tick, Receive and the request
// methods from one goroutine, and then Flush. The product's driver is package replication, and
// the other is package simulation. docs/design/replication.md describes the protocol.
package core

import (
	"iter"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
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
	// ListStorageNodes returns the storage nodes, and those that remain after the migration in progress.
	ListStorageNodes func(state kv.Reader) (current, targets []protocol.Node)
}

// Config holds the parameters and the environment of a Node. No callback may call the Node.
type Config struct {
	Self protocol.Node
	// Genesis is the founding membership, or nil on a member that was added later.
	Genesis []protocol.Node
	// SeedAddresses and SeedStorageAddresses are asked during recovery, besides the nodes that Store lists.
	SeedAddresses, SeedStorageAddresses []string
	// AnnouncementTimeout is the time from the start in which storage nodes that Store does not list can make themselves
	// known. Until then, an epoch change needs a tier that has recovered.
	AnnouncementTimeout time.Duration
	// HasRunBefore is evidence from outside Store that an empty Store is a loss, not a first start.
	HasRunBefore bool
	// VoterRecord is the last one that SaveVoterRecord has saved outside Store, or the zero value.
	VoterRecord     VoterRecord
	SaveVoterRecord func(VoterRecord)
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
	// StartSync makes the updates of Store so far durable without blocking, and then calls FinishSync.
	StartSync func()
	// Send delivers to any coordinator at the address if receiver has no name.
	Send func(receiver protocol.Node, message *Message)
	// SendPromise calls protocol.Promise, and passes the answer to ReceiveReport.
	SendPromise func(receiver protocol.Node, request protocol.PromiseRequest)
	// FetchArchive passes the archive of a storage node to StageChunk, and then calls FinishInstall.
	FetchArchive func(source protocol.Node, installID uint64)
	// SaveDiscardedLog durably saves the part of the log that ends at end which a newer log lacks.
	SaveDiscardedLog func(end protocol.ArchivePosition, chunks iter.Seq[*ArchiveChunk]) error
	// GetTimeMs, if set, returns the Unix time for a protocol.Attribution. No decision depends on it.
	GetTimeMs func() int64
	// OnApplied receives the results of commands, in log order, once Store shows their writes.
	// The result of a membership change is nil.
	OnApplied func(results []any)
	// OnSnapshot is called after the state was replaced by a peer's.
	OnSnapshot func()
	// OnAgreed, if set, receives the agreed index whenever it changes. It restarts at zero with Raft.
	OnAgreed func(index uint64)
	// OnAcknowledged receives an index that a majority of both tiers has synced. Any goroutine may call it.
	OnAcknowledged func(index uint64)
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
	// ArchiveVoters lists the storage nodes that vote. It is nil in epoch 0.
	ArchiveVoters []protocol.Node
	// Archives is set exactly if IsLeader.
	Archives *recovery.Tracker
	// Obstacle, if not empty, says why an epoch change waits or the leader refuses this replica, and what the operator
	// can do. IsObstacleConclusive and AnswerCount accompany it, as in protocol.Error.
	Obstacle             string
	IsObstacleConclusive bool
	AnswerCount          int
	// Witness, if not empty, names a node that knows of an acknowledged entry which this leader lacks.
	Witness string
}

// peer is what a Node remembers about another.
type peer struct {
	protocol.Node
	lastMessageTick uint64
	nextProbeTick   uint64
	// candidateIncarnation sent the peer's latest vote request.
	candidateIncarnation uint64
	// pollingIncarnation sent its latest Poll, at pollTick.
	pollingIncarnation, pollTick uint64
}

// Node is one replica. At most one of copier, installer and raft is set. Without one, it polls for admission.
type Node struct {
	config      Config
	id          uint64
	incarnation uint64
	log         raftLog
	tickCount   uint64
	peers       map[uint64]*peer
	exports     map[string]*export
	isRecovered bool
	// heardLineage is the highest lineage of any peer.
	heardLineage uint64
	// refusalEndTick is the tick at which the leader's last refusal of a Poll expires.
	refusalEndTick uint64

	grant             recovery.Grant
	candidate         *recovery.Candidate
	backoff           recovery.Backoff
	leaderlessTicks   int
	silentNodeTimeout time.Duration
	// isFounder holds from beginEpoch until that epoch has a leader, or has ended.
	isFounder bool
	// admitted is Membership.Admitted of the epoch in which Raft runs.
	admitted []uint64
	// acknowledged is the last entry that this node knows to be acknowledged.
	acknowledged         protocol.ArchivePosition
	isAcknowledgedStored bool
	// pendingVoters holds the applied voters, and, until it is acknowledged, a position at which the log had them.
	pendingVoters VoterRecord

	copier    *copier
	installer *installer
	raft      *raft.RawNode

	logSync    logSync
	synced     syncedEntries
	election   election
	leadership *leadership
	agreement  agreement
	divergence error
}

// NewNode loads config.Store. The node starts its recovery with the first Tick.
func NewNode(config Config) (*Node, error) {
	stored, err := readMetadata(config.Store)
	if err != nil {
		return nil, err
	}
	node := &Node{
		config:      config,
		id:          computeID(config.Self.Name),
		incarnation: config.Random.Uint64() | 1,
		log: raftLog{
			store:      config.Store,
			metadata:   stored,
			membership: readRecord[Membership](config.Store, membershipKey),
		},
		peers:                map[uint64]*peer{},
		exports:              map[string]*export{},
		acknowledged:         readRecord[protocol.ArchivePosition](config.Store, acknowledgedKey),
		isAcknowledgedStored: true,
	}
	if stored == (metadata{}) && config.Genesis != nil {
		node.writeGenesis()
	}
	node.recordMembers()
	return node, nil
}

// originKey marks the log of a restore that a release before 0.7.0 has not finished.
var originKey = []byte("o")

// HasUnfinishedRestore reports that the node must not run until a restore has finished.
func (n *Node) HasUnfinishedRestore() bool { return n.log.store.Get(originKey) != nil }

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
	n.storeAcknowledged()
	n.tickSync()
	switch {
	case n.copier != nil:
		n.tickCopy()
		return
	case n.raft != nil:
		n.tickRaft()
		n.compactLog()
	case n.tickCount%pollRetryTicks == 1:
		n.sendPolls()
	}
	if n.installer == nil {
		n.tickCandidate()
	}
}

// Receive handles a message from a peer.
func (n *Node) Receive(message *Message) {
	if message.From.Name == n.config.Self.Name || n.isRemoved(message.From.Name) ||
		(message.ReplyTo != 0 && message.ReplyTo != n.incarnation) {
		return
	}
	sender := n.recordPeer(message.From)
	n.heardLineage = max(n.heardLineage, message.Lineage)
	switch {
	case message.Poll != nil:
		sender.pollingIncarnation, sender.pollTick = message.Incarnation, n.tickCount
		n.answerPoll(message)
	case message.PollReply != nil:
		n.receivePollReply(message)
	case message.CopyRequest != nil:
		n.answerCopyRequest(message.From, message.CopyRequest)
	case message.CopyChunk != nil:
		if n.copier != nil {
			n.receiveChunk(message)
		}
	case n.raft != nil && n.checkEpoch(message):
		n.receiveStateReports(message)
		if message.Raft != nil {
			n.receiveRaft(sender, message)
		} else if message.Synced != (Position{}) {
			n.recordSync(sender.Name, message.Synced)
		}
	}
}

// checkEpoch reports whether message comes from this node's Raft group. The node leaves that for a later one.
func (n *Node) checkEpoch(message *Message) bool {
	if message.Epoch > n.getPromise() {
		n.leaveGroup()
	}
	return message.Epoch == n.getPromise() && message.Lineage == n.log.metadata.Lineage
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
	message.Lineage = n.log.metadata.Lineage
	if message.Poll != nil || message.CopyRequest != nil {
		message.Lineage = max(message.Lineage, n.heardLineage) // A leader of cluster version 4 answers no other.
	}
	message.Epoch = n.getPromise()
	message.Incarnation = n.incarnation
	return message
}

func (n *Node) sendMessage(receiver protocol.Node, message *Message) {
	n.config.Send(receiver, n.addSender(message))
}

// GetStatus returns the status as of the last Flush. The caller must not modify its slices.
func (n *Node) GetStatus() Status {
	status := Status{
		IsRecovered:   n.isRecovered,
		IsLeader:      n.isServing(),
		Term:          n.log.metadata.Term,
		Leader:        n.getLeader(),
		Members:       n.log.membership.Members,
		Learners:      n.log.membership.Learners,
		ArchiveVoters: n.log.membership.Archives,
	}
	if n.isServing() {
		status.Archives = n.leadership.archives
		status.Witness = status.Archives.GetWitness()
	}
	if n.isRefused() {
		status.Obstacle, status.IsObstacleConclusive = describeNotGivenUp("ledger", n.config.Self.Name), true
	} else if n.candidate != nil && n.candidate.GetObstacle() != "" {
		status.Obstacle, status.IsObstacleConclusive = n.candidate.GetObstacle(), !n.candidate.LacksQuorum()
		status.AnswerCount = n.candidate.GetAnswerCount()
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
