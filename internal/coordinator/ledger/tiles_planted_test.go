package ledger_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/overlaytest"
)

var plantsBugs = flag.Bool("planted-bugs", false, "compile each planted sealing bug, and expect a test to fail")

var plantedSealingBugs = []struct{ name, file, original, replacement string }{
	{"sealed record taken for absent", "sealed_reads.go", "\t\tg.refuseSealed(key)\n", ""},
	{"unreadable tile taken for empty", "sealed_reads.go", "loaded, err = r.loadTile(descriptor, layout)",
		"if loaded, _ = r.loadTile(descriptor, layout); loaded == nil { loaded = new(tile.Tile) }"},
	{"scan skips a record", "sealed_reads.go", "s.makeKey(loaded.End)", "s.makeKey(loaded.End + 1)"},
	{"deleted records not compared", "tiles.go", "checksum != c.Checksum", "false"},
	{"seal repeated or out of order", "tiles.go", " || c.Start != GetSealedEnd(tx, c.Kind)", ""},
	{"collected tile committed", "tiles.go", "err != nil {\n\t\treturn empty, err\n\t}\n\ttx.ReadWriter",
		"err != nil {\n\t}\n\ttx.ReadWriter"},
	{"layout of a tile deleted", "seal_plan.go", "retainIf(IsTile(", "retainIf(false && IsTile("},
	{"policy deleted", "seal_plan.go", "retainIf(event.Policy != nil)", "recordDeleted"},
	{"pending release deleted", "seal_plan.go", "\t}\n\treturn recordRetained", "\t}\n\treturn recordDeleted"},
	{"recent rejection deleted", "seal_plan.go", "retainIf(p.recentRejections[sequence])", "recordDeleted"},
	{"recall deleted", "seal_plan.go", "retainIf(entry.Kind != protocol.EntryBatch)", "recordDeleted"},
	{"last model deleted", "seal_plan.go", "== entry.Index)", "< 0)"},
	{"unsealed model dropped", "seal_plan.go", " && uint64(index) < GetSealedEnd(tx, protocol.TileLeaves)", ""},
	{"hash for appends deleted", "../../format/poollog/sealing.go", "(position+2)<<level", "(position+1)<<level"},
	{"recall of a sealed batch ignored", "sealed_batches.go", "] = recall.ReleaseID", `] = ""`},
}

func TestPlantedSealingBugsAreCaught(t *testing.T) {
	for _, bug := range plantedSealingBugs {
		t.Run(bug.name, func(t *testing.T) {
			source := overlaytest.EditSource(t, bug.file, bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			overlayPath := overlaytest.WriteOverlay(t, map[string]string{bug.file: source})
			// A build error fails the command too, so the outcome is read from the output.
			output, _ := exec.Command("go", "test", "-overlay", overlayPath, "-vet=off", "-failfast",
				"-run", "Seal", "-skip", "Planted", ".").CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: Test")
		})
	}
}
