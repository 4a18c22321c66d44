package simulation

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	ticksPerSecond = 50
	// A blocked replica's driver sends keepalives at this interval, for maxKeepaliveTicks.
	keepaliveTicks    = 3
	maxKeepaliveTicks = 48
	// archiveTimerTicks stretches pollTimeoutTicks to more than the round trip of a long link.
	archiveTimerTicks = 30
)

// degradation is a lasting fault of a node that keeps running. The zero value is none.
type degradation struct {
	syncTicks int
	// isFull fails each write of a storage node. isBehind keeps entries from reaching a node of either tier.
	isFull, isBehind bool
	// The node cannot open connections to the nodes of undialedRoles. With isUnreachable, none can open one to it.
	undialedRoles []protocol.Role
	isUnreachable bool
}

// timedPacket is a packet that arrives at a tick.
type timedPacket struct {
	packet
	arrivalTick int
	// isResponse reports that the packet uses a connection which its receiver has opened.
	isResponse bool
}

// timedProcess is the state of a node's process in a timedCluster.
type timedProcess struct {
	degradation
	inbox []timedPacket
	// The process waits for its disk from blockTick to resumeTick, and misses the ticks between.
	blockTick, resumeTick int
	// syncEndTick, if not zero, is the end of the background sync.
	syncEndTick int
	keepalives  map[protocol.Node]*core.Message
}

// timedCluster runs every node on one clock, with syncs and links that take time.
type timedCluster struct {
	*cluster
	tick int
	// delayTicks is the one-way delay of every link.
	delayTicks int
	processes  map[string]*timedProcess
}

func newTimedCluster(seed uint64, size int, silentNodeTimeout time.Duration) *timedCluster {
	c := &timedCluster{
		cluster: newCluster(
			seed,
			size,
			size,
			newRegisterWorkload,
		),
		delayTicks: 1,
		processes:  map[string]*timedProcess{},
	}
	c.silentNodeTimeout = silentNodeTimeout
	for _, name := range slices.Concat(c.listNames(protocol.RoleCoordinator), c.listNames(protocol.RoleStorage)) {
		c.processes[name] = new(timedProcess)
		c.restartNodes(name)
	}
	return c
}

func (c *timedCluster) listNames(role protocol.Role) []string {
	if role == protocol.RoleStorage {
		return protocol.ListNames(c.foundingArchives)
	}
	return slices.Sorted(maps.Keys(c.byName))
}

func (c *timedCluster) findLeader() *host {
	for _, h := range c.hosts {
		if h.node != nil && h.node.GetStatus().IsLeader {
			return h
		}
	}
	return nil
}

func (c *timedCluster) killNode(name string) {
	c.processes[name] = &timedProcess{degradation: c.processes[name].degradation}
	if a := c.findArchive(name); a != nil {
		c.crashArchive(a)
	} else {
		c.crashHost(c.byName[name])
		for _, a := range c.archives {
			a.waitingTicks = 0 // The end of a connection fails the poll on it.
		}
	}
}

func (c *timedCluster) restartNodes(names ...string) {
	for _, name := range names {
		c.killNode(name)
		a := c.findArchive(name)
		if a == nil {
			c.startHost(c.byName[name])
			continue
		}
		c.startArchive(a)
		a.acceptor = recovery.NewAcceptor(a.self, c.random, func(state recovery.AcceptorState) error {
			if c.processes[name].isFull {
				return syscall.ENOSPC
			}
			a.disk.state = state
			return nil
		})
		_ = a.acceptor.Restart(a.disk.state, a.getEnd(), a.disk.acknowledged) // The acceptor repeats a failed save.
	}
}

// measureCommand returns the ticks until a new command is acknowledged, or maxTicks.
func (c *timedCluster) measureCommand(maxTicks int) int {
	startTick, stepCount := c.tick, c.history.maxStepCount
	for c.tick-startTick < maxTicks && uint64(len(c.history.acknowledged)) <= stepCount {
		c.runTick()
	}
	return c.tick - startTick
}

// runTick also proposes five commands a second.
func (c *timedCluster) runTick() {
	c.tick++
	for _, h := range c.hosts {
		if h.node != nil {
			c.tickCoordinator(h, c.processes[h.self.Name])
		}
	}
	for _, a := range c.archives {
		if a.acceptor != nil {
			c.tickStorageNode(a, c.processes[a.self.Name])
		}
	}
	for name, process := range c.processes {
		if a := c.findArchive(name); a != nil && a.acceptor == nil || a == nil && c.byName[name].node == nil {
			process.inbox = nil
		}
	}
}

