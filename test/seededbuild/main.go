// Command seededbuild builds cirrus and cirrus-bench for the tests, with a privacy noise and a patient split that
// depend only on the input. Whether a test's generator passes screening then does not vary between runs, and neither do
// the rows and the summary of a release whose ID the test chooses.
//
// Such programs have no privacy. Their edits exist only in a build overlay, so no release can contain them.
//
// Usage, in the repository's root: go run ./test/seededbuild OUTPUT_DIRECTORY
package main

import (
	_ "embed"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"

	"cirrus.example/cirrus/test/overlaytest"
)

//go:embed testdata/seeded_sampler.go
var seededSampler string

//go:embed testdata/seeded_secret.go
var seededSecret string

// Each sampler is keyed by the arguments of its release, because releases run in parallel, in any order.
var edits = []struct{ path, original, replacement string }{
	{"internal/privacy/dp/release.go", "newSampler()", "newSeededSampler(name, sigma, values)"},
	{"internal/privacy/dp/contribution.go", "newSampler()", "newSeededSampler(data.PatientCount, len(data.Patients))"},
	{
		"internal/site/state/state.go", "SplitKey: generateSecret()",
		`SplitKey: [32]byte(fmt.Appendf(nil, "%32s", filepath.Base(directory)))`,
	},
	{
		"internal/site/state/artifacts.go",
		"SamplingSecret: generateSecret()",
		"SamplingSecret: s.deriveSamplingSecret()",
	},
	{"internal/storage/ingest/inspect.go", "_, _ = rand.Read(seed[:])", "_ = rand.Read"},
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./test/seededbuild OUTPUT_DIRECTORY")
	}
	if err := buildPrograms(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func buildPrograms(outputDirectory string) (err error) {
	sources := map[string]string{
		"internal/privacy/dp/seeded_sampler.go": seededSampler, "internal/site/state/seeded_secret.go": seededSecret,
	}
	for _, edit := range edits {
		if sources[edit.path], err = overlaytest.ReplaceOnce(edit.path, edit.original, edit.replacement); err != nil {
			return err
		}
	}
	directory, err := os.MkdirTemp("", "seededbuild-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := overlaytest.WriteOverlayTo(directory, sources)
	if err != nil {
		return err
	}
	output, err := exec.Command("go", "build", "-trimpath", "-overlay", overlayPath,
		"-o", filepath.Clean(outputDirectory)+"/", "./cmd/cirrus", "./cmd/cirrus-bench").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build the seeded programs: %w\n%s", err, output)
	}
	return nil
}
