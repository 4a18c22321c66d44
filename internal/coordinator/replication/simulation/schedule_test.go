package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	faultyRoundCount = 800
	// maxHealthyRoundCount bounds the time to converge once the faults end.
	maxHealthyRoundCount = 2000
	maxHostCount         = 9
)

// schedule is one random run. In each round, every host receives its messages and ticks.
// Each schedule draws its own rates, so that some concentrate on one kind of fault.
type schedule struct {
	*cluster
	size                                                  int
	lossRate, delayRate, crashRate, partitionRate         float64
	rollbackRate, membershipRate, commandRate, returnRate float64
	maxDelay                                              int
	// protectedTier keeps a majority of intact disks. Without one, or with a timeout, a faulty disk is always empty.
	protectedTier protocol.Role
	hasOldDisks   bool

	round    int
	isFaulty bool
	inFlight map[int][]packet
	// blockedLinks holds sender and receiver names.
	blockedLinks map[[2]string]bool
	// These hold a round for each name.
	pausedUntil, stoppedUntil map[string]int
	// beforeRound, if set, adds events to each round.
	beforeRound func()
}

func chooseFrom[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func newSchedule(seed uint64, newWorkload func(seed uint64) workload) *schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	size := chooseFrom(random, 1, 3, 3, 3, 3, 5, 5, 5, 5)
	s := &schedule{
		cluster: newCluster(seed, size, chooseFrom(random, 1, 2, 3, 3, 3, 3, 5, 5), newWorkload),
		size:    size,
		lossRate: chooseFrom(
			random,
			0,
			0.01,
			0.08,
		),
		delayRate:      chooseFrom(random, 0.01, 0.05, 0.2),
		maxDelay:       chooseFrom(random, 4, 20, 100),
		crashRate:      chooseFrom(random, 0.005, 0.02, 0.05),
		partitionRate:  chooseFrom(random, 0, 0.02, 0.05),
		rollbackRate:   chooseFrom(random, 0, 0.5, 1),
		membershipRate: chooseFrom(random, 0, 0.02, 0.1),
		commandRate:    chooseFrom(random, 0.1, 0.4, 0.6),
		returnRate:     chooseFrom(random, 0.05, 0.5),
		inFlight:       map[int][]packet{},
		blockedLinks:   map[[2]string]bool{},
		pausedUntil:    map[string]int{},
		stoppedUntil:   map[string]int{},
	}
	s.interruptsFlushes = random.IntN(2) == 0
	if seed%4 != 0 {
		s.syncRandom = rand.New(rand.NewPCG(seed, 3))
	}
	s.retainedEntryCount, s.chunkSize = chooseFrom[uint64](random, 1, 8, 1000), chooseFrom(random, 2<<10, 8<<10, 1<<20)
	s.retainedSize = chooseFrom[uint64](random, 0, 4<<10, 64<<10)
	s.protectedTier = chooseFrom(random, protocol.RoleCoordinator, protocol.RoleStorage, protocol.RoleStorage, "")
	s.hasOldDisks = s.protectedTier != "" && random.IntN(3) > 0
	if !s.hasOldDisks {
		s.silentNodeTimeout = chooseFrom(random, 0, 10*core.TickInterval)
	}
	return s
}

// catchViolation converts the panic of a failed check, or of the product, to an error.
func catchViolation(run func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
			if *isTracing {
				debug.PrintStack()
			}
		}
	}()
	run()
	return nil
}

func (s *schedule) runToConvergence() {
	s.runFaultyRounds(faultyRoundCount - s.round)
	s.endFaults()
	s.waitForConvergence()
	s.checkFinalStates()
}

func (s *schedule) runFaultyRounds(roundCount int) {
	s.isFaulty = true
	for range roundCount {
		s.injectFaults()
		s.runRound()
	}
}

func (s *schedule) endFaults() {
	s.isFaulty = false
	clear(s.blockedLinks)
	for _, h := range s.hosts {
		h.disk.writesUntilFailure = 0
	}
}

