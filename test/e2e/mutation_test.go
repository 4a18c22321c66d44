package e2e

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/checker"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/test/overlaytest"
)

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
		"balance.Spent.Add(c.Cost).Exceeds(", "balance.Spent.Exceeds("},
	{checker.PromiseBudget, "retried charge applied twice", "coordinator/ledger/accounts.go",
		"getArtifact(tx, site, c.ArtifactID)", `getArtifact(tx, "none", c.ArtifactID)`},
	{checker.PromiseReleaseID, "retried release registered twice", "coordinator/ledger/register.go",
		"return &existing, nil", "return nil, nil"},
	{checker.PromiseReleaseID, "other content acknowledged as a retry", "coordinator/ledger/register.go",
		"existing.Manifest == *manifest", "existing.Table == manifest.Table"},
	{checker.PromiseVersions, "stale latest", "coordinator/pool.go",
		"version = readLocal(s, poollog.GetVersion)", "version = readLocal(s, poollog.GetVersion) &^ 1"},
	{checker.PromiseVersions, "log entry with the replica's own clock", "coordinator/ledger/verdicts.go",
		"NewEntry(generator.Cost, tx.timeMs)", "NewEntry(generator.Cost, time.Now().UnixMicro())"},
	{
		checker.PromiseScreening,
		"rejected batch appended to the log",
		"coordinator/ledger/verdicts.go",
		"rejectedReleases.set(",
		"tx.appendEntry(state.NewEntry(artifactRecord{}.Cost, tx.timeMs)); rejectedReleases.set(",
	},
	{checker.PromiseQuorum, "quorum one score short", "coordinator/panel/rules.go",
		"r.GetQuorum(t.InvitedCount)-", "r.GetQuorum(t.InvitedCount)-1-"},
	{checker.PromiseQuorum, "failing scores ignored", "coordinator/panel/rules.go",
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
	require.NoError(t, runGoBuild("-overlay", overlayPath, "-o", executable, "./cmd/cirrus"))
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
