package e2e

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/demo"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/egress"
)

func countProcessStates(t *testing.T, subcommand, directory string, arguments ...string) map[string]int {
	result := runCommand(
		"cirrus",
		append([]string{"cluster", subcommand, "--json", "--dir", directory}, arguments...)...)
	counts := map[string]int{}
	for _, process := range decodeOutput[localcluster.Status](t, result, 0).Processes {
		counts[process.State]++
	}
	return counts
}

func TestClusterRestartsAndGrows(t *testing.T) {
	schemaPath := filepath.Join(t.TempDir(), "labs.json")
	require.NoError(t, os.WriteFile(schemaPath, []byte(simulator.LabSchema().Document()), 0o600))
	directory := startCluster(t, "--sites", "2", "--schema", schemaPath)

	killProcess(t, directory, "storage-2")
	require.Equal(
		t,
		map[string]int{localcluster.StateReady: 7, localcluster.StateStopped: 1},
		countProcessStates(t, "status", directory),
	)
	require.Equal(t, map[string]int{localcluster.StateReady: 9}, countProcessStates(t, "up", directory, "--sites", "3"))
	require.Equal(t, map[string]int{localcluster.StateStopped: 9}, countProcessStates(t, "down", directory))

	refusal := runCommand("cirrus", "cluster", "up", "--dir", directory, "--coordinators", "5").requireExitStatus(t, 2)
	require.Contains(t, refusal.stderr, "the cluster has 3")
	status := decodeOutput[localcluster.Status](
		t,
		runCommand("cirrus", "cluster", "up", "--json", "--dir", directory),
		0,
	)
	require.Len(t, status.Processes, 9)
	require.Equal(t, []string{"labs"}, status.Tables)
}

// A killed process keeps its PID file until its disk writes end. Here, a paused one stands for it.
func TestClusterUpReplacesAProcessThatWasStillExiting(t *testing.T) {
	directory := startCluster(t, "--sites", "1")
	local, err := localcluster.Open(directory)
	require.NoError(t, err)
	exiting, stopped := local.FindProcess("coordinator-1"), local.FindProcess("storage-1")
	require.NoError(t, exiting.SendSignal(syscall.SIGSTOP))
	require.NoError(t, stopped.Kill())

	results := make(chan commandResult, 1)
	go func() { results <- runCommand("cirrus", "cluster", "up", "--dir", directory) }()
	require.Eventually(t, func() bool { return stopped.IsServing(t.Context()) }, time.Minute, 50*time.Millisecond)
	require.NoError(t, exiting.SendSignal(syscall.SIGKILL))

	(<-results).requireExitStatus(t, 0)
	require.Equal(t, map[string]int{localcluster.StateReady: 7}, countProcessStates(t, "status", directory))
}

func TestFailedStartLeavesNoProcess(t *testing.T) {
	directory := startCluster(t, "--sites", "1")
	status := decodeOutput[localcluster.Status](
		t,
		runCommand("cirrus", "cluster", "down", "--json", "--dir", directory),
		0,
	)
	// This server only occupies the port of a storage node.
	listener, err := net.Listen("tcp", status.Processes[3].Address)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()

	failure := runCommand("cirrus", "cluster", "up", "--dir", directory).requireExitStatus(t, 1)
	require.Contains(t, failure.stderr, "address already in use")
	require.Equal(t, map[string]int{localcluster.StateStopped: 7}, countProcessStates(t, "status", directory))
}

func TestDemoRejectsPoisonAndTrainsAUsefulModel(t *testing.T) {
	t.Parallel()
	result := decodeOutput[demo.Result](t, runCommand("cirrus", "demo", "--json"), 0)
	require.Equal(t, protocol.StateRejected, result.PoisonedRelease.State)
	require.Greater(t, result.AcceptedCount, 10)
	require.Greater(t, result.Real.AUC, 0.8)
	require.InDelta(t, result.Real.AUC, result.Synthetic.AUC, 0.06)
}

func TestClusterDirectoryIsRelativeToTheTargetOfALinkedWorkingDirectory(t *testing.T) {
	t.Parallel()
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(startCluster(t, "--sites", "1"), "logs"), linkPath))

	command := newCommand("cirrus", "cluster", "down", "--dir", "..")
	command.Dir = linkPath // This also sets PWD, as a shell does.
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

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

// The working directory belongs to the process, so this test is not parallel.
func TestClientObeysStoppedEgressAfterAChangeOfDirectory(t *testing.T) {
	a := alliance{startCluster(t, "--sites", "1")}
	t.Chdir(a.directory)
	pool, err := client.Open("site-1")
	require.NoError(t, err)
	defer pool.Close()
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)

	t.Chdir(t.TempDir())
	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	time.Sleep(2 * egress.ModePollInterval)
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrForbidden)

	a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)
}
