package imports

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers lists trees below internal, from the lowest layer. A package belongs to its longest listed prefix, and
// may import only that tree and those of lower layers.
var layers = [][]string{
	{"base"},
	{"format/codec", "format/digest", "format/predicate"},
	{"format/schema"},
	{"numeric"},
	{"format"},
	{"protocol", "privacy"},
	{"defense", "panel"},
	{"kind"},
	{"transport", "viewrender", "coordinator/ledger"},
	{"diagnosis", "reader/diskcache", "reader/filename", "reader/learner", "coordinator/recovery"},
	{"coordinator/replication"},
	{"coordinator", "storage", "site", "client"},
	{"reader"},
	{"admin"},
}

// findLayer returns the index -1 for a package outside every layer.
func findLayer(path string) (tree string, layerIndex int) {
	layerIndex = -1
	for index, trees := range layers {
		for _, candidate := range trees {
			if matchTrees(candidate)(strings.TrimPrefix(path, "internal/")) && len(candidate) > len(tree) {
				tree, layerIndex = candidate, index
			}
		}
	}
	return tree, layerIndex
}

func TestImportsRunDownward(t *testing.T) {
	isLayered := matchTrees("internal", "client")
	for path, imports := range loadImportGraph(t) {
		// Test harnesses start several roles.
		if !isLayered(path) || path == "internal" || strings.HasSuffix(path, "test") {
			continue
		}
		tree, layerIndex := findLayer(path)
		require.GreaterOrEqual(t, layerIndex, 0, "%s is in no layer", path)
		for _, imported := range imports {
			if importedTree, importedIndex := findLayer(imported); isLayered(imported) && importedTree != tree {
				assert.Less(t, importedIndex, layerIndex, "%s imports %s", path, imported)
			}
		}
	}
}
