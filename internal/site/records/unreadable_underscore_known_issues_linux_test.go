package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/underscore-names-omitted.md.
func TestUnreadableUnderscoreDirectoryIsReported(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/_2023/0.parquet": part, "t/2024/0.parquet": part})
	listIssues := func() []Issue {
		var report Report
		report.AddUnreadFiles([]string{"t"}, nil)
		return report.Issues
	}
	enforceFilePermissions(t)
	require.NotEmpty(t, listIssues())

	require.NoError(t, os.Chmod("t/_2023", 0))
	issues := listIssues()
	require.NoError(t, os.Chmod("t/_2023", 0o700))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, issues) })
}

func TestBrokenLinkWithAnUnderscoreNameIsReported(t *testing.T) {
	writeFiles(t, map[string]string{"t/2024/0.parquet": encodeParquet(t, typedRows...)})
	require.NoError(t, os.Symlink("unmounted", "t/_2023"))
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, report.Issues) })
}
