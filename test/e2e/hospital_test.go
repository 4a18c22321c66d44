package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

func TestHospitalCommands(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	retrainSite := func(t *testing.T, site string) {
		a.runAtSite(site, "train", "--table", "labs", "--input", a.getPath(site+".csv")).requireExitStatus(t, 0)
	}
	requireRefusal := func(t *testing.T, site, expectedMessage string, arguments ...string) {
		t.Helper()
		result := a.runAtSite(site, "publish", append([]string{"--table", "labs"}, arguments...)...)
		require.Contains(t, result.requireExitStatus(t, 1).stderr, expectedMessage)
	}

	t.Run("a release ID keeps its outcome across a crash and retraining", func(t *testing.T) {
		first := a.publishBatch(t, "site-1", "nightly")
		require.NotEqual(t, first.ContentDigest, a.publishBatch(t, "site-1", "other").ContentDigest)
		killProcess(t, a.directory, "site-1")
		requireRefusal(t, "site-1", "cirrus site run")
		retrainSite(t, "site-1")
		a.startStoppedProcesses(t)
		require.Equal(t, first, a.publishBatch(t, "site-1", "nightly"))
		requireRefusal(t, "site-1", "conflict", "--release-id", "nightly", "--rows", "19999")
		require.NotEqual(t, first.GeneratorID, a.publishBatch(t, "site-1", "next").GeneratorID)
	})

	t.Run("invalid requests name their cause", func(t *testing.T) {
		requireRefusal(t, "site-2", "release_id", "--release-id", "../escape")
		// Only the second ID is too long, and nothing is published.
		result := a.runAtSite(
			"site-2",
			"publish",
			"--table",
			"labs",
			"--release-id",
			strings.Repeat("a", 64),
			"--batches",
			"2",
		)
		require.Empty(t, result.requireExitStatus(t, 1).stdout)
		requireRefusal(t, "site-2", "row_count", "--rows", "100001")
		requireRefusal(t, "site-2", "expected 10000 to", "--rows", "9999")
		requireRefusal(t, "site-2", "no generator", "--table", "vitals")
		requireRefusal(t, "site-2", "no generator", "--generator", strings.Repeat("ab", 32))
	})

	t.Run("a timeout ends the wait for a stopped process", func(t *testing.T) {
		local, err := localcluster.Open(a.directory)
		require.NoError(t, err)
		pid := local.FindProcess("site-1").GetPID()
		require.Positive(t, pid)
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGCONT)) }()
		result := a.runAtSite(
			"site-1",
			"publish",
			"--table",
			"labs",
			"--release-id",
			"nightly",
			"--timeout",
			"1s",
			"--json",
		)
		require.Equal(t, protocol.StateAccepted, decodeOutput[[]protocol.Release](t, result, 1)[0].State)
	})

	t.Run("a site scores its own batch", func(t *testing.T) {
		results := decodeOutput[[]agent.CheckResult](t, a.runAtSite("site-2", "score", "--table", "labs", "--json"), 0)
		require.Greater(t, len(results), 2)
	})

	t.Run("stopped egress survives a restart", func(t *testing.T) {
		a.runAtSite("site-3", "stop-egress").requireExitStatus(t, 0)
		a.runAtSite("site-3", "pause").requireExitStatus(t, 1)
		killProcess(t, a.directory, "site-3")
		a.startStoppedProcesses(t)
		requireRefusal(t, "site-3", "egress is stopped")
		a.runAtSite("site-3", "resume").requireExitStatus(t, 0)
		a.publishBatch(t, "site-3", "resumed")
	})

	t.Run("an old disk cannot exceed the local cap", func(t *testing.T) {
		a.runAtSite("site-4", "configure", "--epsilon-cap", "3").requireExitStatus(t, 0)
		backupDirectory := t.TempDir()
		killProcess(t, a.directory, "site-4")
		require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(a.getPath("site-4"))))
		a.startStoppedProcesses(t)
		retrainSite(t, "site-4")
		a.publishBatch(t, "site-4", "third-epsilon")

		killProcess(t, a.directory, "site-4")
		require.NoError(t, os.RemoveAll(a.getPath("site-4")))
		require.NoError(t, os.Rename(backupDirectory, a.getPath("site-4")))
		retrainSite(t, "site-4")
		a.startStoppedProcesses(t)
		requireRefusal(t, "site-4", "local cap")
		require.Equal(
			t,
			4.0,
			decodeOutput[state.BudgetStatus](t, a.runAtSite("site-4", "budget", "--json"), 0).Spent.Epsilon(),
		)
	})

	t.Run("the exchange enforces its own cap", func(t *testing.T) {
		first := a.publishBatch(t, "site-5", "within-cap")
		a.runAs("operator", "alliance", "set-cap", "--site", "site-5", "--epsilon-cap", "2").requireExitStatus(t, 0)
		retrainSite(t, "site-5")
		requireRefusal(t, "site-5", "over_budget")
		require.Regexp(
			t,
			`Spent: +epsilon 3,.*\nTotals: +epsilon 3 by sum.*\nRegistered at the exchange: +epsilon 2,`,
			a.runAtSite("site-5", "budget").stdout,
		)
		require.Equal(t, first, a.publishBatch(t, "site-5", "within-cap"))
		a.publishBatch(t, "site-5", "charged-generator", "--generator", first.GeneratorID.String())
	})

	t.Run("an invitation works once", func(t *testing.T) {
		invitationPath := a.inviteSite(t, "newcomer")
		runCommand(
			"cirrus",
			"site",
			"join",
			"--dir",
			t.TempDir(),
			"--invitation",
			invitationPath,
		).requireExitStatus(
			t,
			0,
		)
		refusal := runCommand("cirrus", "site", "join", "--dir", t.TempDir(), "--invitation", invitationPath)
		require.Contains(t, refusal.requireExitStatus(t, 1).stderr, "invitation")
	})
}

