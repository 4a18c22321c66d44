package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/patient-name-hides-part.md.
func TestPaddedPatientNameHidesNoFileOrLinkOfAPartition(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/_year=2024/0.parquet": part, "t/_year=2022.parquet": part})
	require.NoError(t, os.Symlink("unmounted", "t/_year=2023"))
	expected := ExpandPatterns([]string{"t"})
	require.Len(t, expected, 3)

	require.NoError(t, os.Mkdir("t/QUJDRA==", 0o700))
	require.Equal(t, expected, ExpandPatterns([]string{"t"}))
}

func TestPatientNameWithASuffixOrAPartitionKeyHidesNoPartition(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	for _, patientFile := range []string{"t/QUJDREU=_CT/1.png", "t/id=7.png"} {
		writeFiles(t, map[string]string{"t/_id=1/0.parquet": part, patientFile: "x"})
		expected, actual := []string{"t/_id=1/0.parquet"}, ExpandPatterns([]string{"t"})
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
	}
}

// See journal/bugs/input/partition-value-resembles-padding.md.
func TestHiddenDirectoryNamedLikeAPartitionBesidePaddedNamesIsSkipped(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/QUJDRA==/0.parquet": part, "t/_status=withdrawn/0.parquet": part})
	expected, actual := []string{"t/QUJDRA==/0.parquet"}, ExpandPatterns([]string{"t"})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
