package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/recursive-pattern-omits-files.md.
func TestRecursivePatternListsEveryDepthOrIsReported(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/2023/0.parquet": part, "t/2024/01/0.parquet": part})
	require.Len(t, ExpandPatterns([]string{"t"}), 2)
	patterns := []string{"t/**/*.parquet"}
	paths := ExpandPatterns(patterns)
	_, _, err := ReadFiles(labSchema, paths, Options{})
	var report Report
	report.AddUnreadFiles(patterns, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, len(paths) == 2 || err != nil || len(report.Issues) > 0, "only %q is read", paths)
	})
}
