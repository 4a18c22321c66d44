package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// addVoters gives a vote to one more coordinator and storage node, and waits until each coordinator has recorded that.
func (s *schedule) addVoters() {
	added, addedArchive := s.addHost(), s.addArchive()
	lacksRecord := func(h *host) bool {
		return !slices.Contains(h.voterRecord.Voters, added.self.Name) ||
			!slices.Contains(h.voterRecord.Voters, addedArchive.self.Name)
	}
	for maxRound := s.round + maxHealthyRoundCount; slices.ContainsFunc(s.hosts, lacksRecord); s.runRound() {
		assertTrue(s.round < maxRound, "%s got no vote", added.self.Name)
		for _, h := range s.hosts {
			if h.node == nil {
				continue
			}
			if s.drawEvent(0.1) {
				h.backups = append(h.backups, h.disk.Clone())
				a := s.archives[slices.Index(s.hosts, h)]
				a.backups = append(a.backups, a.disk)
			}
			if !h.node.GetStatus().IsLeader || !s.drawEvent(0.2) {
				continue
			}
			s.runOnHost(h, func() {
				h.node.AddMember(added.self, "", func(error) {})
				nodes := protocol.MergeNodes(listStorageNodes(h.getState()), []protocol.Node{addedArchive.self})
				s.proposeStorageNodes(h, nodes)
			})
		}
	}
}

// runWithGrowth grows one host to three or five. After a power cut, a minority of the hosts start first, with empty
// disks or those of any earlier membership.
func (s *schedule) runWithGrowth() {
	s.protectedTier, s.hasOldDisks, s.silentNodeTimeout = protocol.RoleCoordinator, true, 0
	s.rollbackRate, s.membershipRate = 0, 0
	s.hosts, s.archives, s.size = s.hosts[:1], s.archives[:1], chooseFrom(s.random, 3, 5)
	s.foundingArchives, s.history.members = s.foundingArchives[:1], s.history.members[:1]
	s.hosts[0].genesis, s.byName = s.history.members, map[string]*host{s.hosts[0].self.Name: s.hosts[0]}
	// A sole voter commits at once, so no learner could catch up with a log of a few entries.
	retainedEntryCount, retainedSize := s.retainedEntryCount, s.retainedSize
	s.retainedEntryCount, s.retainedSize = 1000, 0
	s.waitForConvergence()
	s.hosts[0].backups, s.archives[0].backups = []*kv.Memory{s.hosts[0].disk.Clone()}, []archiveDisk{s.archives[0].disk}
	for len(s.hosts) < s.size {
		s.addVoters()
	}
	s.cutPower()
	s.retainedEntryCount, s.retainedSize = retainedEntryCount, retainedSize
	oldCount := 1 + s.random.IntN(s.size/2)
	for index, h := range s.hosts {
		a := s.archives[index]
		if index >= oldCount {
			round := s.round + s.random.IntN(faultyRoundCount/4)
			s.stoppedUntil[h.self.Name], s.stoppedUntil[a.self.Name] = round, round
			continue
		}
		s.replaceDisk(h, chooseFrom(s.random, append(h.backups, kv.NewMemory())...).Clone())
		s.replaceArchiveDisk(a, chooseFrom(s.random, append(a.backups, archiveDisk{})...))
	}
	s.runFaultyRounds(faultyRoundCount / 2)
	s.endFaults()
	s.waitForConvergence()
	s.checkFinalStates()
}

func TestSchedulesWithGrowth(t *testing.T) { runSchedules(t, (*schedule).runWithGrowth) }

// growFromOneHost returns a function that rolls host 1 and storage node 1 back to the time when they were alone.
func (s script) growFromOneHost() (rollBack func()) {
	s.runOnHost(s.hosts[0], func() { s.proposeStorageNodes(s.hosts[0], s.foundingArchives[:1]) })
	s.runTicks(100, 1)
	require.Len(s.t, s.hosts[0].node.GetStatus().ArchiveVoters, 1)
	rollBack = s.saveDisks(1, 101)
	s.runOnHost(s.hosts[0], func() { s.proposeStorageNodes(s.hosts[0], s.foundingArchives) })
	for range 2 {
		s.runTicks(100, []int{1, 2}[:len(s.hosts)]...)
		added := s.addHost()
		s.startHost(added)
		s.runOnHost(s.hosts[0], func() { s.hosts[0].node.AddMember(added.self, "", func(error) {}) })
	}
	require.True(s.t, s.tryService(1, 2, 3))
	s.runTicks(50, 1, 2, 3)
	require.Empty(s.t, s.hosts[0].node.GetStatus().Learners)
	return rollBack
}

func TestHostWithDisksFromBeforeTheGrowthBeginsNoEpoch(t *testing.T) {
	runScript(t, 1, func(s script) {
		s.growFromOneHost()()
		s.restartHosts(2, 3, 102, 103)
		require.False(t, s.withArchives(101).tryService(1))
		require.Contains(t, s.hosts[0].node.GetStatus().Obstacle, "change of the voters")
		require.True(t, s.tryService(1, 2, 3))
	})
}

// Host 2 is intact, but its log is from when there were three voters, of which the other two have lost their disks.
func TestCandidateHeedsTheChangeOfVotersThatAnotherHasRecorded(t *testing.T) {
	runScript(t, 1, func(s script) {
		rollBack := s.saveDisks(1, 101, 102, 103)
		for number := 2; number <= 5; number++ {
			added := s.addHost()
			s.startHost(added)
			s.runOnHost(s.hosts[0], func() { s.hosts[0].node.AddMember(added.self, "", func(error) {}) })
			s.runTicks(100, [][]int{{1, 2}, {1, 2, 3}, {1, 3, 4}, {1, 3, 4, 5}}[number-2]...)
		}
		require.True(t, s.tryService(1, 3, 4, 5))
		rollBack()
		s.restartHosts(2)
		s.restartEmpty(3)
		require.False(t, s.tryService(1, 2, 3))
		require.Contains(t, s.hosts[1].node.GetStatus().Obstacle, "coordinator-1 records a change of the voters")
		require.True(t, s.tryService(1, 2, 3, 4, 5))
	})
}

// The profile is rolled back too, so nothing on host 1 tells it from an alliance that has never grown.
func TestLaterEpochReplacesNoLogWithAnAcknowledgedEntryThatItLacks(t *testing.T) {
	for _, source := range [][]int{{1, 2, 3}, {2, 3}} {
		runScript(t, 1, func(s script) {
			rollBack := s.growFromOneHost()
			s.hosts[0].voterRecord = core.VoterRecord{}
			rollBack()
			s.restartHosts(2, 3)
			s.withArchives(101).runTicks(changeTickCount, 1)
			require.Greater(t, s.getEpoch(1), s.getEpoch(2))
			s.dropPackets()
			s.runTicks(changeTickCount, source...)
			require.Zero(t, s.eventCounts["log moved aside"]+s.eventCounts["archive moved aside"])
			require.Contains(t, s.hosts[1].node.GetStatus().Obstacle, "lacks acknowledged changes")
			if len(source) == 3 {
				require.NotEmpty(t, s.hosts[0].node.GetStatus().Witness)
			}
			s.dropPackets()
			s.restartEmpty(1)
			s.restartEmpty(101)
			require.True(t, s.tryService(1, 2, 3))
		})
	}
}
