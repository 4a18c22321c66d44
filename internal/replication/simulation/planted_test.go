package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plantsBugs = flag.Bool("planted-bugs", false, "compile package core with each planted bug, and expect the tests to fail")

// plantedBugs are edits to the files of package core. They are compiled through an overlay, so
// the product holds no switch that disables a safeguard.
var plantedBugs = []struct{ name, file, original, replacement string }{
	{"no recovery", "node.go", "node.startPoll()", "if node.log.metadata.Last.Index > 0 { node.startRaft(0) } else { node.startPoll() }"},
	{"poll of a majority", "recovery.go", "len(summary.missing) > 0", "len(summary.missing) >= len(n.poll.replies)"},
	{"one poll round", "recovery.go", "case !summary.isStable:", "case false:"},
	{"polled log not copied", "recovery.go", "case n.log.metadata.Last.isBefore(best.Last):", "case n.log.metadata.Last.Index == 0:"},
	{"barrier not awaited", "recovery.go", "sendReply(current.isCommitted)", "sendReply(true)"},
	{"lost majority ignored", "recovery.go", " || summary.isMajorityLost:", ":"},
	{"no vote for self", "raft.go", "term), n.id", "term), raft.None"},
	{"vote counts for any incarnation", "raft.go", "envelope.ReplyTo = receiver.candidateIncarnation", ""},
	{"former member's commit ignored", "node.go", "n.commitThrough(*message.Committed)", ""},
	{"log not synced", "raft.go", "n.log.update(ready.MustSync,", "n.log.update(false,"},
	{"read without a quorum", "leader.go", "n.leadership.queuedReads = append(n.leadership.queuedReads, finish)", "finish(nil)"},
	{"unknown outcome reported as a refusal", "leader.go", "protocol.CodeOutcomeUnknown", "protocol.CodeNotLeader"},
	{"staged state not cleared", "store.go", "if isFirst {", "if false {"},
	{"snapshot installed in two writes", "copy.go", "n.log.update(true, func(transaction Transaction) {\n\t\tactivateStagedState(transaction)",
		"n.log.store.Update(true, activateStagedState)\nn.log.update(true, func(transaction Transaction) {"},
	{"chunks of different snapshots", "copy.go", " || chunk.Sequence > 0 && chunk.SnapshotID != copier.snapshotID", ""},
	{"membership not copied with the state", "copy.go", "n.log.setMembership(transaction, state.Membership)", ""},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("..", "core", bug.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.original), "the edit no longer matches %s", bug.file)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			output := runTestsWithOverlay(t, path, strings.Replace(string(source), bug.original, bug.replacement, 1))
			failures := regexp.MustCompile(`--- FAIL: \w+|\d+ of \d+ schedules failed`).FindAllString(output, -1)
			require.NotEmpty(t, failures, output)
			t.Log(failures)
		})
	}
}

func runTestsWithOverlay(t *testing.T, path, source string) (output string) {
	sourcePath, overlayPath := filepath.Join(t.TempDir(), "source.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, []byte(source), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	// The caller reads the outcome from the output, because a build error fails the command too.
	combined, _ := exec.Command("go", "test", "-overlay", overlayPath, "-vet=off", "-skip", "Planted|SeedReproduces", ".",
		"-registers", "-schedules", "1000").CombinedOutput()
	return string(combined)
}
