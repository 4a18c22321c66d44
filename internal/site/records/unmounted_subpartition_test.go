package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unmounted-subpartition-omitted.md.
func TestBrokenPartitionLinkInsideAKnownPartitionIsRefused(t *testing.T) {
	writeFiles(t, map[string]string{"t/year=2023/0.parquet": encodeParquet(t, typedRows...)})
	require.NoError(t, os.Mkdir("t/year=2024", 0o700))
	require.NoError(t, os.Symlink("unmounted", "t/year=2024/month=1"))
	_, _, err := ReadUsableFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
	require.ErrorContains(t, err, "t/year=2024/month=1")
}
