package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/patient-directory-hides-partition.md.
func TestPatientDirectoryWithBase64PaddingHidesNoPartition(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/site=A/_year=2023/0.parquet": part, "t/site=B/_year=2023/0.parquet": part})
	expected := ExpandPatterns([]string{"t"})
	require.Len(t, expected, 2)

	require.NoError(t, os.Mkdir("t/site=A/QUJDRA==", 0o700))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
}

func TestHiddenPartitionBesideAFileWithItsKeyIsSkipped(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/_year=2023/0.parquet": part, "t/year=2023.parquet": part})
	require.Equal(t, []string{"t/year=2023.parquet"}, ExpandPatterns([]string{"t"}))
}

func TestHiveTransactionMarkersAreNoSkippedData(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/0.parquet": part, "t/_orc_acid_version": "2", "t/_metadata_acid": "{}"})
	var report Report
	report.AddUnreadFiles([]string{"t/*"}, nil)
	require.Empty(t, report.Issues)
}
