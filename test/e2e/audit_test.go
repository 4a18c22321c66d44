package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
)

func TestPrivacyOfficerSeesEverySanction(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "monday")
	runOperator := func(expectedExitStatus int, arguments ...string) {
		a.runAs("operator", append([]string{"alliance"}, arguments...)...).requireExitStatus(t, expectedExitStatus)
	}
	trail := a.getPath("trail")
	checkpoint := a.getPath("verified")
	verifyNewEvents := func() audit.Report {
		a.runAs("auditor", "audit", "export", "--dir", trail).requireExitStatus(t, 0)
		result := a.runAs("auditor", "audit", "verify", "--json", "--checkpoint", checkpoint, trail)
		return decodeOutput[audit.Report](t, result, 0)
	}
	earlier := verifyNewEvents()
	runOperator(0, "set-cap", "--site", "site-1", "--epsilon-cap", "7.5")
	runOperator(1, "set-cap", "--site", "site-1", "--epsilon-cap", "0.1")
	runOperator(2, "recall", "--site", "site-1", "--reason", "backdoor found")
	runOperator(0, "recall", "--site", "site-1", "--release-id", "monday", "--reason", "backdoor found")
	runOperator(0, "suspend", "--name", "site-1", "--reason", "under review")
	require.Contains(t, a.runAs("site-1", "pool", "versions").requireExitStatus(t, 1).stderr, "suspended")
	runOperator(0, "set-colluders", "--count", "1")

	invitation := a.getPath("officer.invitation")
	exportPath := a.getPath("ledger.jsonl")
	runOperator(0, "invite", "--name", "officer", "--role", "auditor", "--output", invitation)
	runCommand("cirrus", "join", "--invitation", invitation, "--dir", a.getPath("officer")).requireExitStatus(t, 0)
	a.runAs("site-2", "audit", "export", "--output", exportPath).requireExitStatus(t, 1)
	require.NoFileExists(t, exportPath)
	a.runAs("officer", "audit", "export", "--output", exportPath).requireExitStatus(t, 0)
	require.Equal(t, earlier.EventCount, verifyNewEvents().ResumedEventCount)
	runCommand("cirrus", "cluster", "down", "--dir", a.directory).requireExitStatus(t, 0)

	require.EqualValues(
		t,
		2,
		decodeOutput[audit.Report](t, a.runAs("officer", "audit", "verify", "--json", exportPath), 0).Version,
	)
	report := a.runAs("officer", "audit", "report", "--site", "site-1", exportPath).requireExitStatus(t, 0).stdout
	t.Log(report)
	for _, expected := range []string{"of 7.5", "1 accepted", "recalled release monday", "suspended site-1: under review"} {
		require.Contains(t, report, expected)
	}
	require.Regexp(t, `(?s)complete up to 20\d\d-.*caps are the exchange's.*by release ID: monday`, report)
	require.NotContains(t, report, "site-2")
	resumed := a.runAs("officer", "audit", "report", "--site", "site-1", "--checkpoint", checkpoint, trail)
	require.Contains(t, resumed.requireExitStatus(t, 0).stdout, "suspended site-1: under review")
	require.NoError(t, os.Remove(filepath.Join(trail, "000000000000.jsonl")))
	incomplete := a.runAs("officer", "audit", "verify", "--checkpoint", checkpoint, trail)
	require.Contains(t, incomplete.requireExitStatus(t, 1).stderr, "is missing")

	export, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	require.NoError(
		t,
		os.WriteFile(exportPath, bytes.ReplaceAll(export, []byte("under review"), []byte("by mistake")), 0o600),
	)
	require.Contains(t, a.runAs("officer", "audit", "verify", exportPath).requireExitStatus(t, 1).stderr, "modified")
}

func TestAuditTrailNamesTheOperatorWhoRemovedACoordinator(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	listActions := func() []audit.Action {
		a.runAs("auditor", "audit", "export", "--dir", a.getPath("trail")).requireExitStatus(t, 0)
		result := a.runAs("auditor", "audit", "report", "--json", a.getPath("trail"))
		return decodeOutput[audit.Report](t, result, 0).Actions
	}
	earlier := listActions()
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")
	added := listActions()[len(earlier):]
	require.NotEmpty(t, added)

	require.True(t, slices.ContainsFunc(added, func(action audit.Action) bool {
		return action.Actor == "operator" && action.TimeMs > earlier[len(earlier)-1].TimeMs
	}), "the new actions are %+v", added)
}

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
