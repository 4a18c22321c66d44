package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// script delivers messages by hand, for interleavings that random schedules seldom produce.
// Hosts are numbered from 1, and archives from 101.
// A message stays in the outbox until it is delivered or dropped.
type script struct {
	*cluster
	t *testing.T
	// reachableArchives holds the archives that take part in each deliverAmong and runTicks.
	reachableArchives []int
}

// runScript runs steps on a recovered group that host 1 leads.
func runScript(t *testing.T, size int, steps func(s script)) {
	s := script{cluster: newCluster(1, size, 3, newRegisterWorkload), t: t, reachableArchives: []int{101, 102, 103}}
	s.retainedEntryCount = 4
	s.chunkSize = 512
	require.NoError(t, catchViolation(func() {
		var numbers []int
		for index, h := range s.hosts {
			s.startHost(h)
			numbers = append(numbers, index+1)
		}
		for _, a := range s.archives {
			s.startArchive(a)
		}
		s.runTicks(20, numbers...)
		require.True(t, s.isLeader(1))
		steps(s)
	}))
}

func (s script) isLeader(number int) bool { return s.hosts[number-1].node.GetStatus().IsLeader }

func (s script) isRecovered(number int) bool { return s.hosts[number-1].node.GetStatus().IsRecovered }

func (s script) hasEveryCommand(number int) bool {
	return readProgress(s.hosts[number-1].getState()).stepCount == s.history.maxStepCount
}

func (s script) getNumber(name string) int {
	if a := s.findArchive(name); a != nil {
		return slices.Index(s.archives, a) + 101
	}
	return slices.Index(s.hosts, s.byName[name]) + 1
}

// withArchives returns a script in which only the given archives are reachable.
func (s script) withArchives(numbers ...int) script {
	s.reachableArchives = numbers
	return s
}

func (s script) restartHosts(numbers ...int) {
	for _, number := range numbers {
		if number > 100 {
			s.crashArchive(s.archives[number-101])
			s.startArchive(s.archives[number-101])
		} else {
			s.crashHost(s.hosts[number-1])
			s.startHost(s.hosts[number-1])
		}
	}
}

func (s script) takePackets(senders, receivers []int) (taken []packet) {
	s.outbox = slices.DeleteFunc(s.outbox, func(sent packet) bool {
		isTaken := slices.Contains(senders, s.getNumber(sent.message.From.Name)) &&
			slices.Contains(receivers, s.getNumber(sent.to))
		if isTaken {
			taken = append(taken, sent)
		}
		return isTaken
	})
	return taken
}

func (s script) deliverPackets(packets []packet) {
	for _, received := range packets {
		if h := s.byName[received.to]; h == nil {
			received.call()
		} else if h.node != nil {
			s.runOnHost(h, func() { s.receivePacket(received) })
		}
	}
}

// deliverFrom delivers the waiting messages of sender to receivers, but not the responses.
func (s script) deliverFrom(sender int, receivers ...int) {
	s.deliverPackets(s.takePackets([]int{sender}, receivers))
}

func (s script) deliverRoundTrip(sender int, receivers ...int) {
	s.deliverFrom(sender, receivers...)
	s.deliverPackets(s.takePackets(receivers, []int{sender}))
}

// deliverAmong delivers messages between the given hosts until there are no more.
func (s script) deliverAmong(numbers ...int) {
	numbers = slices.Concat(numbers, s.reachableArchives)
	for packets := s.takePackets(numbers, numbers); len(packets) > 0; packets = s.takePackets(numbers, numbers) {
		s.deliverPackets(packets)
	}
}

// runTicks lets time pass on the given hosts, which reach only each other.
func (s script) runTicks(tickCount int, numbers ...int) {
	for range tickCount {
		s.tickHosts(numbers...)
		s.deliverAmong(numbers...)
	}
}

func (s script) tickHosts(numbers ...int) {
	var hosts []*host
	for _, number := range numbers {
		hosts = append(hosts, s.hosts[number-1])
		s.runOnHost(s.hosts[number-1], s.hosts[number-1].tickNode)
	}
	for _, number := range s.reachableArchives {
		s.tickArchive(s.archives[number-101], hosts)
	}
}

// expireExports lets the hosts compact what they have kept for the copies at the start.
func (s script) expireExports(numbers ...int) { s.runTicks(1001, numbers...) }

func (s script) dropPackets() { s.outbox = nil }