func (s *schedule) waitForConvergence() {
	startRound, minStepCount := s.round, s.history.maxStepCount+3
	isBehind := func(member protocol.Node) bool {
		h := s.byName[member.Name]
		return h.node == nil || !h.node.GetStatus().IsRecovered ||
			readProgress(h.getState()).stepCount < minStepCount ||
			(h.node.GetStatus().Leader.Name != "" && h.agreedIndex < minStepCount)
	}
	for uint64(len(s.history.acknowledged)) < minStepCount || slices.ContainsFunc(s.history.members, isBehind) ||
		slices.ContainsFunc(s.archives, func(a *archiveHost) bool { return a.isStale }) {
		if s.round >= startRound+maxHealthyRoundCount/10 && s.needsRestore() {
			s.eventCounts["restore needed"]++
			break
		}
		assertTrue(
			s.round < startRound+maxHealthyRoundCount,
			"the members did not converge after the faults ended",
		)
		s.runRound()
	}
}

// needsRestore reports that a coordinator advises a restore, and that neither tier of its voters has a majority of
// intact disks. Only then may a schedule end without converging.
func (s *schedule) needsRestore() bool {
	if s.protectedTier != "" || len(s.history.acknowledged) == 0 {
		return false
	}
	return slices.ContainsFunc(s.hosts, func(h *host) bool {
		if h.node == nil {
			return false
		}
		status := h.node.GetStatus()
		coordinators := slices.DeleteFunc(protocol.ListNames(status.Members), func(name string) bool {
			return slices.Contains(status.Learners, name)
		})
		// An epoch change counts these, even if they are unapplied.
		archives := h.node.GetLastMembership().Archives
		if archives == nil { // The log holds only the genesis.
			archives = s.foundingArchives
		}
		// A replacement may remove a voter before it adds one. Any further removal excuses nothing.
		return strings.Contains(status.Obstacle, "cirrus alliance restore") &&
			len(coordinators) >= s.size && len(archives) >= len(s.foundingArchives)-1 &&
			!s.hasIntactMajority(coordinators) && !s.hasIntactMajority(protocol.ListNames(archives))
	})
}

func (s *schedule) hasIntactMajority(voters []string) bool {
	staleCount := 0
	for _, name := range voters {
		if a := s.findArchive(name); a != nil && a.isStale || a == nil && s.byName[name].isStale {
			staleCount++
		}
	}
	return 2*staleCount < len(voters)
}

func (s *schedule) checkFinalStates() {
	newest := s.hosts[0].getState()
	for _, h := range s.hosts {
		s.history.checkState(h.getState())
		if readProgress(h.getState()).stepCount > readProgress(newest).stepCount {
			newest = h.getState()
		}
		if h.node != nil {
			h.node.Close()
			assertTrue(h.disk.openSnapshotCount == 0, "%s leaked %d snapshots", h.self.Name, h.disk.openSnapshotCount)
		}
	}
	if readProgress(newest).stepCount > 0 {
		err := s.workload.checkInvariants(newest)
		assertTrue(err == nil, "invariant violated: %v", err)
	}
	s.eventCounts["command committed"] = len(s.history.appliedIDs)
	epochs := map[uint64]bool{}
	for term := range s.history.leaderIncarnations {
		epochs[recovery.GetEpoch(term)] = true
	}
	s.eventCounts["epoch led"] = len(epochs)
	s.eventCounts["step acknowledged"] = len(s.history.acknowledged)
	s.eventCounts["leader elected"] = len(s.history.leaderIncarnations)
}

func (s *schedule) drawEvent(probability float64) bool { return s.random.Float64() < probability }

func (s *schedule) drawFault(probability float64) bool { return s.isFaulty && s.drawEvent(probability) }

