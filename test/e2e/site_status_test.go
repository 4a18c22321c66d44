package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
)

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
