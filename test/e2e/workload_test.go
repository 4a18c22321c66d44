package e2e

import (
	"flag"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/checker"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/bench/load/runner"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/overlaytest"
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

var shouldTestMutations = flag.Bool(
	"mutations",
	false,
	"build cirrus with each planted bug and require the checker to report it",
)

// mutation is a bug: the replacement of one piece of text in a file under internal/.
type mutation struct {
	promise               checker.Promise
	name, path            string
	original, replacement string
}

var mutations = []mutation{
	{checker.PromiseDurability, "write quorum without the tolerated faults", "storage/filestore/write.go",
		"plan.FaultCount = erasure.", "plan.FaultCount = 0 * erasure."},
	{checker.PromiseDurability, "repair that writes nothing", "storage/repair/repair.go",
		"if !isReplaced && ", "if isReplaced && "},
	{checker.PromiseBudget, "cap checked without the new cost", "coordinator/ledger/accounts.go",
		"addCharge(store, balance.Spent, protocol.Charge(c)).Exceeds(", "balance.Spent.Exceeds("},
	{checker.PromiseBudget, "retried charge applied twice", "coordinator/ledger/accounts.go",
		"getArtifact(tx, site, c.ArtifactID)", `getArtifact(tx, "none", c.ArtifactID)`},
	{checker.PromiseReleaseID, "retried release registered twice", "coordinator/ledger/register.go",
		"return &existing, nil", "return nil, nil"},
	{checker.PromiseReleaseID, "other content acknowledged as a retry", "coordinator/ledger/register.go",
		"existing.Manifest == *manifest", "existing.Table == manifest.Table"},
	{checker.PromiseVersions, "stale latest", "coordinator/pool.go",
		"Version: poollog.GetVersion(store), Known", "Version: poollog.GetVersion(store) &^ 1, Known"},
	{checker.PromiseVersions, "log entry with the replica's own clock", "coordinator/ledger/verdicts.go",
		"NewEntry(generator.Cost, tx.timeMs)", "NewEntry(generator.Cost, time.Now().UnixMicro())"},
	{
		checker.PromiseScreening,
		"rejected batch appended to the log",
		"coordinator/ledger/verdicts.go",
		"rejectedReleases.set(",
		"tx.appendEntry(state.NewEntry(artifactRecord{}.Cost, tx.timeMs)); rejectedReleases.set(",
	},
	{checker.PromiseQuorum, "quorum one score short", "panel/rules.go",
		"r.GetQuorum(t.InvitedCount)-", "r.GetQuorum(t.InvitedCount)-1-"},
	{checker.PromiseQuorum, "failing scores ignored", "panel/rules.go",
		"return value <= threshold", "return value >= 0"},
}

func buildMutant(t *testing.T, bug mutation) string {
	path := filepath.Join(repositoryRoot, "internal", bug.path)
	mutated := overlaytest.EditSource(t, path, bug.original, bug.replacement)
	if strings.Contains(bug.replacement, "time.") && !strings.Contains(mutated, `"time"`) {
		mutated = strings.Replace(mutated, "import (", `import ("time";`, 1)
	}

	sources := map[string]string{path: mutated}
	if strings.Contains(bug.replacement, "time.Now") {
		// Replicas that compare their states would stop before the checker sees the fork.
		hashPath := filepath.Join(repositoryRoot, "internal", "coordinator", "ledger", "state_hash.go")
		sources[hashPath] = overlaytest.EditSource(
			t,
			hashPath,
			"if !HasClusterVersion(",
			"if true || !HasClusterVersion(",
		)
	}

	overlayPath := overlaytest.WriteOverlay(t, sources)
	executable := filepath.Join(t.TempDir(), "cirrus")
	require.NoError(t, runGo("build", "-overlay", overlayPath, "-o", executable, "./cmd/cirrus"))
	return executable
}

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for _, bug := range mutations {
		overlaytest.EditSource(t, filepath.Join(repositoryRoot, "internal", bug.path), bug.original, bug.replacement)
	}
}

func TestCheckerReportsPlantedBugs(t *testing.T) {
	if !*shouldTestMutations {
		t.Skip("run 'make check-mutations'")
	}
	runWorkload := func(t *testing.T, executable string) commandResult {
		return runCommand(
			"cirrus-bench",
			"run",
			"--json",
			"--workload",
			"testdata/mutations.json",
			"--output",
			t.TempDir(),
			"--cirrus",
			executable,
			"--drain-timeout",
			"10s",
		)
	}
	runWorkload(t, filepath.Join(binaryDirectory, "cirrus")).requireExitStatus(t, 0)
	for _, bug := range mutations {
		t.Run(string(bug.promise)+" "+bug.name, func(t *testing.T) {
			t.Parallel()
			violations := decodeOutput[report.Report](t, runWorkload(t, buildMutant(t, bug)), 1).Violations
			index := slices.IndexFunc(
				violations,
				func(violation checker.Violation) bool { return violation.Promise == bug.promise },
			)
			require.GreaterOrEqual(t, index, 0, "violations: %v", violations)
			t.Log(violations[index].Message)
		})
	}
}
