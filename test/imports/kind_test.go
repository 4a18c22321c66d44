package imports

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// findKindUses returns the identifiers with which source could branch on a kind, or get a schema that its kind
// has not validated.
func findKindUses(t *testing.T, path string, source any) (uses []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	for node := range ast.Preorder(file) {
		selector, isSelector := node.(*ast.SelectorExpr)
		if !isSelector {
			continue
		}
		operand, name := types.ExprString(selector.X), selector.Sel.Name
		isSchemaPackage := operand == "schema" && (strings.HasPrefix(name, "Kind") || name == "Parse" || name == "Load")
		if isSchemaPackage || (name == "Kind" && strings.HasSuffix(strings.ToLower(operand), "schema")) {
			uses = append(uses, operand+"."+name)
		}
	}
	return uses
}

func TestKindUsesAreFound(t *testing.T) {
	source := `package p; var _ = b.Schema.Kind == "scan" || k == schema.KindTable || entry.Kind == schema.Parse`
	require.Equal(t, []string{"b.Schema.Kind", "schema.KindTable", "schema.Parse"}, findKindUses(t, "p.go", source))
}

// The attacks and simulated populations in bench are written for one kind each, and are exempt.
func TestOnlyTheRegistryReadsTheKind(t *testing.T) {
	isExempt := matchTrees("../../internal/kind", "../../internal/format/batch/batchtest")
	for _, root := range []string{"client", "cmd/cirrus", "cmd/cirrus-reader", "internal"} {
		require.NoError(t, filepath.WalkDir("../../"+root, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !isExempt(path) {
				assert.Empty(t, findKindUses(t, path, nil), "%s must call package kind", path)
			}
			return err
		}))
	}
}