func isSyncAnnouncement(sent packet) bool { return sent.message.Synced.Index > 0 }

// dropSyncAnnouncements leaves the followers to learn of a commit from the leader.
func (s script) dropSyncAnnouncements() {
	s.outbox = slices.DeleteFunc(s.outbox, isSyncAnnouncement)
}

func (s script) proposeAt(number int) {
	s.runOnHost(s.hosts[number-1], func() { s.proposeCommand(s.hosts[number-1]) })
}

func (s script) restartEmpty(number int) {
	if number > 100 {
		s.replaceArchiveDisk(s.archives[number-101], archiveDisk{})
	} else {
		s.replaceDisk(s.hosts[number-1], kv.NewMemory())
	}
	s.restartHosts(number)
	if number < 100 {
		s.runOnHost(s.hosts[number-1], s.hosts[number-1].tickNode) // It sends its first polls.
	}
}

// winPreVote leaves the vote requests of candidate in the outbox.
func (s script) winPreVote(candidate int, voters ...int) {
	for _, number := range append(voters, candidate) {
		node := s.hosts[number-1].node
		node.ReportDisconnect(node.GetStatus().Leader.Name)
	}
	hasSent := func(kind raftpb.MessageType) bool {
		return slices.ContainsFunc(s.outbox, func(sent packet) bool {
			return sent.message.Raft.GetType() == kind && s.getNumber(sent.message.From.Name) == candidate
		})
	}
	for tickCount := 0; !hasSent(raftpb.MsgPreVote); tickCount++ {
		require.Less(s.t, tickCount, 1000)
		s.runTicks(1, candidate)
	}
	s.deliverRoundTrip(candidate, voters...)
	require.True(s.t, hasSent(raftpb.MsgVote))
}

// Host 3 votes for 2 and forgets it. A majority that excludes 2 cannot tell 3 of that term.
func TestForgottenVoteBlocksRecoveryFromAMajority(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(100, 1) // The leader steps down.
		s.dropPackets()
		s.winPreVote(2, 3, 4)
		s.deliverRoundTrip(2, 3)
		s.restartEmpty(3)
		s.deliverAmong(1, 3, 4, 5)
		require.False(t, s.isRecovered(3))
	})
}

// Host 3 votes for 2 and forgets it. Host 5 campaigns in the same term.
func TestForgottenVoteIsNotCastAgain(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(100, 1)
		s.dropPackets()
		s.winPreVote(2, 3, 4)
		s.winPreVote(5, 1, 3)
		s.deliverRoundTrip(2, 3)
		s.deliverRoundTrip(5, 1)
		delayed := slices.Concat(s.takePackets([]int{2}, []int{4}), s.takePackets([]int{5}, []int{3}))
		s.dropPackets()
		s.restartEmpty(3)
		s.deliverAmong(1, 2, 3, 4, 5)
		require.False(t, s.isRecovered(3))
		s.deliverPackets(delayed)
		s.deliverAmong(1, 2, 3, 4, 5)
		require.True(t, s.isLeader(2))
		s.runTicks(10, 1, 2, 3, 4, 5)
		require.True(t, s.isRecovered(3))
	})
}

// Host 3's vote for 2 is delayed while both lose their disks, and 2 campaigns for that term again.
func TestDelayedVoteForAnEarlierIncarnationIsIgnored(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.winPreVote(2, 3, 4)
		s.deliverFrom(2, 3)
		delayedVote := s.takePackets([]int{3}, []int{2})
		s.dropPackets()
		s.restartEmpty(2)
		s.restartEmpty(3)
		s.runTicks(10, 1, 2, 3, 4, 5)
		s.runTicks(100, 1)
		s.dropPackets()
		s.winPreVote(2, 3, 4)
		s.winPreVote(5, 1, 3)
		s.deliverAmong(1, 3, 5)
		require.True(t, s.isLeader(5))
		s.deliverRoundTrip(2, 4)
		s.deliverPackets(delayedVote)
	})
}

// A command is committed with host 2's forgotten acknowledgement, and the leader then loses it too.
func TestCommitWithAForgottenAcknowledgementSurvives(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.proposeAt(1)
		s.deliverRoundTrip(1, 2)
		s.restartEmpty(2)
		s.deliverRoundTrip(1, 5)
		require.Len(t, s.history.appliedIDs, 1)
		s.dropPackets()
		s.restartEmpty(1)
		s.deliverAmong(1, 2, 3, 4, 5)
		s.runTicks(500, 1, 2, 3, 4, 5)
		require.True(t, s.hasEveryCommand(2))
	})
}

