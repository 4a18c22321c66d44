package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/cluster-up-during-a-handover.md.
func TestClusterUpReplacesALeaderThatIsShuttingDown(t *testing.T) {
	// The command must reach the leader before its handover ends, which one round does not guarantee.
	const maxRoundCount = 20
	directory := startCluster(t, "--sites", "1")
	local, err := localcluster.Open(directory)
	require.NoError(t, err)

	var stoppedNames []string
	for round := 0; round < maxRoundCount && len(stoppedNames) == 0; round++ {
		signaledPIDs := map[*localcluster.Process]int{}
		for _, process := range local.ListProcesses(protocol.RoleCoordinator) {
			signaledPIDs[process] = process.GetPID()
			require.NoError(t, process.SendSignal(syscall.SIGTERM))
		}
		runCommand("cirrus", "cluster", "up", "--dir", directory).requireExitStatus(t, 0)
		for process, pid := range signaledPIDs {
			require.Eventually(t, func() bool { return process.GetPID() != pid }, time.Minute, 50*time.Millisecond)
			if process.GetPID() == 0 {
				stoppedNames = append(stoppedNames, process.Name)
			}
		}
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, stoppedNames) })
}
