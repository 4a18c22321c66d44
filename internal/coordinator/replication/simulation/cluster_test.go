package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

var isTracing = flag.Bool("trace-events", false, "log every fault, election and recovery")

const fetchTimeoutTicks = 100

// host is a simulated machine. Its address equals its name.
type host struct {
	self    protocol.Node
	genesis []protocol.Node
	disk    *disk
	// node is nil while the process is down.
	node         *core.Node
	hasRunBefore bool
	// voterRecord is in the profile, which a rollback of disk spares.
	voterRecord core.VoterRecord
	// isStale holds from a rollback, or from the first start, until recovery has finished.
	isStale bool
	backups []*kv.Memory
	// agreedIndex is the last index that the running process reported as agreed.
	agreedIndex uint64
	// acknowledgedIndex is the last one that it reported as acknowledged, and views holds the later states.
	acknowledgedIndex uint64
	views             []view
	// failFetch ends its download of an archive, which began fetchTicks ago.
	failFetch  func()
	fetchTicks int
	// editMachine, if set, makes the host run another release than the others.
	editMachine func(*core.StateMachine)
	// mayDiverge exempts the host from the check that replicas agree.
	mayDiverge bool
}

// view is a state that a host has read, and discloses once index is acknowledged.
type view struct {
	index uint64
	state progress
	// minStepCount is set for a linearizable read.
	minStepCount uint64
}

// packet holds a message between replicas, or a call or its response.
type packet struct {
	to      string
	message *core.Message
	// call, if set, runs on the receiver. message then has only a sender.
	call func()
	// promise is set if the call is that request, or its answer.
	promise protocol.PromiseRequest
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
	// syncRandom, if set, lets a background sync last for several events.
	syncRandom *rand.Rand
	logger     *slog.Logger

	silentNodeTimeout time.Duration

	foundingArchives []protocol.Node
	archives         []*archiveHost
	hosts            []*host
	byName           map[string]*host
	outbox           []packet
	history          history
	// commandCount is also the ID of the latest command.
	commandCount uint64
	// lineageCount is also the lineage of the latest restore.
	lineageCount uint64
	eventCounts  map[string]int
	// proposer is the host for which the workload draws a command.
	proposer *host
}

func makeMember(number int) protocol.Node {
	name := fmt.Sprintf("coordinator-%d", number)
	return protocol.Node{Name: name, Address: name}
}

func newCluster(seed uint64, size, archiveCount int, newWorkload func(seed uint64) workload) *cluster {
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
			steps:              map[progress]*step{},
			committed:          map[[2]uint64]progress{},
			appliedIDs:         map[uint64]progress{},
			restores:           map[progress]int{},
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
	for range archiveCount {
		c.foundingArchives = append(c.foundingArchives, c.addArchive().self)
	}
	return c
}

func (c *cluster) addHost() *host {
	added := &host{self: makeMember(len(c.hosts) + 1), disk: &disk{Memory: kv.NewMemory()}, isStale: true}
	c.hosts = append(c.hosts, added)
	c.byName[added.self.Name] = added
	return added
}

func (c *cluster) recordEvent(event string, node protocol.Node) {
	c.eventCounts[event]++
	c.logger.Info(event, "node", node.Name)
}

func (h *host) getState() kv.Reader { return core.NewStateReader(h.disk) }

func (c *cluster) startHost(h *host) {
	config := core.Config{
		SeedAddresses:      protocol.ListNames(c.history.members),
		Self:               h.self,
		Genesis:            h.genesis,
		HasRunBefore:       h.hasRunBefore,
		VoterRecord:        h.voterRecord,
		SaveVoterRecord:    func(record core.VoterRecord) { h.voterRecord = record },
		RetainedEntryCount: c.retainedEntryCount,
		RetainedSize:       c.retainedSize,
		ChunkSize:          c.chunkSize,
		Store:              h.disk,
		StartSync:          h.disk.startSync,
		Random:             c.random,
		Logger:             c.logger.With("replica", h.self.Name),
		Machine:            wrapMachine(c.workload.machine, c.foundingArchives, c.history.recordStep),
		Send:               c.sendMessage,
		SendPromise:        func(receiver protocol.Node, request protocol.PromiseRequest) { c.sendPromise(h, receiver, request) },
		FetchArchive:       func(source protocol.Node, installID uint64) { c.fetchArchive(h, source, installID) },
		SaveDiscardedLog: func(_ protocol.ArchivePosition, chunks iter.Seq[*core.ArchiveChunk]) error {
			c.recordEvent("log moved aside", h.self)
			assertTrue(len(slices.Collect(chunks)) > 0, "%s moved nothing aside", h.self.Name)
			return nil
		},
		OnAcknowledged: func(index uint64) { h.acknowledgedIndex = max(h.acknowledgedIndex, index) },
		OnApplied:      func([]any) {},
		OnAgreed:       func(index uint64) { h.agreedIndex = index },
		OnSnapshot: func() {
			c.recordEvent("snapshot installed", h.self)
			h.views, h.acknowledgedIndex = nil, 0
			c.history.checkState(h.getState())
		},
	}
	if h.editMachine != nil {
		h.editMachine(&config.Machine)
	}
	h.views, h.acknowledgedIndex, h.failFetch, h.disk.isSyncing = nil, 0, nil, false
	c.runOnHost(h, func() {
		node, err := core.NewNode(config)
		assertTrue(err == nil, "start %s: %v", h.self.Name, err)
		node.SetSilentNodeTimeout(c.silentNodeTimeout)
		h.node = node
	})
}

