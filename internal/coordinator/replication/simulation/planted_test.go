package simulation

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/overlaytest"
)

var plantsBugs = flag.Bool(
	"planted-bugs",
	false,
	"compile package core with each planted bug, and expect the tests to fail",
)

// plantedBugs are edits to the files of package core. They are compiled through an overlay, so
// the product holds no switch that disables a safeguard.
var plantedBugs = []struct{ name, file, original, replacement string }{
	{
		"no recovery",
		"node.go",
		"node.startPoll()",
		"if node.log.metadata.Last.Index > 0 { node.startRaft(0) } else { node.startPoll() }",
	},
	{"poll of a majority", "recovery.go", "len(summary.missing) > 0", "len(summary.missing) >= len(n.poll.replies)"},
	{"one poll round", "recovery.go", "case !summary.isStable:", "case false:"},
	{
		"polled log not copied",
		"recovery.go",
		"case n.log.metadata.Last.isBefore(best.Last):",
		"case n.log.metadata.Last.Index == 0:",
	},
	{"barrier not awaited", "recovery.go", "sendReply(current.isCommitted)", "sendReply(true)"},
	{"lost majority ignored", "recovery.go", " || summary.isMajorityLost:", ":"},
	{"lost voter still heard", "node.go", " && !n.isLost(message.From.Name)", ""},
	{
		"lost voter not counted as an empty disk",
		"recovery.go",
		"if !isPresent(name) {\n\t\t\treturn true",
		"if !isPresent(name) {\n\t\t\treturn false",
	},
	{"removal in a poll ignored", "recovery.go", "n.recordRemoved(request.Poll.Removed)", ""},
	{"no vote for self", "raft.go", "metadata.Vote = n.id", "metadata.Vote = raft.None"},
	{"vote counts for any incarnation", "raft.go", "envelope.ReplyTo = receiver.candidateIncarnation", ""},
	{"former member's commit ignored", "node.go", "n.commitThrough(*message.Committed)", ""},
	{"log not synced", "raft.go", "n.log.update(ready.MustSync,", "n.log.update(false,"},
	{
		"read without a quorum",
		"leader.go",
		"n.leadership.queuedReads = append(n.leadership.queuedReads, finish)",
		"finish(nil)",
	},
	{"unknown outcome reported as a refusal", "leader.go", "protocol.CodeOutcomeUnknown", "protocol.CodeNotLeader"},
	{"staged state not cleared", "store.go", "if isFirst {", "if false {"},
	{
		"snapshot installed in two writes",
		"copy.go",
		"n.log.update(true, func(transaction Transaction) {\n\t\tactivateStagedState(transaction)",
		"n.log.store.Update(true, activateStagedState)\nn.log.update(true, func(transaction Transaction) {",
	},
	{
		"chunks of different snapshots",
		"copy.go",
		" || (chunk.Sequence > 0 && chunk.SnapshotID != copier.snapshotID)",
		"",
	},
	{"state agreed without a majority", "agreement.go", "if applied.Hash == 0 {", "if true {"},
	{"diverged replica keeps running", "agreement.go", "if (isKnown && !isEqual) ||", "if (false && isKnown) ||"},
	{"diverged leader keeps running", "agreement.go", "(!canAgree && len", "(false && !canAgree && len"},
	{
		"command proposed before its version",
		"../../ledger/ledger.go",
		"if err := checkRequiredVersion(version, command); err != nil {",
		"if err := error(nil); err != nil {",
	},
	{"membership not copied with the state", "copy.go", "n.log.setMembership(transaction, state.Membership)", ""},
	{"old disks serve unconfirmed", "leader.go", "n.isConfirmed = n.hasConfirmedQuorum()", "n.isConfirmed = true"},
	{"containment by term and index", "restore.go", " || end.ConflictsWith(b.getChecksum)", ""},
	{"unfinished restore sends messages", "node.go", "if n.origin == nil {", "if true {"},
	{"restore amended without its log", "archive.go", "n.log.metadata.Commit = n.log.metadata.Last.Index", ""},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path := filepath.Join("..", "core", bug.file)
			source := overlaytest.EditSource(t, path, bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			output := runTestsWithOverlay(overlaytest.WriteOverlay(t, map[string]string{path: source}))
			failures := regexp.MustCompile(`--- FAIL: \w+|\d+ of \d+ schedules failed`).FindAllString(output, -1)
			require.NotEmpty(t, failures, output)
			t.Log(failures)
		})
	}
}

func runTestsWithOverlay(overlayPath string) (output string) {
	// The caller reads the outcome from the output, because a build error fails the command too.
	combined, _ := exec.Command(
		"go",
		"test",
		"-overlay",
		overlayPath,
		"-vet=off",
		"-skip",
		"Planted|SeedReproduces",
		".",
		"-failfast",
		"-registers",
		"-schedules",
		"1000",
	).CombinedOutput()
	return string(combined)
}
