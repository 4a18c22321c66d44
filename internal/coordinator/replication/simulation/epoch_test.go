package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// changeTickCount is enough for an epoch change with a copy, by a candidate of any rank.
const changeTickCount = 700

func (s script) findLeader(numbers ...int) (number int) {
	if index := slices.IndexFunc(numbers, s.isLeader); index >= 0 {
		return numbers[index]
	}
	return 0
}

// tryService reports whether the given hosts acknowledge a command. The history checks that it follows all others.
func (s script) tryService(numbers ...int) bool {
	s.runTicks(changeTickCount, numbers...)
	leader := s.findLeader(numbers...)
	if leader == 0 {
		return false
	}
	s.proposeAt(leader)
	s.runTicks(20, numbers...)
	return s.history.acknowledged[len(s.history.acknowledged)-1].commandID == s.commandCount
}

func (s script) getReport(number int) protocol.LogReport {
	return s.hosts[number-1].node.AnswerPromise(protocol.PromiseRequest{})
}

func (s script) getEpoch(number int) uint64 { return recovery.GetEpoch(s.getReport(number).End.Term) }

// electWithoutPolls runs the given hosts until one leads. The archives promise, but copy nothing.
func (s script) electWithoutPolls(numbers ...int) (leader int) {
	for tickCount := 0; s.findLeader(numbers...) == 0; tickCount++ {
		require.Less(s.t, tickCount, changeTickCount)
		s.withArchives().tickHosts(numbers...)
		s.deliverAmong(numbers...)
	}
	return s.findLeader(numbers...)
}

// runPolls lets the reachable archives follow a leader whose own clock stands still.
func (s script) runPolls(leader int) {
	for range 4 * pollTimeoutTicks {
		for _, number := range s.reachableArchives {
			s.tickArchive(s.archives[number-101], s.hosts[leader-1:leader])
		}
		s.deliverAmong(leader)
	}
}

// saveDisks returns a function that restarts the given nodes with their present disks.
func (s script) saveDisks(numbers ...int) (rollBack func()) {
	var replacements []func()
	for _, number := range numbers {
		if number > 100 {
			image := s.archives[number-101].disk
			replacements = append(replacements, func() { s.replaceArchiveDisk(s.archives[number-101], image) })
		} else {
			image := s.hosts[number-1].disk.Clone()
			replacements = append(replacements, func() { s.replaceDisk(s.hosts[number-1], image) })
		}
	}
	return func() {
		s.dropPackets()
		for _, replace := range replacements {
			replace()
		}
		s.restartHosts(numbers...)
	}
}

// commitWithoutArchives commits commands on hosts 1 and 2, of which host 2 then loses its disk.
func (s script) commitWithoutArchives(commandCount int) {
	for range commandCount {
		s.proposeAt(1)
	}
	s.withArchives().deliverAmong(1, 2)
	s.dropPackets()
	s.restartEmpty(2)
}

func TestRestartedMajorityServesWhileOneHostIsDead(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.proposeAt(1)
		s.runTicks(10, 1, 2, 3, 4, 5)
		s.crashHost(s.hosts[0])
		s.dropPackets()
		s.restartHosts(2, 3, 4, 5)
		require.True(t, s.withArchives(102, 103).tryService(2, 3, 4, 5))
	})
}

// The running nodes cannot tell this from a power cut before the command.
func TestOldDisksAfterAPowerCutWaitForTheSilentNodes(t *testing.T) {
	runScript(t, 3, func(s script) {
		rollBack := s.saveDisks(2, 102)
		require.True(t, s.withArchives(101, 102).tryService(1, 2))
		rollBack()
		s.restartHosts(1, 3, 101, 103)
		require.False(t, s.withArchives(102, 103).tryService(2, 3))
		require.Contains(t, s.hosts[2].node.GetStatus().Obstacle, "declare-lost --name coordinator-1,storage-1'")
		require.True(t, s.tryService(1, 2, 3))
	})
}