func TestDeposedLeaderGrantsNoBarrier(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.runTicks(50, 2, 3)
		s.proposeAt(2)
		s.deliverAmong(2, 3)
		s.dropPackets()
		s.restartEmpty(3)
		s.runTicks(100, 1, 3)
		require.False(t, s.isRecovered(3))
	})
}

// The source's snapshot expires after the first chunk, and its state changes before the second.
func TestCopyRestartsWhenTheSourceChangesItsSnapshot(t *testing.T) {
	runScript(t, 3, func(s script) {
		commitCommands := func() {
			for range 50 {
				s.proposeAt(1)
				s.runTicks(30, 1, 2)
			}
		}
		commitCommands()
		s.dropPackets()
		s.restartEmpty(3)
		s.deliverFrom(3, 1)
		s.deliverAmong(1, 2)
		s.deliverRoundTrip(1, 3)
		s.deliverFrom(1, 3)
		require.Zero(t, s.eventCounts["snapshot installed"])
		commitCommands()
		s.runTicks(20, 1, 2, 3)
		require.True(t, s.hasEveryCommand(3))
	})
}

func TestDeposedLeaderServesNoRead(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.runTicks(50, 2, 3)
		s.proposeAt(2)
		s.deliverAmong(2, 3)
		require.False(t, s.hasEveryCommand(1))
		s.dropPackets()
		s.runOnHost(s.hosts[0], func() { s.requestRead(s.hosts[0]) })
		s.runTicks(10, 1, 2, 3)
		require.Zero(t, s.eventCounts["linearizable read"])
	})
}

// No barrier can be committed without host 3, so it must catch up without one.
func TestLaggingFollowerCopiesTheStateWhileTheQuorumNeedsIt(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.expireExports(1, 2, 3)
		for range 50 {
			s.proposeAt(1)
			s.runTicks(1, 1, 2)
		}
		s.dropPackets()
		s.proposeAt(1)
		s.runTicks(20, 1, 3)
		require.Equal(t, 1, s.eventCounts["snapshot installed"])
		require.Len(t, s.history.appliedIDs, 51)
		require.True(t, s.hasEveryCommand(3))
	})
}

// Host 2 commits its own removal, which it inherited, and then holds an entry that host 1 loses.
func TestSoleSurvivorLearnsOfTheRemovalFromTheFormerMember(t *testing.T) {
	runScript(t, 2, func(s script) {
		survivor := s.hosts[0]
		s.runOnHost(survivor, func() { survivor.node.RemoveMember(s.hosts[1].self.Name, "", func(error) {}) })
		s.deliverFrom(1, 2)
		s.runTicks(100, 1)
		s.dropPackets()
		s.winPreVote(2, 1)
		s.deliverRoundTrip(2, 1)
		s.deliverRoundTrip(2, 1)
		require.Len(t, s.hosts[1].node.GetStatus().Members, 1)
		s.dropPackets()

		s.winPreVote(1, 2)
		s.deliverFrom(1, 2)
		syncedContent := survivor.disk.Clone()
		s.deliverFrom(2, 1)
		delayedEntry := s.takePackets([]int{1}, []int{2})
		s.replaceDisk(survivor, syncedContent) // It sent its first entry as leader before the sync.
		s.startHost(survivor)
		s.deliverAmong(1, 2)
		s.deliverPackets(delayedEntry)
		require.True(t, s.tryService(1, 2))
	})
}

func TestReadsFinishAfterTheOnlyFollowerIsRemoved(t *testing.T) {
	runScript(t, 2, func(s script) {
		leader := s.hosts[0]
		s.runOnHost(leader, func() { leader.node.RemoveMember(s.hosts[1].self.Name, "", func(error) {}) })
		s.runOnHost(leader, func() { s.requestRead(leader) })
		s.runTicks(10, 1, 2)
		require.Len(t, s.history.members, 1)
		s.runOnHost(leader, func() { s.requestRead(leader) })
		s.runTicks(100, 1, 2)
		require.Equal(t, 2, s.eventCounts["linearizable read"])
	})
}

