package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/broken-patient-partition-link-refused.md.
func TestBrokenImageLinkWithAPartitionNameIsNoPart(t *testing.T) {
	writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...), "archive/7/1.png": ""})
	require.NoError(t, os.Mkdir("t/images", 0o700))
	require.NoError(t, os.Symlink("../../archive/7", "t/images/patient_id=7"))
	expected := []string{"t/0.parquet"}
	require.Equal(t, expected, ExpandPatterns([]string{"t"}))

	require.NoError(t, os.RemoveAll("archive/7"))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
	requireUnreadablePath(t, "t", "t/images/patient_id=7")
}

func TestBrokenLinkWithTheKeyOfAnotherPartitionIsRefused(t *testing.T) {
	writeFiles(t, map[string]string{"t/2024/month=1/0.parquet": encodeParquet(t, typedRows...)})
	require.NoError(t, os.Mkdir("t/2023", 0o700))
	require.NoError(t, os.Symlink("unmounted", "t/2023/month=1"))
	for _, pattern := range []string{"t", "./t/", "t/*/*/*.parquet"} {
		_, _, err := ReadUsableFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		require.ErrorContains(t, err, "t/2023/month=1", pattern)
	}
}
