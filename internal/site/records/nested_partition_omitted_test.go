package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/nested-partition-omitted.md.
func TestZeroedPartOfANestedPartitionIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/year=2021/month=1/labs-2021": encodeParquet(t, typedRows...),
		"t/year=2020/month=1/labs-2020": string(make([]byte, 1024)),
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	require.NotEmpty(t, report.Issues)
}

// See journal/bugs/input/nested-partition-omitted.md.
func TestORCPartOfANestedPartitionIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/year=2021/month=1/part-0.parquet": encodeParquet(t, typedRows...),
		"t/year=2020/month=1/part-0.orc":     "ORC stripes and footer ORC\x17",
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	require.NotEmpty(t, report.Issues)
}
