package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/table-below-unsearchable-ancestor.md.
func TestTableBelowAnUnsearchableAncestorIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ logFile, workingDirectory, input string }{
		"delta":   {"_delta_log/0.json", "home/t/data", "."},
		"iceberg": {"metadata/v1.metadata.json", "home/t/data", "."},
		"link":    {"_delta_log/0.json", "home", "latest"},
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{
				"home/t/data/0.parquet": encodeParquet(t, typedRows...), "home/t/" + test.logFile: "",
			})
			require.NoError(t, os.Symlink("t/data", "home/latest"))
			ancestor, err := os.Getwd()
			require.NoError(t, err)
			t.Chdir(test.workingDirectory)
			enforceFilePermissions(t)
			_, _, err = ReadFiles(labSchema, ExpandPatterns([]string{test.input}), Options{})
			require.ErrorContains(t, err, "table whose log is")

			require.NoError(t, os.Chmod(ancestor, 0))
			_, _, err = ReadFiles(labSchema, ExpandPatterns([]string{test.input}), Options{})
			require.NoError(t, os.Chmod(ancestor, 0o700))
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
		})
	}
}
