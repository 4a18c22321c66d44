package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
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
