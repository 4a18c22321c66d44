package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// restoreNewPool does what package restore does for a new pool ID, and leaves h stopped. It adopts backup, or without
// one the newest log of h and archives, which become the voters.
func (c *cluster) restoreNewPool(h *host, archives []*archiveHost, backup []*core.ArchiveChunk) {
	c.recordEvent("restore to a new pool", h.self)
	c.startHost(h)
	survey := func(request protocol.PromiseRequest) recovery.Reports {
		reports := recovery.Reports{h.self.Name: h.node.AnswerPromise(request)}
		for _, a := range archives {
			reports[a.self.Name] = a.answerPromise(request)
		}
		return reports
	}
	probes := survey(protocol.PromiseRequest{})
	end := probes[h.self.Name].End
	if probes.IsUnusedRestore(probes[h.self.Name]) {
		end = probes[h.self.Name].Restore.Base
	}
	chunks, sources := slices.Collect(core.ReadWholeLog(h.disk, c.chunkSize)), [][]*core.ArchiveChunk{backup}
	next := core.Continuation{}
	for _, a := range archives {
		sources, next.Archives = append(sources, a.disk.chunks), append(next.Archives, a.self)
	}
	for _, source := range sources {
		if len(source) > 0 && !source[len(source)-1].End.IsBefore(end) {
			chunks, end = source, source[len(source)-1].End
		}
	}
	log, err := h.node.StageLog(func(yield func(*core.ArchiveChunk, error) bool) {
		slices.Values(chunks)(func(chunk *core.ArchiveChunk) bool { return yield(chunk, nil) })
	})
	assertTrue(err == nil, "stage a log on %s: %v", h.self.Name, err)

	probes[""] = protocol.LogReport{Promise: recovery.GetEpoch(log.End.Term)}
	request := protocol.PromiseRequest{Epoch: probes.DrawEpoch(c.random), Candidate: c.random.Uint64()}
	next.Restore = log.DescribeRestore(survey(request), next.Archives)
	c.lineageCount++
	next.Epoch, next.Lineage = request.Epoch, c.lineageCount
	next.Coordinators = protocol.MergeNodes(log.Membership.Members, []protocol.Node{h.self})
	next.Learners = slices.DeleteFunc(protocol.ListNames(next.Coordinators), func(name string) bool {
		return name == h.self.Name
	})
	next.UpdateState = func(state kv.ReadWriter) {
		executed := executeStep(state, 0, func(state kv.ReadWriter) {
			state.Set([]byte(ledgertest.LineageKey), []byte{byte(next.Lineage)})
		})
		executed.members = next.Coordinators
		c.history.recordRestore(executed)
	}
	assertTrue(h.node.CommitRestore(log, next) == nil, "restore on %s", h.self.Name)
	h.node = nil
}

// listArchiveVoters returns the storage nodes that vote after the faults have ended.
func (s *schedule) listArchiveVoters() (voters []*archiveHost) {
	for _, node := range s.byName[s.history.members[0].Name].node.GetLastMembership().Archives {
		voters = append(voters, s.findArchive(node.Name))
	}
	return voters
}

func (c *cluster) cutPower() {
	for _, h := range c.hosts {
		c.crashHost(h)
	}
	for _, a := range c.archives {
		c.crashArchive(a)
	}
}

// runWithRestores ends the faults with a power cut, and restores on one or two coordinators. Each node then starts at a
// random time, among further faults. The history checks that a restore serves only if nothing has served since.
func (s *schedule) runWithRestores() {
	s.protectedTier, s.hasOldDisks, s.rollbackRate, s.membershipRate = protocol.RoleStorage, false, 0, 0
	s.silentNodeTimeout = 0
	s.runFaultyRounds(faultyRoundCount / 8)
	s.endFaults()
	s.waitForConvergence()
	backup, voters := s.archives[0].disk.chunks, s.listArchiveVoters()
	s.runFaultyRounds(s.random.IntN(faultyRoundCount / 4))
	s.endFaults()
	s.cutPower()
	clear(s.inFlight)
	hasLostArchives := s.drawEvent(0.5)
	for _, a := range voters {
		if hasLostArchives {
			s.replaceArchiveDisk(a, archiveDisk{})
		}
		s.startArchive(a)
	}
	for range 1 + s.random.IntN(2) {
		h := chooseFrom(s.random, s.hosts...)
		if hasLostArchives && s.drawEvent(0.7) {
			s.replaceDisk(h, kv.NewMemory())
		}
		s.restoreNewPool(h, voters, backup)
	}
	for _, h := range s.hosts {
		s.stoppedUntil[h.self.Name] = s.round + chooseFrom(s.random, 0, s.random.IntN(faultyRoundCount/2))
	}
	s.beforeRound = func() {
		if h := chooseFrom(s.random, s.hosts...); h.node != nil && s.drawEvent(0.2) {
			s.runOnHost(h, func() { _ = declareSilentNodesLost(h) })
		}
	}
	s.runFaultyRounds(faultyRoundCount / 2)
	s.endFaults()

	// A disk that the restore has not seen can make it lapse although no history serves. The operator then repeats it.
	needsRepeat := func(h *host) bool {
		return h.node != nil && strings.Contains(h.node.GetStatus().Obstacle, "cirrus alliance restore")
	}
	for endRound := s.round + maxHealthyRoundCount/10; s.round < endRound; {
		s.runRound()
	}
	if index := slices.IndexFunc(s.hosts, needsRepeat); index >= 0 && hasLostArchives && s.history.restoreCount == 0 {
		s.recordEvent("restore repeated", s.hosts[index].self)
		for _, h := range s.hosts {
			s.crashHost(h)
		}
		clear(s.inFlight)
		for _, h := range s.hosts {
			if core.ReadAppliedPosition(h.disk).Lineage > 0 && h != s.hosts[index] {
				s.replaceDisk(h, kv.NewMemory())
			}
		}
		s.restoreNewPool(s.findNewestHost(), voters, backup)
	}
	s.waitForConvergence()
	s.checkFinalStates()
	s.eventCounts[[]string{"restore lapsed", "restore served"}[s.history.restoreCount]]++
}

