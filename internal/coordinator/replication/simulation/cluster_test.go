package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

var isTracing = flag.Bool("trace-events", false, "log every fault, election and recovery")

// host is a simulated machine. Its address equals its name.
type host struct {
	self    protocol.Node
	genesis []protocol.Node
	disk    *disk
	// node is nil while the process is down.
	node         *core.Node
	hasRunBefore bool
	// isStale holds from a rollback, or from the first start, until recovery has finished.
	isStale bool
	backups []*kv.Memory
	// agreedIndex is the last index that the running process reported as agreed.
	agreedIndex uint64
	// editMachine, if set, makes the host run another release than the others.
	editMachine func(*core.StateMachine)
	// needsSync is the answer of core.Config.NeedsSync for every command.
	needsSync bool
	// mayDiverge exempts the host from the check that replicas agree.
	mayDiverge bool
}

type packet struct {
	to      string
	message *core.Message
}

// cluster is the hosts and the checks that apply to every schedule, random or scripted.
type cluster struct {
	random             *rand.Rand
	workload           workload
	retainedEntryCount uint64
	retainedSize       uint64
	chunkSize          int
	// interruptsFlushes leaves committed entries unapplied between events, as a busy replica does.
	interruptsFlushes bool
	logger            *slog.Logger

	hosts   []*host
	byName  map[string]*host
	outbox  []packet
	history history
	// commandCount is also the ID of the latest command.
	commandCount uint64
	eventCounts  map[string]int
	// proposer is the host for which the workload draws a command.
	proposer *host
}

func makeMember(number int) protocol.Node {
	name := fmt.Sprintf("coordinator-%d", number)
	return protocol.Node{Name: name, Address: name}
}

func newCluster(seed uint64, size int, newWorkload func(seed uint64) workload) *cluster {
	var genesis []protocol.Node
	for index := range size {
		genesis = append(genesis, makeMember(index+1))
	}
	c := &cluster{
		random:             rand.New(rand.NewPCG(seed, 1)),
		workload:           newWorkload(seed),
		retainedEntryCount: 1000,
		chunkSize:          1 << 20,
		logger:             slog.New(slog.DiscardHandler),
		byName:             map[string]*host{},
		eventCounts:        map[string]int{},
		history: history{
			members:            genesis,
			appliedIDs:         map[uint64]bool{},
			refusedIDs:         map[uint64]bool{},
			leaderIncarnations: map[uint64]uint64{},
		},
	}
	if *isTracing {
		c.logger = slog.Default()
	}
	for range size {
		c.addHost().genesis = genesis
	}
	return c
}

func (c *cluster) addHost() *host {
	added := &host{self: makeMember(len(c.hosts) + 1), disk: &disk{Memory: kv.NewMemory()}, isStale: true}
	c.hosts = append(c.hosts, added)
	c.byName[added.self.Name] = added
	return added
}

func (c *cluster) recordEvent(event string, h *host) {
	c.eventCounts[event]++
	c.logger.Info(event, "replica", h.self.Name)
}

func (h *host) getState() kv.Reader { return core.NewStateReader(h.disk) }

func (c *cluster) startHost(h *host) {
	config := core.Config{
		Self: h.self, Genesis: h.genesis, HasRunBefore: h.hasRunBefore,
		RetainedEntryCount: c.retainedEntryCount, RetainedSize: c.retainedSize, ChunkSize: c.chunkSize,
		Store: h.disk, Random: c.random, Logger: c.logger.With("replica", h.self.Name),
		Machine:   wrapMachine(c.workload.machine, c.history.recordStep),
		Send:      c.sendMessage,
		NeedsSync: func(any) bool { return h.needsSync },
		OnApplied: func([]any) {},
		OnAgreed:  func(index uint64) { h.agreedIndex = index },
		OnSnapshot: func() {
			c.recordEvent("snapshot installed", h)
			c.history.checkState(h.getState())
		},
	}
	if h.editMachine != nil {
		h.editMachine(&config.Machine)
	}
	c.runOnHost(h, func() {
		node, err := core.NewNode(config)
		assertTrue(err == nil, "start %s: %v", h.self.Name, err)
		h.node = node
	})
}

func (c *cluster) sendMessage(receiver protocol.Node, message *core.Message) {
	if message.Raft.GetType() == raftpb.MsgApp {
		c.history.recordLeader(message.Raft.GetTerm(), message.Incarnation)
	}
	c.outbox = append(c.outbox, packet{receiver.Address, message})
}

// runOnHost executes action and a Flush in the host's process, which a failed write ends.
func (c *cluster) runOnHost(h *host, action func()) {
	defer func() {
		if cause := recover(); cause == (writeFailure{}) {
			if c.crashHost(h) == 0 {
				c.recordEvent("failed write landed", h)
			}
		} else if cause != nil {
			panic(cause)
		}
	}()
	action()
	for h.node.FlushPart() && (!c.interruptsFlushes || c.random.IntN(2) == 0) {
	}
	assertTrue(h.mayDiverge || h.node.GetDivergence() == nil, "a correct replica stopped: %v", h.node.GetDivergence())
	if h.node.GetStatus().IsRecovered {
		h.isStale = false
		h.hasRunBefore = true
	}
}

func (c *cluster) crashHost(h *host) (lostUpdateCount int) {
	h.node = nil
	c.recordEvent("crash", h)
	lostUpdateCount = h.disk.loseUnsyncedUpdates(c.random)
	if lostUpdateCount > 0 {
		c.recordEvent("unsynced writes lost", h)
	}
	return lostUpdateCount
}

func (c *cluster) replaceDisk(h *host, content *kv.Memory) {
	c.recordEvent("old or empty disk", h)
	h.node = nil
	h.disk = &disk{Memory: content}
	h.isStale = true
}

func (c *cluster) proposeCommand(h *host) {
	c.commandCount++
	id := c.commandCount
	c.proposer = h
	command := append(binary.BigEndian.AppendUint64(nil, id), c.workload.nextCommand(h.getState())...)
	h.node.Propose(
		core.Proposal{
			Command: command,
			Finish:  func(result any, err error) { c.history.recordResponse(id, result, err) },
		},
	)
}

func (c *cluster) requestRead(h *host) {
	minStepCount := c.history.getStepCount()
	h.node.RequestReadIndex(func(err error) {
		if err == nil {
			c.eventCounts["linearizable read"]++
			stepCount := readProgress(h.getState()).stepCount
			assertTrue(
				stepCount >= minStepCount,
				"stale read: step %d was returned after step %d was applied",
				stepCount,
				minStepCount,
			)
		}
	})
}
