// Package imports checks the boundaries between packages on which the privacy promise rests.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "cirrus.example/cirrus/"

// importGraph maps each package to its direct imports. This module's paths have no prefix.
type importGraph map[string][]string

// loadImportGraph omits the imports of tests and of the standard library.
func loadImportGraph(t *testing.T) importGraph {
	output, err := exec.Command(
		"go",
		"list",
		"-deps",
		"-f",
		`{{if not .Standard}}{{.ImportPath}} {{join .Imports " "}}{{end}}`,
		modulePrefix+"...",
	).Output()
	require.NoError(t, err)
	graph := importGraph{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		paths := strings.Fields(line)
		graph[paths[0]] = paths[1:]
	}
	return graph
}

// listDependencies returns root and everything that it imports, directly or not.
func (g importGraph) listDependencies(root string) []string {
	dependencies := []string{root}
	for index := 0; index < len(dependencies); index++ {
		for _, imported := range g[dependencies[index]] {
			if !slices.Contains(dependencies, imported) {
				dependencies = append(dependencies, imported)
			}
		}
	}
	return dependencies
}

// matchTrees returns a predicate for the packages at or below any of roots.
func matchTrees(roots ...string) func(string) bool {
	return func(path string) bool {
		return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(path+"/", root+"/") })
	}
}

func TestImportBoundaries(t *testing.T) {
	graph := loadImportGraph(t)
	trainingDependencies := graph.listDependencies("internal/site/training")
	require.Subset(
		t,
		trainingDependencies,
		[]string{"internal/site/records/source", "internal/site/state", "internal/privacy/dp"},
	)

	t.Run("training has no network code", func(t *testing.T) {
		// These file format libraries import net or net/http for helpers that training does not call.
		isExempt := matchTrees(
			"github.com/parquet-go/parquet-go",
			"github.com/xuri/excelize",
			"github.com/andybalholm/brotli",
			"github.com/google/uuid",
		)
		isForbidden := matchTrees("net", "crypto/tls", "os/exec", "internal/transport/rpc")
		for _, path := range slices.DeleteFunc(trainingDependencies, isExempt) {
			for _, imported := range graph[path] {
				require.False(t, isForbidden(imported) && imported != "net/url", "%s imports %s", path, imported)
			}
		}
	})
	requireOnlyImporters := func(t *testing.T, target string, allowed ...string) {
		for path := range graph {
			if !matchTrees(append(allowed, target)...)(path) {
				require.False(
					t,
					slices.ContainsFunc(graph.listDependencies(path), matchTrees(target)),
					"%s depends on %s",
					path,
					target,
				)
			}
		}
	}
	// The site agent and every exchange package are outside this list.
	t.Run("only training opens records", func(t *testing.T) {
		requireOnlyImporters(
			t,
			"internal/site/records",
			"internal/site/training",
			"internal/site/quality",
			"internal/admin/demo",
			"test/privacyaudit",
			"bench",
			"cmd",
		)
	})
	t.Run("no attack code ships to hospitals", func(t *testing.T) {
		requireOnlyImporters(t, "bench", "cmd/cirrus-bench")
	})
}