func (s *schedule) findNewestHost() *host {
	getEnd := func(h *host) protocol.ArchivePosition {
		chunks := slices.Collect(core.ReadWholeLog(h.disk, s.chunkSize))
		return chunks[len(chunks)-1].End
	}
	newest := s.hosts[0]
	for _, h := range s.hosts {
		if getEnd(newest).IsBefore(getEnd(h)) {
			newest = h
		}
	}
	return newest
}

func TestSchedulesWithRestores(t *testing.T) {
	eventCounts := runSchedules(t, (*schedule).runWithRestores)
	require.True(t, *scheduleCount < 100 || eventCounts["restore lapsed"] > 0 && eventCounts["restore served"] > 0)
}

// restoreAfterPowerCut restores on host 3 beside storage node 1, and restarts the other nodes.
func (s script) restoreAfterPowerCut() {
	require.True(s.t, s.tryService(1, 2, 3))
	s.dropPackets()
	s.restartHosts(1, 2, 3, 101, 102, 103)
	s.restoreNewPool(s.hosts[2], s.archives[:1], nil)
}

func TestUnusedRestoreLapsesOnceTheEarlierHistoryServes(t *testing.T) {
	for _, restarted := range [][]int{nil, {1, 2, 101, 102, 103}} {
		runScript(t, 3, func(s script) {
			s.restoreAfterPowerCut()
			s.declareLostAt(1, 1, 2)
			require.True(t, s.tryService(1, 2))
			s.dropPackets()
			s.restartHosts(append(restarted, 3)...)
			s.runTicks(changeTickCount, 3)
			require.True(t, s.tryService(1, 2, 3))
			require.Zero(t, s.getReport(3).End.Lineage)
			require.True(t, s.hasEveryCommand(3))
		})
	}
}

// The log that it copies after the lapse may lack entries that it had synced before the restore.
func TestCoordinatorWhoseRestoreHasLapsedIsBlank(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restoreAfterPowerCut()
		s.declareLostAt(1, 1, 2)
		require.True(t, s.tryService(1, 2))
		s.dropPackets()
		s.restartHosts(3)
		s.runTicks(changeTickCount, 3)
		report := s.getReport(3)
		require.True(t, report.End.Lineage == 0 && report.IsBlank, "%+v", report)
	})
}

// The restore's only archive has missed the later epoch, and answers before any other node.
func TestRestoreLeavesTimeForEvidenceFromOtherNodes(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restoreAfterPowerCut()
		survivors := s.withArchives(102, 103)
		survivors.declareLostAt(1, 1, 2)
		require.True(t, survivors.tryService(1, 2))
		s.dropPackets()
		s.restartHosts(3)
		s.withArchives(101).runTicks(50, 3)
		require.True(t, s.tryService(1, 2, 3))
		require.Zero(t, s.getReport(3).End.Lineage)
	})
}

func TestRestoreThatHasServedReplacesTheLogsThatItHasGivenUp(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restoreAfterPowerCut()
		s.restartHosts(3)
		require.True(t, s.withArchives(101).tryService(3))
		require.True(t, s.tryService(1, 2, 3))
		require.True(t, s.isRecovered(1) && s.getReport(1).End.Lineage == 1)
		require.EqualValues(t, 1, s.archives[2].getEnd().Lineage)
	})
}

