package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/damaged-hive-part-omitted.md.
func TestHivePartOfOnlyZerosIsListedOrReported(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/000000_0": content, "t/000001_0": string(make([]byte, len(content)))})
	patterns := []string{"t"}
	var report Report
	report.AddUnreadFiles(patterns, nil)
	entryCount := len(ExpandPatterns(patterns)) + len(report.Issues)
	require.Equal(t, 2, entryCount)
}

func TestZeroedPartOfSparkIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/2024/part-00000-c000": encodeParquet(t, typedRows...), "t/2023/part-00000-c000": string(make([]byte, 9000)),
	})
	requireUnreadablePath(t, "t", "t/2023/part-00000-c000")
}

func TestMarkersAndImagesAreNoZeroedParts(t *testing.T) {
	content, zeros := encodeParquet(t, typedRows...), string(make([]byte, 128))
	writeFiles(t, map[string]string{
		"hive/000000_0": content, "hive/000001_0": "", "hive/_SUCCESS": zeros, "hive/SUCCESS": "",
		"hive/000000_0.bak": zeros, "hive/images/000007_1": zeros + "DICM" + zeros, "hive/images/7.png": zeros,
		"spark/0.parquet": content, "spark/preallocated": zeros,
	})
	patterns := []string{"hive", "spark"}
	require.Equal(t, []string{"hive/000000_0", "spark/0.parquet"}, ExpandPatterns(patterns))
	var report Report
	report.AddUnreadFiles(patterns, nil)
	require.Empty(t, report.Issues)
}
