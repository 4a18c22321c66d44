package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/orc-partition-omitted.md.
func TestORCPartitionOfAHiveTableIsListedOrReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/year=2023/000000_0": encodeParquet(t, typedRows...),
		"t/year=2022/000000_0": "ORC stripes and footer ORC\x17",
	})
	patterns := []string{"t"}
	var report Report
	report.AddUnreadFiles(patterns, nil)
	entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
	require.Equal(t, 2, entryCount)
}
