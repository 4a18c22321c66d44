package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unmounted-year-omitted.md.
func TestBrokenPartitionLinkWithoutAReadableSiblingIsReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/2024/01/0.parquet": content, "disk/01/0.parquet": content})
	require.NoError(t, os.Mkdir("t/2023", 0o700))
	require.NoError(t, os.Symlink("../../disk/01", "t/2023/01"))
	require.Len(t, ExpandPatterns([]string{"t"}), 2)

	require.NoError(t, os.Rename("disk", "unmounted"))
	requireUnreadablePath(t, "t", "t/2023/01")
}