func TestWrongDeclarationStopsTheExchangeWhenAWitnessReturns(t *testing.T) {
	runScript(t, 3, func(s script) {
		rollBack := s.saveDisks(2, 102)
		require.True(t, s.withArchives(101, 102).tryService(1, 2))
		rollBack()
		s.restartHosts(1, 3, 101, 103)
		survivors := s.withArchives(102, 103)
		survivors.runTicks(changeTickCount, 2, 3)
		s.runOnHost(s.hosts[2], func() { require.NoError(t, declareSilentNodesLost(s.hosts[2])) })
		survivors.runTicks(changeTickCount, 2, 3)
		leader := s.findLeader(2, 3)
		s.runTicks(20, 2, 3)
		require.Equal(t, "storage-1", s.hosts[leader-1].node.GetStatus().Witness)
		require.False(t, s.tryService(2, 3))
	})
}

// No restarted coordinator knows that the last command is committed.
func TestDeclarationIsAuthorizedAgainstTheWholeLog(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.proposeAt(1)
		s.dropSyncAnnouncements()
		s.deliverRoundTrip(1, 2)
		s.dropPackets()
		s.restartHosts(2, 3, 101, 102)
		s.withArchives(101, 102).runTicks(changeTickCount, 2, 3)
		for _, h := range s.hosts[1:] {
			require.Zero(t, readProgress(h.getState()).commandID)
			refusal := protocol.NewError(protocol.CodeForbidden, "suspended")
			_, err := h.node.DeclareLost(protocol.Declaration{}, func(state kv.Reader) error {
				require.Equal(t, s.commandCount, readProgress(state).commandID)
				return refusal
			})
			require.Equal(t, refusal, err)
		}
	})
}

func TestDelayedDeclarationDoesNotEndALaterWait(t *testing.T) {
	runScript(t, 3, func(s script) {
		require.True(t, s.tryService(1, 2, 3))
		s = s.withArchives(101, 102)
		request := protocol.Declaration{Names: []string{s.hosts[2].self.Name, "storage-3"}}
		for range 2 {
			s.dropPackets()
			s.restartHosts(1, 2, 101, 102)
			s.runTicks(changeTickCount, 1, 2)
			var err error
			request, err = s.hosts[0].node.DeclareLost(request, func(kv.Reader) error { return nil })
			require.NoError(t, err)
			require.False(t, s.tryService(1, 2))
		}
		s.declareLostAt(1, 1, 2)
		require.True(t, s.tryService(1, 2))
	})
}

func TestDeclarationReplacesNoMajority(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartHosts(1, 2, 3, 103)
		s.withArchives(103).runTicks(changeTickCount, 1, 2, 3)
		request := protocol.Declaration{Names: []string{"storage-1", "storage-2"}}
		_, err := s.hosts[0].node.DeclareLost(request, func(kv.Reader) error { return nil })
		require.ErrorContains(t, err, "a majority of the coordinators and of the storage nodes must answer")
	})
}

func TestCommandIsNotAcknowledgedWithoutTheArchives(t *testing.T) {
	runScript(t, 3, func(s script) {
		require.False(t, s.withArchives(101).tryService(1, 2, 3))
		s.dropPackets()
		for _, number := range []int{1, 2, 3, 101} {
			s.restartEmpty(number)
		}
		require.True(t, s.tryService(1, 2, 3))
	})
}

func TestEmptyDisksInBothTiersAreNotAFreshStart(t *testing.T) {
	for _, erased := range [][]int{{1, 2, 101, 102}, {1, 2, 3, 101, 102, 103}} {
		runScript(t, 3, func(s script) {
			require.True(t, s.withArchives(101, 102).tryService(1, 2))
			s.dropPackets()
			for _, number := range erased {
				s.restartEmpty(number)
			}
			require.False(t, s.tryService(1, 2, 3))
		})
	}
}

func TestArchivesThatHavePromisedDoNotCountForTheOldLeader(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.commitWithoutArchives(1)
		s.electWithoutPolls(2, 3)
		s.runPolls(1)
		require.True(t, s.tryService(2, 3))
		require.True(t, s.tryService(1, 2, 3))
		require.Equal(t, 1, s.eventCounts["log moved aside"])
	})
}

// The log of the old epoch is the longer one.
func TestLaterEpochOutranksALongerLog(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.commitWithoutArchives(50)
		require.True(t, s.tryService(2, 3))
		s.dropPackets()
		s.restartHosts(1, 2, 3)
		require.True(t, s.tryService(1, 2, 3))
	})
}

