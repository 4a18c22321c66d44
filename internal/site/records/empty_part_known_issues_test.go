package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/damaged-hive-part-omitted.md.
func TestHivePartOfOnlyZerosIsListedOrReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/000000_0": content, "t/000001_0": string(make([]byte, len(content)))})
	patterns := []string{"t"}
	var report Report
	report.AddUnreadFiles(patterns, nil)
	entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 2, entryCount) })
}
