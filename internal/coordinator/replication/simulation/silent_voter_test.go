package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// These scripts show why the archives cannot replace a silent voter's reply. In each, only a minority of the
// disks is old, and every log contains the archives.

// commitAndRollBack commits a command that no archive receives on hosts 1 to 3, and then restarts hosts 2 to 5,
// the first two with their disks from before that command. It returns the end of the archives.
func (s script) commitAndRollBack() protocol.ArchivePosition {
	archiveEnd := core.ReadAppliedPosition(s.hosts[0].disk)
	images := []*kv.Memory{s.hosts[1].disk.Clone(), s.hosts[2].disk.Clone()}
	s.proposeAt(1)
	s.deliverAmong(1, 2, 3)
	require.Len(s.t, s.history.appliedIDs, 1)
	s.dropPackets()
	for index, image := range images {
		s.replaceDisk(s.hosts[index+1], image)
	}
	s.restartHosts(2, 3, 4, 5)
	return archiveEnd
}

func (s script) requireContainment(archiveEnd protocol.ArchivePosition, numbers ...int) {
	for _, number := range numbers {
		_, err := core.ReadArchiveEntries(s.hosts[number-1].disk, archiveEnd, s.chunkSize)
		require.NoError(s.t, err, "host %d", number)
	}
}

// Hosts 2 to 5 and the archives are in the same state as if the command had never been proposed.
func TestUnarchivedCommandSurvivesOnASilentVoter(t *testing.T) {
	runScript(t, 5, func(s script) {
		archiveEnd := s.commitAndRollBack()
		s.crashHost(s.hosts[0])
		s.runTicks(1000, 2, 3, 4, 5)
		s.requireContainment(archiveEnd, 2, 3, 4, 5)
		s.startHost(s.hosts[0])
		s.runTicks(500, 1, 2, 3, 4, 5)
		for number := 1; number <= 5; number++ {
			require.True(t, s.hasEveryCommand(number), "host %d", number)
		}
	})
}

// Host 2 wins a term with the votes of hosts 3 and 4, which both forget them. No archive records a vote.
func TestSilentVotersTermGetsNoSecondLeader(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.runTicks(100, 1) // The leader steps down.
		s.dropPackets()
		archiveEnd := core.ReadAppliedPosition(s.hosts[0].disk)
		images := []*kv.Memory{s.hosts[2].disk.Clone(), s.hosts[3].disk.Clone()}
		s.winPreVote(2, 3, 4)
		s.deliverRoundTrip(2, 3, 4)
		require.Contains(t, s.history.leaderIncarnations, s.hosts[1].node.GetStatus().Term)
		s.dropPackets()
		for index, image := range images {
			s.replaceDisk(s.hosts[index+2], image)
		}
		s.restartHosts(1, 3, 4, 5)
		s.requireContainment(archiveEnd, 1, 3, 4, 5)
		s.runTicks(1000, 1, 3, 4, 5) // sendMessage checks that each term has one leader.
	})
}
