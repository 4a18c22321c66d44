package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedPullRenamesFilesWithUnescapedNames(t *testing.T) {
	names := func(yield func(string, error) bool) {
		_ = yield("0-a.parquet", nil) && yield("1-val~-b.parquet", nil) && yield("2-test~.parquet", nil)
	}
	output := pullOutput{directory: t.TempDir()}
	for _, name := range []string{"0-a.parquet", "1-val-b.parquet", "other.parquet"} {
		require.NoError(t, os.WriteFile(filepath.Join(output.directory, name), nil, 0o600))
	}
	listNames := func() []string {
		listed, err := fs.Glob(os.DirFS(output.directory), "*")
		require.NoError(t, err)
		return listed
	}
	require.ErrorContains(t, prepareOutputDirectory(names, output), "holds 1 Parquet files")
	require.Contains(t, listNames(), "1-val-b.parquet", "a refused pull changed the directory")

	require.NoError(t, os.Remove(filepath.Join(output.directory, "other.parquet")))
	for range 2 {
		require.NoError(t, prepareOutputDirectory(names, output))
		require.Equal(t, []string{"0-a.parquet", "1-val~-b.parquet"}, listNames())
	}
}