func TestFirstSignalEndsTraining(t *testing.T) {
	a := alliance{t.TempDir()}
	site, err := state.Create(a.getPath("site"), state.GetDefaultCap())
	require.NoError(t, err)
	require.NoError(t, site.SaveSchema(simulator.LabSchema()))
	require.NoError(t, syscall.Mkfifo(a.getPath("input.csv"), 0o600))
	process := newCommand(
		"cirrus",
		"site",
		"train",
		"--dir",
		site.Directory(),
		"--table",
		"labs",
		"--input",
		a.getPath("input.csv"),
	)
	require.NoError(t, process.Start())
	// This returns once the command has opened its input.
	input, err := os.OpenFile(a.getPath("input.csv"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { _ = input.Close() }()
	defer time.AfterFunc(waitTimeout, func() { _ = process.Process.Kill() }).Stop()
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, process.Wait(), "signal: terminated")
}

func TestScheduledPublishesContinueAfterRetrainingPastTheCap(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	startSchedule := func() (stop func()) {
		process := newCommand("cirrus", "site", "run", "--dir", a.getPath("site-1"), "--publish", "labs=1s")
		require.NoError(t, process.Start())
		stop = func() {
			_ = process.Process.Signal(syscall.SIGTERM)
			_ = process.Wait()
		}
		t.Cleanup(stop)
		return stop
	}
	getNewestRelease := func() protocol.Release {
		result := a.runAtSite("site-1", "status", "--count", "1", "--json")
		return decodeOutput[agent.Status](t, result, result.exitStatus).Releases[0]
	}
	first := a.publishBatch(t, "site-1", "first")
	requireMoreReleases := func() {
		// The second new release cannot have been in progress before this call.
		for range 2 {
			sequence := getNewestRelease().Sequence
			require.Eventually(
				t,
				func() bool { return getNewestRelease().Sequence > sequence },
				waitTimeout,
				pollInterval,
			)
		}
		require.Equal(t, first.GeneratorID, getNewestRelease().GeneratorID)
	}
	a.runAs("operator", "alliance", "set-cap", "--site", "site-1", "--epsilon-cap", "2").requireExitStatus(t, 0)
	killProcess(t, a.directory, "site-1")
	stop := startSchedule()
	requireMoreReleases()

	a.runAtSite("site-1", "train", "--table", "labs", "--input", a.getPath("site-1.csv")).requireExitStatus(t, 0)
	requireMoreReleases()
	stop()
	startSchedule()
	requireMoreReleases()
}

func TestSiteCommandsReportLocalFaultsBeforeAViewExists(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	requireFailedFinding := func(t *testing.T, expectedDetail string) {
		t.Helper()
		result := a.runAtSite("site-1", "status")
		result.requireExitStatus(t, 1)
		require.Regexp(t, `(?m)^failure .*`+expectedDetail, result.stdout)
	}

	t.Run("status fails at a paused site", func(t *testing.T) {
		a.runAtSite("site-1", "pause").requireExitStatus(t, 0)
		defer func() { a.runAtSite("site-1", "resume").requireExitStatus(t, 0) }()
		requireFailedFinding(t, "paused")
	})

	site, err := state.Open(a.getPath("site-1"))
	require.NoError(t, err)
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	for name, relativePath := range map[string]string{
		"generator": "artifacts/" + artifacts[0].ID.String() + ".model",
		"reference": "artifacts/" + artifacts[1].ID.String() + ".model",
		"schema":    "schemas/labs.schema",
	} {
		t.Run("status fails for a corrupt "+name, func(t *testing.T) {
			path := filepath.Join(site.Directory(), relativePath)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, content[1:], 0o600))
			defer func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }()
			requireFailedFinding(t, name+".* is corrupt")
		})
	}

	t.Run("score compares with the unrecalled batches", func(t *testing.T) {
		requireComparison := func(expected bool) {
			t.Helper()
			result := a.runAtSite("site-2", "score", "--table", "labs", "--json")
			require.Equal(t, expected, slices.ContainsFunc(decodeOutput[[]agent.CheckResult](t, result, 0),
				func(check agent.CheckResult) bool { return check.PoolStatistic != nil }))
			if !expected {
				require.Contains(t, result.stderr, "is not checked")
			}
		}
		a.publishBatch(t, "site-3", "first")
		requireComparison(true)
		a.runAs("operator", "alliance", "recall", "--site", "site-3", "--release-id", "first", "--reason", "test").
			requireExitStatus(t, 0)
		requireComparison(false)
	})
}

func TestSiteStatusFailsWheneverPublishingOrTheViewCannotWork(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	waitForStatus := func(expectedExitStatus int, expectedText string) {
		t.Helper()
		require.Eventually(t, func() bool {
			result := a.runAtSite("site-1", "status")
			return result.exitStatus == expectedExitStatus && strings.Contains(result.stdout, expectedText)
		}, waitTimeout, pollInterval, expectedText)
	}
	a.publishBatch(t, "site-1", "first")
	waitForStatus(1, "view of labs")
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.publishBatch(t, site, "first")
	}
	waitForStatus(0, "ready to publish")

	killProcess(t, a.directory, "site-2")
	waitForStatus(1, "validators are online")
	a.startStoppedProcesses(t)
	waitForStatus(0, "ready to publish")

	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	for _, process := range local.ListProcesses("storage")[1:] {
		require.NoError(t, process.Kill())
	}
	waitForStatus(1, "storage nodes are writable")
}