// Storage node 3 follows an epoch that lacks host 1's commands. A third epoch adopts them, and reaches storage nodes
// 1 and 2 with only its earlier entries. The second epoch then outranks those.
func TestEntryOfAnEarlierEpochIsNotAcknowledgedByItself(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.retainedEntryCount, s.chunkSize = 1000, 1
		s.restartHosts(1, 2, 3)
		s.runTicks(100, 1, 2, 3)
		require.True(t, s.isLeader(1))
		s.commitWithoutArchives(3)
		s.withArchives(103).runPolls(s.electWithoutPolls(2, 3))
		s.dropPackets()
		s.restartEmpty(2)
		s.restartEmpty(3)
		s.restartHosts(1)
		majority := s.withArchives(101, 102)
		leader := majority.electWithoutPolls(1, 2)
		for range 3 {
			for _, a := range s.archives[:2] {
				a.waitingTicks = 0
				s.tickArchive(a, s.hosts[leader-1:leader])
			}
			majority.deliverAmong(leader)
		}
		require.Zero(t, s.hosts[leader-1].node.GetStatus().Archives.GetAcknowledged())
		s.dropPackets()
		s.restartEmpty(1)
		s.restartEmpty(2)
		require.True(t, s.tryService(1, 2, 3))
	})
}

// Hosts 2 and 3 would go on confirming reads.
func TestMinorityOfTheCoordinatorsBeginsNoEpoch(t *testing.T) {
	runScript(t, 3, func(s script) {
		epoch := s.getEpoch(1)
		s.hosts[0].node.EndEpoch()
		s.runTicks(changeTickCount, 1)
		require.Equal(t, epoch, s.getReport(1).Promise)
	})
}

// Host 2 promises and forgets it, so it could return to the old group.
func TestPromiseCountsOnlyIfOneIncarnationGivesItTwice(t *testing.T) {
	runScript(t, 3, func(s script) {
		epoch := s.getEpoch(1)
		s.hosts[0].node.EndEpoch()
		s.runTicks(1, 1, 2)
		s.tickHosts(1)
		s.deliverFrom(1, 2, 101, 102, 103)
		require.Greater(t, s.getReport(2).Promise, epoch)
		answers := s.takePackets([]int{2, 101, 102, 103}, []int{1})
		s.restartEmpty(2)
		s.deliverPackets(answers)
		s.runTicks(1, 1, 2)
		require.Equal(t, epoch, s.getEpoch(1))
		require.True(t, s.tryService(1, 2, 3))
	})
}

// An admission from the old leader arrives after the promise.
func TestCoordinatorThatHasPromisedStaysOutOfTheOldGroup(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartHosts(3)
		s.tickHosts(3)
		s.deliverFrom(3, 1)
		s.deliverAmong(1, 2)
		s.runOnHost(s.hosts[2], func() {
			s.hosts[2].node.AnswerPromise(protocol.PromiseRequest{Epoch: s.getEpoch(3) + 1, Candidate: 1})
		})
		s.deliverFrom(1, 3)
		require.False(t, s.getReport(3).HasLeader)
		require.True(t, s.tryService(1, 2, 3))
		require.True(t, s.isRecovered(3))
	})
}

// Storage node 1 forgets its promise. It must not form a majority with node 2 for the old leader.
func TestRestartedArchiveCountsOnlyAfterABarrier(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.commitWithoutArchives(1)
		require.True(t, s.withArchives(101, 103).tryService(2, 3))
		s.restartEmpty(101)
		s.withArchives(101, 102).runPolls(1)
		require.True(t, s.archives[0].isStale)
	})
}

// Storage node 1 syncs a command after the probe, and before its promise.
func TestEntryThatIsAcknowledgedDuringTheChangeIsAdopted(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.commitWithoutArchives(1)
		isPromise := func(sent packet) bool { return sent.promise.Epoch > 0 }
		for tickCount := 0; ; tickCount++ {
			require.Less(t, tickCount, changeTickCount)
			s.withArchives().tickHosts(2, 3)
			if slices.ContainsFunc(s.outbox, isPromise) {
				break
			}
			s.deliverAmong(2, 3)
		}
		// The archives do not learn of the acknowledgment, which would stop the candidate.
		for s.history.acknowledged[len(s.history.acknowledged)-1].commandID != s.commandCount {
			for _, a := range s.archives {
				s.tickArchive(a, s.hosts[:1])
			}
			s.deliverFrom(1, s.reachableArchives...)
			s.deliverPackets(s.takePackets(s.reachableArchives, []int{1}))
		}
		require.True(t, s.tryService(2, 3))
	})
}

