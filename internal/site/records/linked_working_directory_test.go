package records

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelativeInputDoesNotDependOnALinkInTheWorkingDirectory(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{
		"disk/day/notes.txt": "", "disk/export/0.parquet": part,
		"disk/table/0.parquet": part, "disk/table/_delta_log/0.json": "",
	})
	root, err := os.Getwd()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(filepath.Join("disk", "day"), "current"))
	readPattern := func(pattern string) error {
		_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		return err
	}
	const refusal = "belongs to the Delta table"
	t.Chdir(filepath.Join(root, "disk", "day"))
	require.NoError(t, readPattern("../export"))
	require.ErrorContains(t, readPattern("../table/*.parquet"), refusal)

	t.Chdir(filepath.Join(root, "current")) // Like a shell, this sets $PWD to the link.
	exportError, tableError := readPattern("../export"), readPattern("../table/*.parquet")
	t.Run("plain directory", func(t *testing.T) {
		require.NoError(t, exportError)
	})
	t.Run("Delta table", func(t *testing.T) {
		require.ErrorContains(t, tableError, refusal)
	})
}
