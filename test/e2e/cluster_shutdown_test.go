package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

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
		// A process answers as usual until it has handled its signal. The followers exit first.
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(local.ListProcesses(protocol.RoleCoordinator),
				func(process *localcluster.Process) bool { return process.GetPID() == 0 })
		}, time.Minute, 50*time.Millisecond)
		runCommand("cirrus", "cluster", "up", "--dir", directory).requireExitStatus(t, 0)
		for process, pid := range signaledPIDs {
			require.Eventually(t, func() bool { return process.GetPID() != pid }, time.Minute, 50*time.Millisecond)
			if process.GetPID() == 0 {
				stoppedNames = append(stoppedNames, process.Name)
			}
		}
	}
	require.Empty(t, stoppedNames)
}