// replaceStorageNodes adds count archives, and makes them the only storage nodes.
func (s script) replaceStorageNodes(count int) (numbers []int) {
	var nodes []protocol.Node
	for range count {
		added := s.addArchive()
		s.startArchive(added)
		nodes, numbers = append(nodes, added.self), append(numbers, s.getNumber(added.self.Name))
	}
	s.runOnHost(s.hosts[0], func() { s.proposeStorageNodes(s.hosts[0], nodes) })
	return numbers
}

// The former storage nodes lead the candidate to the later ones, which alone hold the last command.
func TestVotersAreThoseOfTheAdoptedLog(t *testing.T) {
	runScript(t, 3, func(s script) {
		added := s.replaceStorageNodes(3)
		s.withArchives(append(added, 101, 102, 103)...).runTicks(200, 1, 2, 3)
		require.Equal(t, listStorageNodes(s.hosts[0].getState()), s.hosts[0].node.GetStatus().ArchiveVoters)
		require.True(t, s.withArchives(added...).tryService(1, 2, 3))
		s.dropPackets()
		for number := 1; number <= 3; number++ {
			s.restartEmpty(number)
		}
		s.runTicks(changeTickCount, 1, 2, 3)
		require.Zero(t, s.findLeader(1, 2, 3))
		require.True(t, s.withArchives(added...).tryService(1, 2, 3))
	})
}

func TestChangeOfVotersWaitsUntilThePreviousOneIsAcknowledged(t *testing.T) {
	runScript(t, 3, func(s script) {
		leader := s.hosts[0]
		for range 2 {
			s.runOnHost(leader, func() { leader.node.AddMember(s.addHost().self, "", func(error) {}) })
			s.withArchives().runTicks(20, 1, 2, 3)
		}
		require.Len(t, leader.node.GetStatus().Members, 4)
	})
}

func TestChangeOfVotersWaitsUntilTheEpochIsAcknowledged(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartHosts(1, 2, 3)
		leader := s.hosts[s.electWithoutPolls(1, 2, 3)-1]
		s.runOnHost(leader, func() { leader.node.AddMember(s.addHost().self, "", func(error) {}) })
		s.withArchives().runTicks(20, 1, 2, 3)
		require.Len(t, leader.node.GetStatus().Members, 3)
	})
}

// Host 3 holds an entry that it has not applied, and that the source has compacted.
func TestInterruptedCopyOfTheStateKeepsTheLog(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.expireExports(1, 2, 3)
		s.proposeAt(1)
		s.dropSyncAnnouncements()
		s.deliverRoundTrip(1, 3)
		end := s.getReport(3).End
		require.Greater(t, end.Index, core.GetAppliedIndex(s.hosts[2].disk))
		for range 50 {
			s.proposeAt(1)
			s.runTicks(1, 1, 2)
		}
		s.dropPackets()
		s.restartHosts(3)
		s.tickHosts(3)
		s.deliverFrom(3, 1)
		s.deliverAmong(1, 2)
		s.deliverRoundTrip(1, 3)
		s.deliverFrom(1, 3)
		require.Zero(t, s.eventCounts["snapshot installed"])
		s.restartHosts(3)
		require.Equal(t, end, s.getReport(3).End)
	})
}

// A follower takes a message without an acknowledged position for one of cluster version 4.
func TestMessageThatOutlastsItsLeaderAcknowledgesNothing(t *testing.T) {
	runScript(t, 3, func(s script) {
		s = s.withArchives()
		s.proposeAt(1)
		s.runTicks(5, 1, 2, 3)
		leader := s.hosts[0]
		s.runOnHost(leader, func() {
			s.proposeCommand(leader)
			for leader.node.GetStatus().IsLeader {
				leader.node.Tick()
			}
		})
		s.deliverFrom(1, 2)
		require.Equal(t, leader.acknowledgedIndex, s.hosts[1].acknowledgedIndex)
	})
}

// Storage node 3 has polled recently, so the voters 2 and 3 would look like a majority.
func TestRemovalDoesNotRelyOnANodeThatHasJustFailed(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.runTicks(20, 1, 2, 3)
		s = s.withArchives(101, 102)
		s.runOnHost(s.hosts[0], func() { s.proposeStorageNodes(s.hosts[0], s.foundingArchives[1:]) })
		require.True(t, s.tryService(1, 2, 3))
		s.withArchives(101, 102, 103).runTicks(50, 1, 2, 3)
		require.Equal(t, s.foundingArchives[1:], s.hosts[0].node.GetStatus().ArchiveVoters)
	})
}