func (c *cluster) sendMessage(receiver protocol.Node, message *core.Message) {
	if message.Raft.GetType() == raftpb.MsgApp {
		c.history.recordLeader(message.Raft.GetTerm(), message.Incarnation)
	}
	if response := message.Raft; response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
		assertTrue(!c.byName[message.From.Name].disk.isEntryUnsynced(response.GetIndex()),
			"%s acknowledged entry %d before its sync", message.From.Name, response.GetIndex())
	}
	c.outbox = append(c.outbox, packet{to: receiver.Address, message: message})
}

func (c *cluster) sendCall(sender, receiver protocol.Node, call func()) {
	c.outbox = append(c.outbox, packet{to: receiver.Address, message: &core.Message{From: sender}, call: call})
}

// receivePacket must run in the receiver's process.
func (c *cluster) receivePacket(received packet) {
	if received.call != nil {
		received.call()
	} else {
		c.byName[received.to].node.Receive(received.message)
	}
}

func (h *host) tickNode() {
	if h.fetchTicks++; h.failFetch != nil && h.fetchTicks == fetchTimeoutTicks {
		h.failFetch()
	}
	h.node.Tick()
}

func (h *host) readView() view {
	return view{index: core.GetAppliedIndex(h.disk), state: readProgress(h.getState())}
}

// discloseViews does what the product's ViewAgreed permits.
func (c *cluster) discloseViews(h *host) {
	current := h.readView()
	if status := h.node.GetStatus(); status.Leader.Name != "" {
		c.history.recordCommitted(recovery.GetEpoch(status.Term), current.index, current.state)
	}
	if !slices.Contains(h.views, current) {
		h.views = append(h.views, current)
	}
	h.views = slices.DeleteFunc(h.views, func(read view) bool {
		if read.index > h.acknowledgedIndex {
			return false
		}
		c.history.recordAcknowledged(read.state)
		assertTrue(read.state.stepCount >= read.minStepCount,
			"stale read: step %d was returned after step %d was acknowledged", read.state.stepCount, read.minStepCount)
		return true
	})
}

// runOnHost executes action and a Flush in the host's process, which a failed write ends.
func (c *cluster) runOnHost(h *host, action func()) {
	defer func() {
		if cause := recover(); cause == (writeFailure{}) {
			if c.crashHost(h) == 0 {
				c.recordEvent("failed write landed", h.self)
			}
		} else if cause != nil {
			panic(cause)
		}
	}()
	action()
	for {
		for h.node.FlushPart() && (!c.interruptsFlushes || c.random.IntN(2) == 0) {
		}
		if !h.disk.isSyncing || c.syncRandom != nil && c.syncRandom.IntN(2) == 0 {
			break
		}
		h.disk.finishSync()
		h.node.FinishSync()
	}
	assertTrue(h.mayDiverge || h.node.GetDivergence() == nil, "a correct replica stopped: %v", h.node.GetDivergence())
	if !h.mayDiverge {
		c.discloseViews(h)
	}
	if h.node.GetStatus().IsRecovered {
		h.isStale = false
		h.hasRunBefore = true
	}
}

func (c *cluster) crashHost(h *host) (lostUpdateCount int) {
	h.node = nil
	c.recordEvent("crash", h.self)
	lostUpdateCount = h.disk.loseUnsyncedUpdates(c.random)
	if lostUpdateCount > 0 {
		c.recordEvent("unsynced writes lost", h.self)
	}
	return lostUpdateCount
}

func (c *cluster) replaceDisk(h *host, content *kv.Memory) {
	c.recordEvent("old or empty disk", h.self)
	h.node = nil
	h.disk = &disk{Memory: content}
	h.isStale = true
}

func (c *cluster) proposeCommand(h *host) {
	c.proposer = h
	c.proposeBody(h, 0, c.workload.nextCommand(h.getState()))
}

func (c *cluster) proposeStorageNodes(h *host, nodes []protocol.Node) {
	c.proposeBody(h, storageChangeBit, codec.Marshal(nodes))
}

func (c *cluster) proposeBody(h *host, flags uint64, body []byte) {
	c.commandCount++
	id := c.commandCount | flags
	command := append(binary.BigEndian.AppendUint64(nil, id), body...)
	h.node.Propose(
		core.Proposal{
			Command: command,
			Finish:  func(result any, err error) { c.history.recordResponse(id, result, err) },
		},
	)
}

func (c *cluster) requestRead(h *host) {
	minStepCount := uint64(len(c.history.acknowledged))
	if len(c.history.restores) > 0 && core.ReadAppliedPosition(h.disk).Lineage > 0 {
		minStepCount = 0 // The restore has yet to give up the acknowledged steps.
	}
	h.node.RequestReadIndex(func(err error) {
		if err == nil {
			c.eventCounts["linearizable read"]++
			read := h.readView()
			read.minStepCount = minStepCount
			h.views = append(h.views, read)
		}
	})
}
