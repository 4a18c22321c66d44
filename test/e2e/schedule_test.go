package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
)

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