func (s *schedule) runRound() {
	s.round++
	if s.beforeRound != nil {
		s.beforeRound()
	}
	arrived := s.inFlight[s.round]
	delete(s.inFlight, s.round)
	for _, h := range s.hosts {
		if h.node == nil && s.round >= s.stoppedUntil[h.self.Name] && s.drawEvent(s.returnRate) {
			s.startHost(h)
		}
		if h.node != nil && s.round >= s.pausedUntil[h.self.Name] {
			s.runOnHost(h, func() { s.runProcess(h, arrived) })
		}
	}
	for _, a := range s.archives {
		if a.acceptor == nil && s.round >= s.stoppedUntil[a.self.Name] && s.drawEvent(s.returnRate) {
			s.startArchive(a)
		}
		if a.acceptor != nil && s.round >= s.pausedUntil[a.self.Name] {
			for _, received := range s.filterPackets(arrived, a.self) {
				received.call()
			}
			s.tickArchive(a, s.hosts)
			if s.random.IntN(2) == 0 {
				s.fetchRelayedFrame(a, chooseFrom(s.random, s.hosts...))
			}
		}
	}
	for _, sent := range s.outbox {
		if !s.drawFault(s.lossRate) {
			s.schedulePacket(sent)
		}
		if s.drawFault(s.delayRate / 4) {
			s.schedulePacket(sent)
		}
	}
	s.outbox = s.outbox[:0]
}

func (s *schedule) schedulePacket(sent packet) {
	round := max(s.round+1, s.pausedUntil[sent.to])
	if s.drawFault(s.delayRate) {
		round += s.random.IntN(s.maxDelay)
	}
	s.inFlight[round] = append(s.inFlight[round], sent)
}

func (s *schedule) runProcess(h *host, arrived []packet) {
	if h.node.GetStatus().IsLeader {
		s.submitRequests(h)
	}
	for _, received := range s.filterPackets(arrived, h.self) {
		s.deliverPacket(h, received)
	}
	for range 1 + s.random.IntN(4) {
		h.tickNode()
	}
	assertTrue(h.node.GetStatus().Witness == "", "%s lacks an acknowledged entry", h.self.Name)
}

func (s *schedule) filterPackets(arrived []packet, receiver protocol.Node) (packets []packet) {
	for _, received := range arrived {
		if received.to == receiver.Address && !s.blockedLinks[[2]string{received.message.From.Name, received.to}] {
			packets = append(packets, received)
		}
	}
	return packets
}

func (s *schedule) deliverPacket(h *host, received packet) {
	chunk := received.message.CopyChunk
	if chunk != nil && chunk.State != nil && chunk.State.IsLast && s.drawFault(0.2) {
		s.recordEvent("write failure during snapshot installation", h.self)
		h.disk.writesUntilFailure = 1 + s.random.IntN(2)
	}
	s.receivePacket(received)
	if s.drawEvent(0.2) {
		h.node.Flush()
	}
}

func (s *schedule) submitRequests(leader *host) {
	for s.drawEvent(s.commandRate) {
		s.proposeCommand(leader)
	}
	if s.drawEvent(0.2) {
		s.requestRead(leader)
	}
	if s.drawFault(s.membershipRate) {
		s.changeMembership(leader)
	}
	if s.drawFault(s.membershipRate / 2) {
		s.changeStorageNodes(leader)
	}
}

// changeStorageNodes adds, removes or replaces one, once the voters have followed the last change.
func (s *schedule) changeStorageNodes(leader *host) {
	nodes := listStorageNodes(leader.getState())
	if !slices.Equal(nodes, leader.node.GetStatus().ArchiveVoters) || len(s.archives) == maxHostCount {
		return
	}
	count := len(nodes)
	if count == len(s.foundingArchives) {
		nodes = append(nodes, s.addArchive().self)
	}
	if count > len(s.foundingArchives) || s.drawEvent(0.5) && s.protectedTier != protocol.RoleStorage {
		index := s.random.IntN(count)
		nodes = slices.Delete(nodes, index, index+1)
	}
	s.recordEvent("storage nodes changed", leader.self)
	s.proposeStorageNodes(leader, nodes)
}

