package e2e

import (
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/bench/load/runner"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

func requireCleanReport(t *testing.T, result commandResult, publishCount int) report.Report {
	t.Helper()
	decoded := decodeOutput[report.Report](t, result, 0)
	require.Empty(t, decoded.Violations)
	require.Zero(t, decoded.Honest.Unfinished+decoded.FaultySites.Unfinished+decoded.Read.FailedCount)
	require.Equal(
		t,
		publishCount,
		decoded.Honest.Published+decoded.Poisoned.Published+decoded.FaultySites.Published+decoded.OverBudgetCount,
	)
	require.Greater(t, decoded.Honest.Accepted+decoded.FaultySites.Accepted, publishCount/2)
	require.GreaterOrEqual(t, min(decoded.Checked.FetchCount, decoded.Checked.VerdictCount), decoded.Honest.Accepted)
	require.Len(t, decoded.Checked.StoppedStorageNodes, 1)
	return decoded
}

func TestEveryFaultActionKeepsThePromises(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("fill_disk requires Linux")
	}
	output := t.TempDir()
	result := requireCleanReport(
		t,
		runCommand("cirrus-bench", "run", "--json", "--workload", "testdata/every_fault.json", "--output", output),
		80,
	)
	require.Positive(t, result.Poisoned.Rejected)
	require.Positive(t, result.Attempts[protocol.CodeConflict])
	require.Positive(t, result.OverBudgetCount)
	require.Positive(t, result.Read.BatchCount)
	require.NoDirExists(t, runner.GetClusterDirectory(output))

	recorded, err := history.Load(filepath.Join(output, history.FileName))
	require.NoError(t, err)
	require.Len(t, recorded.Faults, len(recorded.Runs[0].Workload.Faults))
	for _, repair := range recorded.Repairs {
		require.True(t, repair.IsComplete, repair)
	}
}

func TestRunnersShareARunningCluster(t *testing.T) {
	directory := startCluster(t, "--sites", "0")
	outputs := []string{t.TempDir(), t.TempDir()}
	results := make(chan commandResult, len(outputs))
	for index, output := range outputs {
		go func() {
			results <- runCommand("cirrus-bench", "run", "--workload", "testdata/short.json", "--output", output,
				"--profile", filepath.Join(directory, "operator"), "--runner-count", "2", "--runner-index", strconv.Itoa(index))
		}()
	}
	for range outputs {
		(<-results).requireExitStatus(t, 0)
	}
	killProcess(t, directory, "storage-1")
	arguments := []string{"check", "--json", "--output", t.TempDir()}
	for _, output := range outputs {
		runCommand("cirrus-bench", "verify", "--output", output).requireExitStatus(t, 0)
		arguments = append(arguments, filepath.Join(output, history.FileName))
	}
	requireCleanReport(t, runCommand("cirrus-bench", arguments...), 40)

	incomplete := runCommand("cirrus-bench", arguments[:len(arguments)-1]...).requireExitStatus(t, 1)
	require.Contains(t, incomplete.stdout, "runner 1 is missing")
}

func TestKilledRunnerLeavesNoProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	output := t.TempDir()
	countRunningProcesses := func() (count int) {
		local, err := localcluster.Open(runner.GetClusterDirectory(output))
		require.NoError(t, err)
		for _, process := range local.ListProcesses(localcluster.ProcessRoles...) {
			count += min(1, process.GetPID())
		}
		return count
	}
	command := newCommand("cirrus-bench", "run", "--workload", "testdata/short.json", "--output", output)
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return countRunningProcesses() >= 6 }, time.Minute, 20*time.Millisecond)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.Eventually(t, func() bool { return countRunningProcesses() == 0 }, time.Minute, 20*time.Millisecond)
}
