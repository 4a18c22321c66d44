package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/damaged-hive-part-omitted.md.
func TestHivePartWithAZeroedHeaderIsListedOrReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/000000_0": content, "t/000001_0": content})
	patterns := []string{"t"}
	require.Len(t, ExpandPatterns(patterns), 2)

	require.NoError(t, os.WriteFile("t/000001_0", append(make([]byte, 16), content[16:]...), 0o600))
	var report Report
	report.AddUnreadFiles(patterns, nil)
	entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
	require.Equal(t, 2, entryCount)
}
