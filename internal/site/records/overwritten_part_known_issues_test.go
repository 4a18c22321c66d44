package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/damaged-hive-part-omitted.md.
func TestTruncatedOrOverwrittenHivePartIsListedOrReported(t *testing.T) {
	for name, content := range map[string]string{"truncated": "", "overwritten": "blocks of another file"} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/000000_0": encodeParquet(t, typedRows...), "t/000001_0": content})
			patterns := []string{"t"}
			var report Report
			report.AddUnreadFiles(patterns, nil)
			entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 2, entryCount) })
		})
	}
}
