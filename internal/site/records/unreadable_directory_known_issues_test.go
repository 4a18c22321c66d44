package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/unreadable-directory-omitted.md.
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
		_, report, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		knownissue.ExpectFailure(t, func(t require.TestingT) {
			if err == nil {
				report.AddUnreadFiles([]string{pattern}, nil)
				require.NotEmpty(t, report.Issues, pattern)
			}
		})
	}
}