func (c *timedCluster) tickCoordinator(h *host, process *timedProcess) {
	if c.tick < process.resumeTick {
		if elapsedTicks := c.tick - process.blockTick; elapsedTicks%keepaliveTicks == 0 &&
			elapsedTicks <= maxKeepaliveTicks {
			for receiver, message := range process.keepalives {
				c.sendMessage(receiver, message)
			}
			c.transmitOutbox(c.tick, false)
		}
		return
	}
	process.keepalives = h.node.MakeKeepalives()
	runStep := func(action func(), isRequest bool) {
		syncCount := h.disk.blockingSyncCount
		action()
		h.node.Flush()
		if syncCount = h.disk.blockingSyncCount - syncCount; syncCount > 0 {
			process.blockTick = c.tick
			process.resumeTick = max(c.tick, process.resumeTick, process.syncEndTick) + syncCount*process.syncTicks
		}
		if h.disk.isSyncing && process.syncEndTick == 0 {
			process.syncEndTick = max(c.tick, process.resumeTick) + process.syncTicks
		}
		c.transmitOutbox(max(c.tick, process.resumeTick), isRequest)
	}
	if process.syncEndTick != 0 && c.tick >= process.syncEndTick {
		process.syncEndTick = 0
		h.disk.finishSync()
		runStep(h.node.FinishSync, false)
	}
	for _, received := range c.takeArrivals(process) {
		hasEntries := received.message.CopyChunk != nil || len(received.message.Raft.GetEntries()) > 0
		if !process.isBehind || !hasEntries {
			runStep(func() { c.receivePacket(received.packet) }, received.call != nil && !received.isResponse)
		}
	}
	if h.node.GetStatus().IsLeader && c.tick%(ticksPerSecond/5) == 0 {
		runStep(func() { c.proposeCommand(h) }, false)
	}
	runStep(h.tickNode, false)
	c.discloseViews(h)
}

func (c *timedCluster) tickStorageNode(a *archiveHost, process *timedProcess) {
	if c.tick < process.resumeTick {
		return
	}
	for _, received := range c.takeArrivals(process) {
		previous := a.disk
		received.call()
		if process.isFull || process.isBehind {
			a.disk.chunks, a.disk.syncedCount = slices.Clip(previous.chunks), previous.syncedCount
		}
		syncCount := 0
		if a.disk.state != previous.state {
			syncCount = 2 // The file and its directory.
		} else if a.disk.syncedCount != previous.syncedCount {
			syncCount = 1
		}
		process.resumeTick = max(c.tick, process.resumeTick) + syncCount*process.syncTicks
		c.transmitOutbox(process.resumeTick, !received.isResponse)
	}
	if c.tick >= process.resumeTick && (a.waitingTicks <= 0 || c.tick%archiveTimerTicks == 0) {
		syncedCount := a.disk.syncedCount
		if process.isFull {
			a.disk.syncedCount = 0 // A node whose writes fail reports no synced index.
		}
		// A replica that has been blocked for longer than its keepalives refuses polls.
		c.tickArchive(a, slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
			coordinator := c.processes[h.self.Name]
			return c.tick < coordinator.resumeTick && c.tick-coordinator.blockTick > maxKeepaliveTicks
		}))
		a.disk.syncedCount = syncedCount
		c.transmitOutbox(c.tick, false)
	}
}

func (c *timedCluster) takeArrivals(process *timedProcess) (arrived []timedPacket) {
	process.inbox = slices.DeleteFunc(process.inbox, func(sent timedPacket) bool {
		if sent.arrivalTick <= c.tick {
			arrived = append(arrived, sent)
		}
		return sent.arrivalTick <= c.tick
	})
	return arrived
}

// transmitOutbox sends the outbox at departureTick. With answersCall, its calls are responses.
func (c *timedCluster) transmitOutbox(departureTick int, answersCall bool) {
	for _, sent := range c.outbox {
		isResponse := answersCall && sent.call != nil
		client, server := sent.message.From.Name, sent.to
		if isResponse {
			client, server = server, client
		}
		// The report of a storage node that cannot promise has no sender.
		if sent.message.From.Name != "" && c.canDial(client, server) {
			receiver := c.processes[sent.to]
			receiver.inbox = append(receiver.inbox, timedPacket{sent, departureTick + c.delayTicks, isResponse})
		}
	}
	c.outbox = c.outbox[:0]
}

func (c *timedCluster) canDial(client, server string) bool {
	role := protocol.RoleCoordinator
	if c.byName[server] == nil {
		role = protocol.RoleStorage
	}
	return !c.processes[server].isUnreachable && !slices.Contains(c.processes[client].undialedRoles, role)
}