// The operator's command reaches every coordinator at once, and each message takes two ticks.
func TestDeclarationAtEveryCoordinatorStartsOneEpochChange(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.restartHosts(3, 4, 5, 102, 103)
		s = s.withArchives(102, 103)
		s.runTicks(changeTickCount, 3, 4, 5)
		for _, h := range s.hosts[2:] {
			s.runOnHost(h, func() { require.NoError(t, declareSilentNodesLost(h)) })
		}
		for tickCount := 0; s.findLeader(3, 4, 5) == 0; tickCount += 2 {
			require.Less(t, tickCount, 100)
			s.tickHosts(3, 4, 5)
			s.tickHosts(3, 4, 5)
			running := []int{3, 4, 5, 102, 103}
			s.deliverPackets(s.takePackets(running, running))
		}
	})
}

// declareLostAt waits until the status of a host gives the command, and runs it there.
func (s script) declareLostAt(number int, running ...int) {
	s.runTicks(changeTickCount, running...)
	s.runOnHost(s.hosts[number-1], func() { require.NoError(s.t, declareSilentNodesLost(s.hosts[number-1])) })
}

// Of the command's three copies in each tier, one is destroyed and one is rolled back.
func TestDeclarationKeepsACommandThatOneGoodDiskHolds(t *testing.T) {
	runScript(t, 5, func(s script) {
		rollBack := s.saveDisks(2, 102)
		require.True(t, s.withArchives(101, 102).tryService(1, 2, 3))
		rollBack()
		s.restartHosts(3, 4, 5, 103)
		s = s.withArchives(102, 103)
		s.declareLostAt(4, 2, 3, 4, 5)
		require.True(t, s.tryService(2, 3, 4, 5))
	})
}

func TestLeaderThatIsWronglyDeclaredLostAcknowledgesNothing(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartHosts(2, 3, 102, 103)
		survivors := s.withArchives(102, 103)
		survivors.declareLostAt(2, 2, 3)
		require.True(t, survivors.tryService(2, 3))
		require.True(t, s.isLeader(1))
		s.proposeAt(1)
		lostID := s.commandCount
		s.runOnHost(s.hosts[0], func() { s.requestRead(s.hosts[0]) })
		s.deliverAmong(1, 2, 3)
		s.runPolls(1)
		require.True(t, s.tryService(1, 2, 3))
		require.NotContains(t, s.history.appliedIDs, lostID)
		require.Zero(t, s.eventCounts["linearizable read"])
		require.True(t, s.hasEveryCommand(1))
	})
}

// Only host 1 has applied the removal of 2. Host 3 votes for 2 and forgets it. Host 4 must not complete the quorum of 2
// after host 3 has recovered. sendMessage checks that each term has one leader.
func TestRemovedMemberCannotWinWithAForgottenVote(t *testing.T) {
	runScript(t, 5, func(s script) {
		leader := s.hosts[0]
		s.runOnHost(leader, func() { leader.node.RemoveMember(makeMember(2).Name, "", func(error) {}) })
		s.deliverRoundTrip(1, 2, 3, 4, 5)
		require.Len(t, leader.node.GetStatus().Members, 4)
		s.runTicks(70, 1) // The leader steps down.
		s.dropPackets()
		s.winPreVote(2, 3, 4)
		s.deliverRoundTrip(2, 3)
		delayedRequest := s.takePackets([]int{2}, []int{4})
		require.NotEmpty(t, delayedRequest)
		s.dropPackets()
		s.restartEmpty(3)
		for tickCount := 0; !s.isRecovered(3); tickCount++ {
			require.Less(t, tickCount, changeTickCount)
			s.runTicks(1, 1, 3, 4, 5)
		}
		s.deliverPackets(delayedRequest)
		s.deliverFrom(4, 2)
		require.False(t, s.isLeader(2))
		require.True(t, s.tryService(1, 3, 4, 5))
	})
}