// changeMembership keeps between size and size+1 voters.
func (s *schedule) changeMembership(leader *host) {
	status := leader.node.GetStatus()
	recordSuccess := func(event string) func(error) {
		return func(err error) {
			if err == nil {
				s.recordEvent(event, leader.self)
			}
		}
	}
	if len(status.Members) == s.size && len(s.hosts) < maxHostCount {
		leader.node.AddMember(s.addHost().self, "", recordSuccess("member added"))
	} else if name := chooseFrom(s.random, status.Members...).Name; len(status.Members)-len(status.Learners) > s.size || slices.Contains(status.Learners, name) {
		leader.node.RemoveMember(name, "", recordSuccess("member removed"))
	}
}

func (s *schedule) injectFaults() {
	h, a := chooseFrom(s.random, s.hosts...), chooseFrom(s.random, s.archives...)
	switch {
	case s.drawEvent(s.partitionRate):
		s.drawPartition()
	case s.drawEvent(s.crashRate / 20):
		s.recordEvent("power loss on every host", h.self)
		for _, h := range s.hosts {
			s.crashAndRollBack(h)
		}
		for _, a := range s.archives {
			s.crashAndRollBackArchive(a)
		}
	case s.drawEvent(s.crashRate / 10):
		s.recordEvent("power loss on every coordinator", h.self)
		for _, h := range s.hosts {
			s.crashAndRollBack(h)
		}
	case s.drawEvent(s.crashRate / 2):
		s.crashAndRollBackArchive(a)
	case s.drawEvent(s.crashRate):
		s.crashAndRollBack(h)
	case s.drawEvent(s.crashRate / 2):
		h.disk.writesUntilFailure = 1 + s.random.IntN(6)
	case s.drawEvent(s.crashRate):
		s.recordEvent("pause", h.self)
		s.pausedUntil[h.self.Name] = s.round + s.random.IntN(60)
	case s.drawEvent(s.crashRate / 2):
		s.recordEvent("pause", a.self)
		s.pausedUntil[a.self.Name] = s.round + s.random.IntN(60)
	case s.drawEvent(0.05):
		h.backups = append(h.backups, h.disk.Clone())
		a.backups = append(a.backups, a.disk)
	case h.node != nil && s.drawEvent(0.1):
		s.runOnHost(h, func() { s.imitateDriver(h) })
	}
}

// imitateDriver makes one of the calls that the product's driver makes on its own.
func (s *schedule) imitateDriver(h *host) {
	switch s.random.IntN(5) {
	case 3:
		if s.drawEvent(0.3) {
			h.node.EndEpoch()
		}
	case 4:
		if !s.hasOldDisks && declareSilentNodesLost(h) == nil {
			s.recordEvent("nodes declared lost", h.self)
		}
	case 0:
		h.node.TransferLeadership()
	case 1:
		h.node.ReportDisconnect(h.node.GetStatus().Leader.Name)
	default:
		receiver := chooseFrom(s.random, s.hosts...).self
		if keepalive := h.node.MakeKeepalives()[receiver]; keepalive != nil {
			s.sendMessage(receiver, keepalive)
		}
	}
}

// drawPartition heals the network, or blocks random links in one direction or both.
func (s *schedule) drawPartition() {
	clear(s.blockedLinks)
	probability := chooseFrom(s.random, 0, 0, 0.1, 0.3)
	isSymmetric := s.drawEvent(0.5)
	var names []string
	for _, h := range s.hosts {
		names = append(names, h.self.Name)
	}
	for _, a := range s.archives {
		names = append(names, a.self.Name)
	}
	// Two sides let an old epoch run beside a new one.
	isLeft := map[string]bool{}
	if s.drawEvent(0.3) {
		for _, name := range names {
			isLeft[name] = s.drawEvent(0.3)
		}
	}
	for _, from := range names {
		for _, to := range names {
			if isLeft[from] != isLeft[to] || s.drawEvent(probability) {
				s.blockedLinks[[2]string{from, to}] = true
				s.blockedLinks[[2]string{to, from}] = isSymmetric || isLeft[from] != isLeft[to]
			}
		}
	}
}

