package panels_test

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/overlaytest"
)

var plantsBugs = flag.Bool(
	"planted-bugs",
	false,
	"compile the panel protocol with each planted bug, and expect the tests to fail",
)

// plantedBugs each remove one step of the safety argument in runner.go, or of its progress.
var plantedBugs = []struct{ name, path, original, replacement string }{
	{
		"failing score not committed at once",
		"../../panel/scheduler/scheduler.go",
		"if p.isDecided || hasNewFailure {",
		"if p.isDecided {",
	},
	{
		"quorum ignores skipped validators",
		"../../panel/rules.go",
		"otherColluders.getSafeCount(), r.getSkipFloor(invitedCount))",
		"min(0, otherColluders.getSafeCount()))",
	},
	{
		"committed scores not merged",
		"../../panel/state.go",
		"*s = next",
		"*s = next; s.Scores = added",
	},
	{
		"validator scores again",
		"../../site/scoring/scoring.go",
		"v.scores.Get(key); isRetained {",
		"v.scores.Get(key); isRetained && false {",
	},
	{
		"node takes an unverified score",
		"streams.go",
		"*frame.Score); err != nil {",
		"*frame.Score); err != nil && false {",
	},
	{
		"stream outlives a suspension",
		"streams.go",
		"if err := authorize(ctx); err != nil {",
		"if err := authorize(ctx); err != nil && false {",
	},
	{
		"replica trusts the node's check",
		"../../coordinator/ledger/signatures.go",
		"err != nil && !hasRetiredSignature",
		"err != nil && false && !hasRetiredSignature",
	},
	{
		"prefetched with other keys",
		"../../coordinator/ledger/signatures.go",
		"if keys.coversRevision(result.revision) {",
		"if result.revision != 0 {",
	},
	{
		"verified by the leader with other keys",
		"../../coordinator/ledger/signatures.go",
		"case keys.coversRevision(entry.VerifiedRevision):",
		"case entry.VerifiedRevision != 0:",
	},
	{
		"prefetched for other content",
		"../../coordinator/ledger/signatures.go",
		" && *e.verifiedContent == contentDigest",
		"",
	},
	{
		"invalid signature in a block ignored",
		"../../coordinator/ledger/signatures.go",
		"if !isValid {",
		"if !isValid && false {",
	},
	{"summary digest not signed", "../../protocol/release.go", "`json:\"summary_digest,omitzero\"`", "`json:\"-\"`"},
	{
		"lease never ends",
		"../../coordinator/leader/leases.go",
		"leaseDuration = 4 * protocol.ClaimInterval",
		"leaseDuration = time.Hour",
	},
	{
		"stalled panel kept",
		"../../panel/scheduler/scheduler.go",
		"if p.isStalled && !p.isDecided {",
		"if p.isStalled && false {",
	},
	{
		"refusal stops the block",
		"../../coordinator/ledger/block.go",
		"results[index] = tx.applyRegistration(entry.Registration)",
		"if results[index] = tx.applyRegistration(entry.Registration); results[index].Err != nil { return results, nil }",
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			source := overlaytest.EditSource(t, bug.path, bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			// The outcome is read from the output, because a build error fails the command too.
			output, _ := exec.Command(
				"go",
				"test",
				"-overlay",
				overlaytest.WriteOverlay(t, map[string]string{bug.path: source}),
				"-vet=off",
				"-failfast",
				"-skip",
				"Planted|Fuzz|Overload",
				".",
				"../../panel/...",
				"../../coordinator/ledger",
			).CombinedOutput()
			failures := regexp.MustCompile(`--- FAIL: \w+`).FindAllString(string(output), -1)
			require.NotEmpty(t, failures, string(output))
			t.Log(failures)
		})
	}
}
