package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/zeroed-only-part-omitted.md.
func TestZeroedOnlyPartOfADirectoryIsListedOrReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/2021/labs.pq": content, "t/2022/labs.pq": string(make([]byte, len(content)))})
	patterns := []string{"t"}
	var report Report
	report.AddUnreadFiles(patterns, nil)
	entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
	require.Equal(t, 2, entryCount)
}