func TestReadsDoNotMultiplyTheProbesOfALaggingFollower(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.proposeAt(1)
		s.deliverAmong(1, 2)
		s.dropPackets()
		s.proposeAt(1)
		s.deliverRoundTrip(1, 3)
		s.dropPackets()
		for range 100 {
			s.runOnHost(s.hosts[0], func() { s.requestRead(s.hosts[0]) })
			s.deliverAmong(1, 2)
		}
		s.deliverRoundTrip(1, 3)
		require.Len(t, s.takePackets([]int{1}, []int{3}), 1)
		s.runTicks(20, 1, 2, 3)
		require.True(t, s.hasEveryCommand(3))
	})
}

// Hosts 2 and 3 are in one region with their archives, so every message but the first and the last is a local one.
func TestCommandIsAcknowledgedAfterOneRoundTripOfTheLeader(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(250, 1, 2, 3, 4, 5) // The leader forgets its quick commits.
		leader := s.hosts[0]
		s.proposeAt(1)
		s.deliverFrom(1, 2, 3)
		s.withArchives().deliverAmong(2, 3)
		require.Equal(t, s.commandCount, readProgress(s.hosts[1].getState()).commandID)
		index := core.GetAppliedIndex(s.hosts[1].disk)
		for _, a := range s.archives[:2] {
			s.fetchRelayedFrame(a, s.hosts[1])
			s.deliverAmong(2, 3)
			a.waitingTicks = 0
			require.Equal(t, index, a.getEnd().Index)
		}
		require.Less(t, core.GetAppliedIndex(leader.disk), index)
		// The state reports overtake the responses, as they do at a leader that applies more slowly.
		packets := s.takePackets([]int{2, 3}, []int{1})
		isResponse := func(sent packet) bool { return sent.message.Raft != nil }
		s.deliverPackets(slices.DeleteFunc(slices.Clone(packets), isResponse))
		for _, sent := range packets {
			if isResponse(sent) && sent.message.Applied.Index < index {
				s.deliverPackets([]packet{sent})
			}
		}
		for number, a := range s.archives[:2] {
			s.tickArchive(a, s.hosts[:1])
			s.deliverFrom(101+number, 1)
		}
		require.Equal(t, []uint64{index, index}, []uint64{leader.agreedIndex, leader.acknowledgedIndex})
	})
}

func TestFollowerCommitsNothingThatOnlyAMinorityHasSynced(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(250, 1, 2, 3, 4, 5)
		s.proposeAt(1)
		s.deliverFrom(1, 2)
		s.withArchives().deliverAmong(2, 3, 4, 5)
		require.Zero(t, readProgress(s.hosts[1].getState()).commandID)
	})
}

func TestSyncsAreNotAnnouncedAfterAQuickCommit(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.runTicks(250, 1, 2, 3)
		for _, isExpected := range []bool{true, false} {
			s.proposeAt(1)
			s.deliverFrom(1, 2)
			require.Equal(t, isExpected, slices.ContainsFunc(s.outbox, isSyncAnnouncement))
			s.deliverAmong(1, 2, 3)
		}
	})
}

func TestLeaderWithoutAQuorumBoundsItsProposalsAndReads(t *testing.T) {
	runScript(t, 3, func(s script) {
		codeCounts := map[protocol.Code]int{}
		countCode := func(err error) { codeCounts[protocol.GetCode(err)]++ }
		const limit = 1 << 14
		proposal := core.Proposal{Finish: func(_ any, err error) { countCode(err) }}
		node := s.hosts[0].node
		node.Propose(slices.Repeat([]core.Proposal{proposal}, limit+1)...)
		for range limit + 1 {
			node.RequestReadIndex(countCode)
		}
		require.Equal(t, map[protocol.Code]int{protocol.CodeOverloaded: 2}, codeCounts)
		node.Close()
		require.Equal(
			t,
			[]int{limit, limit},
			[]int{codeCounts[protocol.CodeOutcomeUnknown], codeCounts[protocol.CodeNotLeader]},
		)
	})
}

func TestEmptyReplicaCopiesTheStateAfterTheAppliedEntriesAreDiscarded(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.retainedEntryCount = 1000
		s.proposeAt(1)
		s.runTicks(5, 1, 2, 3)
		s.dropPackets()
		for _, h := range s.hosts[:2] {
			s.crashHost(h)
			require.NoError(t, core.DiscardAppliedEntries(h.disk))
			s.startHost(h)
		}
		s.restartEmpty(3)
		require.True(t, s.tryService(1, 2, 3))
		require.Equal(t, 1, s.eventCounts["snapshot installed"])
		require.True(t, s.hasEveryCommand(3))
	})
}