// declareSilentNodesLost runs the command that the host's status gives.
func declareSilentNodesLost(h *host) error {
	_, names, _ := strings.Cut(strings.TrimSuffix(h.node.GetStatus().Obstacle, "'"), "--name ")
	request := protocol.Declaration{Names: strings.Split(names, ",")}
	authorize := func(kv.Reader) error { return nil }
	request, err := h.node.DeclareLost(request, authorize)
	if err == nil {
		_, err = h.node.DeclareLost(request, authorize)
	}
	return err
}

// keepsIntactMajority reports that a minority of the disks of tier are stale after a disk fault of node.
func (s *schedule) keepsIntactMajority(tier protocol.Role, node protocol.Node) bool {
	staleCount, size := 0, s.size
	switch tier {
	case protocol.RoleCoordinator:
		for _, member := range s.history.members {
			if member == node || s.byName[member.Name].isStale {
				staleCount++
			}
		}
	case protocol.RoleStorage:
		size = len(s.foundingArchives)
		for _, a := range s.archives {
			if a.self == node || a.isStale {
				staleCount++
			}
		}
	}
	return 2*staleCount < size
}

// drawDiskFault keeps the protocol's one assumption: in one tier, at most a minority of the disks are stale.
func (s *schedule) drawDiskFault(node protocol.Node) bool {
	return s.keepsIntactMajority(s.protectedTier, node) && len(s.history.acknowledged) > 0 &&
		s.drawEvent(s.rollbackRate)
}

func (s *schedule) crashAndRollBack(h *host) {
	s.crashHost(h)
	switch {
	case !slices.Contains(s.history.members, h.self) || !s.drawDiskFault(h.self):
	case s.hasOldDisks && len(h.backups) > 0 && s.drawEvent(0.6):
		s.replaceDisk(h, chooseFrom(s.random, h.backups...).Clone())
	default:
		s.replaceDisk(h, kv.NewMemory())
	}
}

func (s *schedule) crashAndRollBackArchive(a *archiveHost) {
	s.crashArchive(a)
	switch {
	case !s.drawDiskFault(a.self):
	case s.hasOldDisks && len(a.backups) > 0 && s.drawEvent(0.6):
		s.replaceArchiveDisk(a, chooseFrom(s.random, a.backups...))
	default:
		s.replaceArchiveDisk(a, archiveDisk{})
	}
}

// runWithDestroyedZone ends the faults with a power cut, from which a minority of each tier never returns.
func (s *schedule) runWithDestroyedZone() {
	s.protectedTier, s.hasOldDisks, s.silentNodeTimeout, s.rollbackRate, s.membershipRate = protocol.RoleStorage, false, 0, 0, 0
	s.runToConvergence()
	for _, h := range s.hosts {
		s.crashHost(h)
	}
	for _, a := range s.archives {
		s.crashArchive(a)
	}
	for _, index := range s.random.Perm(s.size)[:(s.size-1)/2] {
		s.pausedUntil[s.hosts[index].self.Name] = math.MaxInt
	}
	for _, index := range s.random.Perm(len(s.archives))[:(len(s.archives)-1)/2] {
		s.pausedUntil[s.archives[index].self.Name] = math.MaxInt
	}
	minStepCount, maxRound := s.history.maxStepCount+3, s.round+maxHealthyRoundCount
	for uint64(len(s.history.acknowledged)) < minStepCount {
		assertTrue(s.round < maxRound, "the survivors did not serve after the declaration")
		for _, h := range s.hosts {
			if h.node != nil && declareSilentNodesLost(h) == nil {
				s.recordEvent("nodes declared lost", h.self)
			}
		}
		s.runRound()
	}
}
