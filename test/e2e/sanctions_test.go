package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
)

func TestOperatorAndPublisherSeeEachSanction(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	runAsOperator := func(arguments ...string) commandResult {
		return a.runAs("operator", append([]string{"alliance"}, arguments...)...)
	}
	getSiteStatus := func(site string) string { return a.runAtSite(site, "status").stdout }
	for _, site := range localcluster.ListSiteNames(siteCount) {
		a.publishBatch(t, site, "first")
	}
	a.waitForConsensus(t)
	require.Empty(t, a.runAtSite("site-1", "score", "--table", "labs").requireExitStatus(t, 0).stderr)

	t.Run("swapped labels", func(t *testing.T) {
		runCommand("cirrus", "cluster", "up", "--dir", a.directory, "--sites", "7").requireExitStatus(t, 0)
		path := a.simulateRecords(t, "site-7")
		records, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(
			t,
			os.WriteFile(
				path,
				[]byte(strings.NewReplacer(",0\n", ",1\n", ",1\n", ",0\n").Replace(string(records))),
				0o600,
			),
		)
		a.runAtSite("site-7", "train", "--table", "labs", "--input", path).requireExitStatus(t, 0)
		require.Contains(
			t,
			a.runAtSite("site-7", "score", "--table", "labs").stderr,
			"other sites' accepted batches fail",
		)

		for range 9 {
			require.Contains(
				t,
				a.runAtSite("site-7", "publish", "--table", "labs").requireExitStatus(t, 1).stdout,
				"rejected",
			)
		}
		require.Contains(t, getSiteStatus("site-7"), "one batch every 1s")
		status := runAsOperator("status", "--nodes-only").stdout
		require.Regexp(t, `site-7 +online, one batch per 1s +2 of 10 +0 +9 +\d+ +0 +0\n`, status)
		require.Regexp(t, `site-1 +online +2 of 10 +1 +0 +[1-9]\d* +0 +0\n`, status)
		runAsOperator("suspend", "--name", "site-7", "--lift", "--reason", "records fixed").requireExitStatus(t, 0)
		require.NotContains(t, getSiteStatus("site-7"), "one batch every")
	})

	t.Run("recalled generator", func(t *testing.T) {
		shortID := a.publishBatch(t, "site-2", "first").GeneratorID.String()[:12]
		a.publishBatch(t, "site-2", "second", "--generator", shortID)
		recallGenerator := func(id string) commandResult {
			return runAsOperator("recall", "--site", "site-2", "--generator", id, "--reason", "backdoor")
		}
		require.Contains(t, recallGenerator("0123456789ab").requireExitStatus(t, 1).stderr, shortID)
		// In a request, the zero ID selects every generator.
		recallGenerator(strings.Repeat("0", 64)).requireExitStatus(t, 1)
		recallGenerator(shortID[:4]).requireExitStatus(t, 2)
		recallGenerator(shortID).requireExitStatus(t, 0)
		require.Regexp(t, `failure +table labs .*backdoor.*cirrus site train`, getSiteStatus("site-2"))
		require.Regexp(t, `accepted +in version \d+; recalled: backdoor`, getSiteStatus("site-2"))
		for _, subcommand := range []string{"score", "publish"} {
			require.Contains(
				t,
				a.runAtSite("site-2", subcommand, "--table", "labs").requireExitStatus(t, 1).stderr,
				"cirrus site train",
			)
		}
	})
}
