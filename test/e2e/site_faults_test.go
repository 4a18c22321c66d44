package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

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
