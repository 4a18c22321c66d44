package simulation

import (
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// A restore schedule draws old disks, forks, and abandoned, repeated and interrupted restores, and
// checks the invariants of core/restore.go. It plays the storage nodes and the coordinator's driver.

const (
	restoreEpisodeCount = 6
	maxSettleTicks      = 3000
	archiveChunkSize    = 1 << 10
)

// commandsKey holds the IDs of the applied commands, in order.
var commandsKey = []byte("commands")

// baseKey holds the base of a restore until the first command, which stands for its resumption.
var baseKey = []byte("base")

type restoreHost struct {
	self protocol.Node
	disk *disk
	// node is nil while the process is down.
	node         *core.Node
	hasRunBefore bool
	// consistentTerms holds, for each archive, the last term in which the log was seen to contain it.
	consistentTerms [3]uint64
	hasLoss         bool
}

type simulatedArchive []*core.ArchiveChunk

func (a simulatedArchive) getEnd() (end protocol.ArchivePosition) {
	if len(a) > 0 {
		end = a[len(a)-1].End
	}
	return end
}

func (a simulatedArchive) readChunks() iter.Seq2[*core.ArchiveChunk, error] {
	return func(yield func(*core.ArchiveChunk, error) bool) {
		for _, chunk := range a {
			if !yield(chunk, nil) {
				return
			}
		}
	}
}

type restoreSchedule struct {
	random   *rand.Rand
	members  []protocol.Node
	hosts    []*restoreHost
	outbox   []packet
	archives [3]simulatedArchive
	// isStorageRunning lets the archives poll and answer.
	isStorageRunning bool
	// acknowledged holds the IDs of the acknowledged commands, in order.
	acknowledged []byte
	commandCount uint64
	clock        uint64
	// images holds the disks of all hosts at earlier times.
	images      [][]*kv.Memory
	backups     []simulatedArchive
	eventCounts map[string]int
}

func newRestoreSchedule(seed uint64) *restoreSchedule {
	s := &restoreSchedule{
		random: rand.New(rand.NewPCG(seed, 3)), isStorageRunning: true, eventCounts: map[string]int{},
	}
	for index := range 3 {
		s.members = append(s.members, makeMember(index+1))
		s.hosts = append(s.hosts, &restoreHost{self: s.members[index], disk: &disk{Memory: kv.NewMemory()}})
	}
	return s
}

func (s *restoreSchedule) startHost(h *restoreHost) {
	node, err := core.NewNode(core.Config{
		Self:               h.self,
		Genesis:            s.members,
		HasRunBefore:       h.hasRunBefore,
		RetainedEntryCount: 1000,
		ChunkSize:          archiveChunkSize,
		Store:              h.disk,
		Random:             s.random,
		Logger:             slog.New(slog.DiscardHandler),
		Machine: core.StateMachine{
			Initialize: func(kv.ReadWriter) {},
			SetMembers: func(kv.ReadWriter, []protocol.Node, protocol.Attribution) {},
			Apply: func(state kv.ReadWriter, command []byte) any {
				state.Set(commandsKey, slices.Concat(state.Get(commandsKey), command))
				state.Delete(baseKey)
				return nil
			},
			SaveBase: func(state kv.ReadWriter, encoded []byte) { state.Set(baseKey, encoded) },
			LoadBase: func(state kv.Reader) []byte { return state.Get(baseKey) },
		},
		Send: func(receiver protocol.Node, message *core.Message) {
			s.outbox = append(s.outbox, packet{receiver.Address, message})
		},
		OnApplied:  func([]any) {},
		OnSnapshot: func() {},
	})
	assertTrue(err == nil, "start %s: %v", h.self.Name, err)
	*h = restoreHost{self: h.self, disk: h.disk, node: node, hasRunBefore: h.hasRunBefore}
}

func (s *restoreSchedule) stopHosts() {
	s.outbox = nil
	for _, h := range s.hosts {
		h.node = nil
		h.disk.loseUnsyncedUpdates(s.random)
	}
}

func (s *restoreSchedule) startStoppedHosts() {
	for _, h := range s.hosts {
		if h.node == nil {
			s.startHost(h)
		}
	}
}

func (s *restoreSchedule) runTick() {
	s.clock++
	packets := s.outbox
	s.outbox = nil
	for _, h := range s.hosts {
		if h.node == nil {
			continue
		}
		for _, sent := range packets {
			if sent.to == h.self.Address && s.random.IntN(20) > 0 {
				h.node.Receive(sent.message)
			}
		}
		h.node.Tick()
		h.node.Flush()
		status := h.node.GetStatus()
		h.hasRunBefore = h.hasRunBefore || status.IsRecovered
		switch {
		case h.node.IsSuperseded() || h.node.IsAbandoned():
			h.node = nil
		case !s.isStorageRunning || !status.IsLeader || h.hasLoss:
		case status.Origin != nil:
			s.rollForward(h, status.Base)
		default:
			s.pollArchive(h, status, s.random.IntN(len(s.archives)))
		}
	}
}

func (s *restoreSchedule) pollArchive(h *restoreHost, status core.Status, index int) {
	chunk, err := core.ReadArchiveEntries(h.disk, s.archives[index].getEnd(), archiveChunkSize)
	if errors.Is(err, core.ErrArchiveAhead) {
		h.hasLoss = true
		return
	}
	h.consistentTerms[index] = status.Term
	switch {
	case !status.IsConfirmed:
		silentTerms := slices.DeleteFunc(
			slices.Clone(h.consistentTerms[:]), func(term uint64) bool { return term == status.Term },
		)
		if 2*len(silentTerms) < len(s.archives) {
			h.node.ConfirmHistory(status.Term)
		}
	case err != nil:
		s.archives[index] = slices.Collect(core.ReadArchiveSnapshot(h.disk, archiveChunkSize))
	case chunk != nil:
		s.archives[index] = append(s.archives[index], chunk)
	}
}

func (s *restoreSchedule) newOverride(state simulatedArchive) core.Override {
	// The hosts' clocks differ.
	override := core.Override{
		MinEpoch: s.clock + s.random.Uint64N(100),
		Prepare:  func(kv.ReadWriter) []protocol.Node { return s.members },
	}
	if state != nil {
		override.State = state.readChunks()
	}
	return override
}

// rollForward takes one step. It takes the archives in any order, as they may start in any order.
func (s *restoreSchedule) rollForward(h *restoreHost, base *core.Base) {
	for _, index := range s.random.Perm(len(s.archives)) {
		if base.Lacks(s.archives[index].getEnd()) {
			err := h.node.RollForward(s.newOverride(s.archives[index]))
			assertTrue(err == nil || errors.Is(err, core.ErrLaterEpoch), "roll forward: %v", err)
			s.eventCounts["archive replayed"]++
			return
		}
	}
	if s.findLeader() != nil {
		h.node.AbandonRestore(0)
	} else {
		h.node.FinishRollForward()
	}
}

// findLeader returns the host that would acknowledge a command, if any.
func (s *restoreSchedule) findLeader() *restoreHost {
	for _, h := range s.hosts {
		if h.node != nil && !h.hasLoss {
			if status := h.node.GetStatus(); status.IsLeader && status.IsConfirmed {
				return h
			}
		}
	}
	return nil
}

func (s *restoreSchedule) runTicks(count int) {
	for range count {
		s.runTick()
	}
}

func (s *restoreSchedule) runUntil(description string, isDone func() bool) {
	for tick := 0; !isDone(); tick++ {
		assertTrue(tick < maxSettleTicks, "timeout in the wait for %s", description)
		s.runTick()
	}
}

// isSettled reports that every host votes, and that every archive has reached the leader's log.
func (s *restoreSchedule) isSettled() bool {
	leader := s.findLeader()
	if leader == nil || len(leader.node.GetStatus().Learners) > 0 {
		return false
	}
	end := core.ReadAppliedPosition(leader.disk)
	return !slices.ContainsFunc(s.archives[:], func(a simulatedArchive) bool { return a.getEnd() != end }) &&
		!slices.ContainsFunc(s.hosts, func(h *restoreHost) bool {
			return h.node == nil || !h.node.GetStatus().IsRecovered ||
				core.ReadAppliedPosition(h.disk).Index != end.Index
		})
}

func (s *restoreSchedule) checkLeader() {
	if leader := s.findLeader(); leader != nil {
		actual := core.NewStateReader(leader.disk).Get(commandsKey)
		assertTrue(slices.Equal(actual, s.acknowledged),
			"%s serves the commands %x; expected %x", leader.self.Name, actual, s.acknowledged)
	}
}

func (s *restoreSchedule) commitCommand(h *restoreHost) (command []byte) {
	s.commandCount++
	command = binary.BigEndian.AppendUint16(nil, uint16(s.commandCount))
	isCommitted := false
	h.node.Propose(core.Proposal{Command: command, Finish: func(_ any, err error) { isCommitted = err == nil }})
	s.runUntil("a commit", func() bool { return isCommitted })
	return command
}

// runHealthyPeriod also restarts every host, so that an archive can end in empty entries.
func (s *restoreSchedule) runHealthyPeriod() {
	for range 1 + s.random.IntN(6) {
		s.runUntil("a healthy exchange", s.isSettled)
		s.checkLeader()
		switch s.random.IntN(5) {
		case 0:
			s.saveImages()
		case 1:
			s.stopHosts()
			s.startStoppedHosts()
		default:
			s.acknowledged = append(s.acknowledged, s.commitCommand(s.findLeader())...)
		}
	}
	s.runUntil("a healthy exchange", s.isSettled)
	s.checkLeader()
}

func (s *restoreSchedule) saveImages() {
	var image []*kv.Memory
	for _, h := range s.hosts {
		image = append(image, h.disk.Clone())
	}
	s.images = append(s.images, image)
	s.backups = append(s.backups, slices.Collect(core.ReadArchiveSnapshot(s.findLeader().disk, archiveChunkSize)))
}

// runOldDisks lets the old disks elect leaders. An earlier release would also commit commands on them.
func (s *restoreSchedule) runOldDisks() {
	image := s.images[max(0, len(s.images)-1-s.random.IntN(2))]
	for index, h := range s.hosts {
		h.disk = &disk{Memory: image[index].Clone()}
	}
	s.isStorageRunning = false
	for range s.random.IntN(4) {
		s.startStoppedHosts()
		isLeading := func(h *restoreHost) bool { return h.node.GetStatus().IsLeader }
		s.runUntil("a leader of the old disks", func() bool { return slices.ContainsFunc(s.hosts, isLeading) })
		assertTrue(s.findLeader() == nil, "old disks serve without a confirmation")
		if s.random.IntN(2) == 0 {
			s.runTicks(50)
			s.isStorageRunning = true
			s.runTicks(50)
			s.checkLeader()
			s.isStorageRunning = false
		}
		for range s.random.IntN(3) * s.random.IntN(3) {
			// Old disks that have lost nothing are confirmed, and then hold no fork.
			if index := slices.IndexFunc(s.hosts, isLeading); index >= 0 && s.hosts[index].hasLoss {
				s.eventCounts["command on a fork"]++
				s.commitCommand(s.hosts[index])
			}
		}
		s.stopHosts()
	}
	s.isStorageRunning = true
}

func (s *restoreSchedule) forceQuorum(h *restoreHost, usesOwnDisk bool) {
	override := s.newOverride(nil)
	if !usesOwnDisk {
		h.disk = &disk{Memory: kv.NewMemory()}
		sources := append(slices.Clone(s.backups), s.archives[0])
		index := s.random.IntN(len(sources))
		override = s.newOverride(sources[index])
		override.IsArchive = index == len(s.backups)
	}
	s.startHost(h)
	err := h.node.ForceQuorum(override)
	assertTrue(err == nil, "force a quorum on %s: %v", h.self.Name, err)
	h.node = nil
}

func (s *restoreSchedule) restoreExchange() {
	order := s.random.Perm(len(s.hosts))
	chosen, stray := s.hosts[order[0]], s.hosts[order[1]]
	s.forceQuorum(chosen, s.random.IntN(3) > 0)
	s.clock += s.random.Uint64N(100)
	s.forceQuorum(stray, s.random.IntN(2) == 0)
	strayDisk := stray.disk
	for _, index := range order[1:] {
		s.hosts[index].disk = &disk{Memory: kv.NewMemory()}
	}
	isFinished := func() bool { return chosen.node == nil || chosen.node.GetStatus().Origin == nil }
	for interruptionCount := s.random.IntN(3); ; interruptionCount-- {
		s.startHost(chosen)
		if interruptionCount > 0 {
			s.runTicks(s.random.IntN(30))
			s.eventCounts["interrupted restore"]++
		} else if s.runUntil("the roll forward", isFinished); chosen.node != nil {
			break
		}
		// A clock that is behind an earlier restore's abandons this one, until the operator repeats it.
		isRepeated := chosen.node == nil || s.random.IntN(2) == 0
		s.stopHosts()
		if isRepeated {
			s.eventCounts["repeated restore"]++
			s.forceQuorum(chosen, true)
		}
	}
	s.startStoppedHosts()
	s.runHealthyPeriod()
	if s.random.IntN(2) == 0 {
		s.startStrayRestore(stray, strayDisk)
	}
}

func (s *restoreSchedule) startStrayRestore(stray *restoreHost, strayDisk *disk) {
	s.eventCounts["abandoned restore"]++
	stray.node = nil
	s.runUntil("another leader", func() bool { return s.findLeader() != nil })
	stray.disk = strayDisk
	for range 2 {
		s.startHost(stray)
		s.runUntil("the stray restore to stop", func() bool { return stray.node == nil })
		for _, h := range s.hosts {
			assertTrue(h == stray || h.node != nil, "the stray restore stopped %s", h.self.Name)
		}
	}
	stray.disk = &disk{Memory: kv.NewMemory()}
	s.startHost(stray)
}

func (s *restoreSchedule) runEpisodes() {
	s.startStoppedHosts()
	for range restoreEpisodeCount {
		s.runUntil("a healthy exchange", s.isSettled)
		s.saveImages()
		s.runHealthyPeriod()
		s.stopHosts()
		if s.random.IntN(4) > 0 {
			s.runOldDisks()
		}
		s.restoreExchange()
	}
}

func TestRestoreSchedules(t *testing.T) {
	eventCounts := map[string]int{}
	// A restore schedule has several restores, and does not count toward the schedules of TestSchedules.
	for seed := *firstSeed; seed < *firstSeed+min(*scheduleCount, 200); seed++ {
		s := newRestoreSchedule(seed)
		require.NoError(t, catchViolation(s.runEpisodes), "seed %d", seed)
		for event, count := range s.eventCounts {
			eventCounts[event] += count
		}
	}
	t.Log(eventCounts)
	if *scheduleCount >= 100 {
		require.Len(t, eventCounts, 5)
	}
}

// A crash can leave a restore's acknowledged command in the log alone, which AmendRestore discards.
func TestAmendRestoreFirstAppliesTheLog(t *testing.T) {
	unappliedCount := 0
	for seed := range uint64(10) {
		s := newRestoreSchedule(seed)
		s.startStoppedHosts()
		s.runUntil("a healthy exchange", s.isSettled)
		s.stopHosts()
		h := s.hosts[0]
		s.forceQuorum(h, true)
		s.isStorageRunning = false
		s.startHost(h)
		s.runUntil("a leader", func() bool { return h.node.GetStatus().IsLeader })
		command := s.commitCommand(h)
		s.stopHosts()
		if core.NewStateReader(h.disk).Get(commandsKey) == nil {
			unappliedCount++
		}
		s.startHost(h)
		h.node.AmendRestore(func(state kv.ReadWriter) []protocol.Node {
			state.Set(commandsKey, slices.Concat(state.Get(commandsKey), []byte("amended")))
			return s.members
		})
		s.stopHosts()
		s.startHost(h)
		s.runUntil("a leader", func() bool { return h.node.GetStatus().IsLeader })
		require.Equal(t, append(command, "amended"...), core.NewStateReader(h.disk).Get(commandsKey), "seed %d", seed)
	}
	require.Positive(t, unappliedCount)
}