// Both histories serve, on the two sides of a partition.
func TestRestoreNeitherReplacesALaterHistoryNorStopsForIt(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restoreAfterPowerCut()
		survivors := s.withArchives(102, 103)
		survivors.declareLostAt(1, 1, 2)
		require.True(t, survivors.tryService(1, 2))
		s.history.restores[readProgress(s.hosts[2].getState())] = len(s.history.acknowledged)
		s.hosts[0].mayDiverge, s.hosts[1].mayDiverge = true, true
		s.dropPackets()
		s.restartHosts(3)
		require.True(t, s.withArchives(101).tryService(3))
		for _, restarted := range [][]int{{1, 2, 102, 103}, {1, 2, 3, 101, 102, 103}} {
			s.dropPackets()
			s.restartHosts(restarted...)
			require.True(t, s.tryService(1, 2, 3))
			require.Zero(t, s.getReport(1).End.Lineage+s.getReport(2).End.Lineage+s.archives[1].getEnd().Lineage)
		}
		s.restartEmpty(1)
		require.True(t, s.tryService(1, 2, 3))
		require.True(t, s.isRecovered(1))
	})
}

// The restore reaches one archive, and the earlier history then serves with the other two.
func TestRestoreThatOneArchiveHoldsReplacesNoLaterHistory(t *testing.T) {
	runScript(t, 3, func(s script) {
		require.True(t, s.tryService(1, 2, 3))
		s.dropPackets()
		s.restartHosts(1, 2, 3, 101, 102, 103)
		s.restoreNewPool(s.hosts[2], s.archives, nil)
		s.restartHosts(3)
		s.withArchives(101).runPolls(s.electWithoutPolls(3))
		require.EqualValues(t, 1, s.archives[0].getEnd().Lineage)
		s.dropPackets()
		survivors := s.withArchives(102, 103)
		survivors.declareLostAt(1, 1, 2)
		require.True(t, survivors.tryService(1, 2))
		s.dropPackets()
		s.restartHosts(1, 2, 3, 101, 102, 103)
		s.runTicks(changeTickCount, 1, 2, 3)
		require.Zero(t, s.getReport(1).End.Lineage+s.getReport(2).End.Lineage+s.archives[1].getEnd().Lineage)
		s.dropPackets()
		s.restartEmpty(3)
		s.restartEmpty(101)
		require.True(t, s.tryService(1, 2, 3))
	})
}

// Its disk has recorded nothing since the restore, and a disk from a later epoch answers before the archives.
func TestRestoreThatHasServedSurvivesARollbackToItsStart(t *testing.T) {
	runScript(t, 3, func(s script) {
		backup := s.archives[0].disk.chunks
		for range 3 {
			s.restartHosts(1, 2, 3)
			require.True(t, s.tryService(1, 2, 3))
		}
		s.dropPackets()
		for _, number := range []int{3, 101, 102, 103} {
			s.restartEmpty(number)
		}
		s.restartHosts(1, 2)
		s.restoreNewPool(s.hosts[2], s.archives, backup)
		rollBack := s.saveDisks(3)
		s.restartHosts(3)
		require.True(t, s.tryService(3))
		rollBack()
		s.withArchives().runTicks(changeTickCount, 1, 2, 3)
		require.True(t, s.tryService(1, 2, 3))
		require.EqualValues(t, 1, s.getReport(1).End.Lineage)
	})
}

func TestCoordinatorThatARestoreHasNotGivenUpExplainsWhyItStaysOut(t *testing.T) {
	runScript(t, 3, func(s script) {
		backup := s.archives[0].disk.chunks
		s.restartHosts(1, 2, 3)
		require.True(t, s.tryService(1, 2, 3))
		s.runTicks(changeTickCount, 1, 2, 3)
		s.dropPackets()
		for _, number := range []int{2, 3, 101, 102, 103} {
			s.restartEmpty(number)
		}
		s.restartHosts(1)
		s.restoreNewPool(s.hosts[2], s.archives[:1], backup)
		s.restartHosts(3)
		require.True(t, s.tryService(2, 3))
		s.runTicks(changeTickCount, 1, 2, 3)
		require.False(t, s.isRecovered(1))
		status := s.hosts[0].node.GetStatus()
		require.Contains(
			t,
			status.Obstacle,
			"has not given up; to give them up, move the data directory of coordinator-1",
		)
		require.True(t, status.IsObstacleConclusive)

		// The advice expires without the leader.
		s.withArchives().runTicks(changeTickCount, 1)
		require.Empty(t, s.hosts[0].node.GetStatus().Obstacle)

		s.restartEmpty(1)
		require.True(t, s.tryService(1, 2, 3))
		require.True(t, s.isRecovered(1))
	})
}
