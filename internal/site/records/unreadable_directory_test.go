package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionWithAMissingLinkTargetIsReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"export/year=2023/0.parquet": content, "disk/0.parquet": content})
	require.NoError(t, os.Symlink("../disk", "export/year=2024"))
	patterns := []string{"export", "export/*/*.parquet"}
	for _, pattern := range patterns {
		require.Len(t, ExpandPatterns([]string{pattern}), 2)
	}

	require.NoError(t, os.Rename("disk", "unmounted"))
	for _, pattern := range patterns {
		_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		require.ErrorContains(t, err, "year=2024", pattern)
	}
}

func TestUnrelatedEntriesAreNoUnreadableDirectories(t *testing.T) {
	const part = "export/year=2023/0.parquet"
	writeFiles(t, map[string]string{part: encodeParquet(t, typedRows...), "export/README": "", "export/logs/a.txt": ""})
	for _, name := range []string{"notes.txt", ".lock", "lost+found"} {
		require.NoError(t, os.Symlink("missing", "export/"+name))
	}
	for _, pattern := range []string{"export", "export/*/*.parquet", "export/*/0.parquet", "*/*/0.parquet"} {
		require.Equal(t, []string{part}, ExpandPatterns([]string{pattern}), pattern)
	}
}
