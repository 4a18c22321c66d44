package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// destructionSchedule is a random run in which a power loss destroys hosts for good.
type destructionSchedule struct{ *schedule }

// run destroys as many hosts as the assumption allows, and lets an operator declare them lost while
// the other faults go on. In half of the runs they are only cut off, and return after that.
func (s destructionSchedule) run() {
	s.membershipRate = 0
	s.rollbackRate = 0
	for s.isFaulty = true; s.round < faultyRoundCount/2; {
		s.injectFaults()
		s.runRound()
	}
	isOnlyCutOff := s.drawEvent(0.5)
	allHosts := s.hosts
	var lostNames []string
	budget := (s.size - 1) / 2
	for _, h := range allHosts {
		if h.isStale {
			budget--
		}
	}
	s.hosts = nil
	for _, index := range s.random.Perm(len(allHosts)) {
		h := allHosts[index]
		switch {
		case budget > 0 && (len(lostNames) == 0 || s.drawEvent(0.5)):
			budget--
			lostNames = append(lostNames, h.self.Name)
			if !isOnlyCutOff {
				s.crashHost(h)
			}
			continue
		case budget > 0:
			budget--
			s.replaceDisk(h, kv.NewMemory())
		default:
			s.crashHost(h)
		}
		s.hosts = append(s.hosts, h)
	}
	// Another power loss can erase a declaration before its removal is applied everywhere.
	needsOperator := func(member protocol.Node) bool {
		node := s.byName[member.Name].node
		return slices.Contains(lostNames, member.Name) || node == nil || !node.GetStatus().IsRecovered ||
			slices.ContainsFunc(
				node.GetStatus().Members,
				func(known protocol.Node) bool { return slices.Contains(lostNames, known.Name) },
			)
	}
	for slices.ContainsFunc(s.history.members, needsOperator) {
		assertTrue(s.round < faultyRoundCount+maxHealthyRoundCount, "%v were not removed", lostNames)
		s.isFaulty = s.round < faultyRoundCount
		if s.isFaulty {
			s.injectFaults()
		} else {
			clear(s.blockedLinks)
		}
		s.runRound()
		if s.declareLost(lostNames) && isOnlyCutOff {
			s.hosts = allHosts
		}
	}
	s.round = min(s.round, faultyRoundCount)
	s.runToConvergence()
}

// declareLost is the operator, who removes the hosts in the ordinary way if there is a leader.
func (s destructionSchedule) declareLost(names []string) (isAccepted bool) {
	h := chooseFrom(s.random, s.hosts...)
	if h.node == nil || len(names) == 0 {
		return false
	}
	s.runOnHost(h, func() {
		if h.node.GetStatus().IsLeader {
			h.node.RemoveMember(chooseFrom(s.random, names...), "", func(error) {})
		} else if !slices.Contains(names, h.self.Name) && len(h.node.GetStatus().MissingVoters) > 0 && h.node.DeclareLost(names, "operator") == nil {
			isAccepted = true
			s.recordEvent("declared lost", h)
		}
	})
	return isAccepted
}

func TestSchedulesWithDestroyedHosts(t *testing.T) {
	eventCounts := runSchedules(t, func(s *schedule) { destructionSchedule{s}.run() })
	if *scheduleCount >= 100 {
		require.Positive(t, eventCounts["declared lost"])
	}
}

func (s script) restartHosts(numbers ...int) {
	for _, number := range numbers {
		s.crashHost(s.hosts[number-1])
		s.startHost(s.hosts[number-1])
	}
}

func (s script) declareLostAt(number int, lostNumbers ...int) (err error) {
	var names []string
	for _, lostNumber := range lostNumbers {
		names = append(names, makeMember(lostNumber).Name)
	}
	h := s.hosts[number-1]
	s.runOnHost(h, func() { err = h.node.DeclareLost(names, "operator") })
	return err
}

// The command is on hosts 1, 2 and 3. Host 1 is destroyed and host 2 loses its disk.
func TestDeclarationKeepsACommandThatOneGoodDiskHolds(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.proposeAt(1)
		s.deliverRoundTrip(1, 2, 3)
		require.Len(t, s.history.appliedIDs, 1)
		s.dropPackets()
		s.restartEmpty(2)
		s.restartHosts(3, 4, 5)
		s.runTicks(100, 2, 4, 5)
		require.Equal(t, []string{"coordinator-1", "coordinator-3"}, s.hosts[3].node.GetStatus().MissingVoters)
		require.ErrorContains(t, s.declareLostAt(4, 1), "coordinator-3 does not answer either")
		require.ErrorContains(t, s.declareLostAt(4, 1, 3), "no majority")
		require.ErrorContains(t, s.declareLostAt(4, 5), "is not among")

		s.runTicks(100, 2, 3, 4, 5)
		require.False(t, s.isRecovered(4))
		require.NoError(t, s.declareLostAt(4, 1))
		s.runTicks(100, 2, 3, 4, 5)
		require.Len(t, s.history.members, 4)
		for number := 2; number <= 5; number++ {
			require.True(t, s.hasEveryCommand(number))
		}
	})
}

// Host 1 still leads behind a partition, with host 2's forgotten acknowledgement of a command.
// Host 3 must not complete that quorum after it has answered host 2's poll.
func TestVoterThatIsWronglyDeclaredLostCommitsNothing(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.proposeAt(1)
		s.deliverRoundTrip(1, 2)
		delayedEntry := s.takePackets([]int{1}, []int{3})
		s.dropPackets()
		s.restartEmpty(2)
		for range 60 {
			s.runOnHost(s.hosts[1], s.hosts[1].node.Tick)
			s.deliverAmong(2, 3, 4, 5)
		}
		require.NoError(t, s.declareLostAt(2, 1))
		s.deliverAmong(2, 3, 4, 5)
		require.True(t, s.isRecovered(2))
		s.deliverPackets(delayedEntry)
		s.deliverFrom(3, 1)
		require.Empty(t, s.history.appliedIDs)
	})
}

// See journal/bugs/recovery/declare-lost-stale-authorization.md.
func TestEveryReplicaSyncsTheStateOfASelectedCommand(t *testing.T) {
	for _, needsSync := range []bool{false, true} {
		runScript(t, 3, func(s script) {
			for _, h := range s.hosts {
				h.needsSync = needsSync
			}
			s.proposeAt(1)
			s.runTicks(10, 1, 2, 3)
			require.Len(t, s.history.appliedIDs, 1)
			for index, h := range s.hosts {
				require.True(t, s.hasEveryCommand(index+1))
				require.Equal(t, needsSync, len(h.disk.undoRecords) == 0, h.self.Name)
			}
		})
	}
}

func TestRemovalNamesTheOperatorWhoDeclaredTheLossAtAnyVoter(t *testing.T) {
	for number := 2; number <= 5; number++ {
		runScript(t, 5, func(s script) {
			s.dropPackets()
			s.restartHosts(2, 3, 4, 5)
			s.runTicks(100, 2, 3, 4, 5)
			require.NoError(t, s.declareLostAt(number, 1))
			s.runTicks(200, 2, 3, 4, 5)
			require.Len(t, s.history.members, 4)
			require.Equal(t, "operator", s.history.operator)
		})
	}
}
