package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

func TestScheduleContinuesWithoutTheHeaderOfAGeneratorOverTheCap(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	first := a.publishBatch(t, "site-1", "first")
	a.stopProcess(t, "site-1")
	result := a.runAtSite("site-1", "train", "--table", "labs", "--input", a.getPath("site-1.csv"), "--json")
	generator := decodeOutput[struct{ Artifacts []state.ArtifactInfo }](t, result, 0).Artifacts[0]
	a.runAs("operator", "alliance", "set-cap", "--site", "site-1", "--epsilon-cap", "2").requireExitStatus(t, 0)
	require.NoError(t, os.Remove(filepath.Join(a.getPath("site-1"), "artifacts", generator.ID.String()+".header")))

	process := newCommand("cirrus", "site", "run", "--dir", a.getPath("site-1"), "--publish", "labs=1s")
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		_ = process.Wait()
	})
	var status agent.Status
	hasNewRelease := false
	for deadline := time.Now().Add(15 * time.Second); !hasNewRelease && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
		result = a.runAtSite("site-1", "status", "--count", "1", "--json")
		status = decodeOutput[agent.Status](t, result, result.exitStatus)
		hasNewRelease = status.Releases[0].Sequence > first.Sequence
	}
	// The exit status is always 1 here, because the table has too few publishers for a view.
	hasFailure := slices.ContainsFunc(status.Findings, func(finding agent.Finding) bool {
		return finding.Subject == "table labs" && finding.Level == agent.LevelFailure
	})
	require.True(t, hasNewRelease, "the schedule is stopped")
	require.False(t, hasFailure, "site status reports a failure")
}