// Host 2 wins a term with the votes of hosts 3 and 4, which both forget them. sendMessage checks the terms.
func TestSilentVotersTermGetsNoSecondLeader(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(70, 1) // The leader steps down.
		s.dropPackets()
		rollBack := s.saveDisks(3, 4)
		s.winPreVote(2, 3, 4)
		s.deliverRoundTrip(2, 3, 4)
		require.Contains(t, s.history.leaderIncarnations, s.hosts[1].node.GetStatus().Term)
		rollBack()
		s.restartHosts(1, 5)
		require.True(t, s.tryService(1, 3, 4, 5))
	})
}

func TestFounderWithADiskFromBeforeTheGrowthOfItsGroupFormsNoFork(t *testing.T) {
	runScript(t, 1, func(s script) {
		rollBack := s.saveDisks(1)
		for range 2 {
			added := s.addHost()
			s.startHost(added)
			s.runOnHost(s.hosts[0], func() { s.hosts[0].node.AddMember(added.self, "", func(error) {}) })
			s.runTicks(100, []int{1, 2, 3}[:len(s.hosts)]...)
		}
		require.Empty(t, s.hosts[0].node.GetStatus().Learners)
		require.True(t, s.tryService(1, 2, 3))
		rollBack()
		require.False(t, s.withArchives().tryService(1))
		require.False(t, s.tryService(1))
		require.True(t, s.tryService(1, 2, 3))
	})
}

// Each founding storage node is removed while it is down, and so never learns of that.
func TestRemovedStorageNodesConfirmNoOldDisk(t *testing.T) {
	runScript(t, 1, func(s script) {
		rollBack := s.saveDisks(1)
		running := []int{101, 102, 103}
		for range 3 {
			added := s.addArchive()
			s.startArchive(added)
			running = append(running[1:], s.getNumber(added.self.Name))
			nodes := append(listStorageNodes(s.hosts[0].getState())[1:], added.self)
			s.runOnHost(s.hosts[0], func() { s.proposeStorageNodes(s.hosts[0], nodes) })
			require.True(t, s.withArchives(running...).tryService(1))
			require.Equal(t, nodes, s.hosts[0].node.GetStatus().ArchiveVoters)
		}
		rollBack()
		require.False(t, s.tryService(1))
		require.True(t, s.withArchives(append(running, 101, 102, 103)...).tryService(1))
	})
}

func TestAcknowledgedPositionSurvivesAPowerCutOfAnIdleCoordinator(t *testing.T) {
	runScript(t, 3, func(s script) {
		require.True(t, s.tryService(1, 2, 3))
		s.runTicks(40, 1, 2, 3)
		for index, h := range s.hosts {
			require.Empty(t, h.disk.undoRecords, "%s has unsynced writes", h.self.Name)
			s.restartHosts(index + 1)
			require.Equal(t, s.getReport(index+1).End, s.getReport(index+1).Acknowledged)
		}
	})
}

// Host 5 never hears of the later epoch, and answers each poll of host 4 before the leader does.
func TestSurvivorOfAnEndedEpochDoesNotKeepAMemberOutOfTheNext(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runOnHost(s.hosts[0], s.hosts[0].node.EndEpoch)
		s.runTicks(100, 1, 2, 3)
		s.dropPackets()
		getEpoch := func(number int) uint64 { return recovery.GetEpoch(s.hosts[number-1].node.GetStatus().Term) }
		require.Greater(t, getEpoch(1), getEpoch(4))
		for range 60 {
			s.tickHosts(1, 2, 3, 4)
			s.deliverRoundTrip(4, 5)
			s.deliverAmong(1, 2, 3, 4)
			s.deliverAmong(4, 5)
			s.dropPackets()
		}
		require.Equal(t, getEpoch(1), getEpoch(4))
		require.True(t, s.hasEveryCommand(4))
	})
}

func TestObstacleIsConclusiveOnlyWithAQuorum(t *testing.T) {
	runScript(t, 3, func(s script) {
		require.True(t, s.tryService(1, 2, 3))
		s.dropPackets()
		s.restartHosts(1, 2, 3, 101, 102, 103)
		for _, archives := range [][]int{{101}, {101, 102}} {
			s.withArchives(archives...).runTicks(changeTickCount, 1, 2, 3)
			status := s.hosts[0].node.GetStatus()
			require.NotEmpty(t, status.Obstacle)
			require.Equal(t, len(archives) == 2, status.IsObstacleConclusive, status.Obstacle)
			require.Equal(t, 3+len(archives), status.AnswerCount)
		}
	})
}
