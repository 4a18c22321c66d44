package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unsearchable-ancestor.md.
func TestRelativeDirectoryBelowAnUnsearchableAncestorIsRead(t *testing.T) {
	writeFiles(t, map[string]string{"work/t/0.parquet": encodeParquet(t, typedRows...)})
	t.Chdir("work")
	require.NoError(t, os.Chmod("..", 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod("..", 0o700)) })
	enforceFilePermissions(t)
	expected := []string{"t/0.parquet"}
	require.Equal(t, expected, ExpandPatterns([]string{"t/*.parquet"}))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
}
