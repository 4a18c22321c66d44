package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/partition-value-resembles-padding.md.
func TestUnderscorePartitionMayHaveAnEmptyValueOrALeadingDot(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	for _, value := range []string{"", ".", ".5"} {
		expected := []string{"t/_ward=" + value + "/0.parquet", "t/_ward=A/0.parquet"}
		writeFiles(t, map[string]string{expected[0]: part, expected[1]: part})
		actual := ExpandPatterns([]string{"t"})
		require.ElementsMatch(t, expected, actual)
	}
}

func TestHiddenCopyBesidePartitionsWithALeadingDotIsSkipped(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/dose=.5/0.parquet": part, "t/_old_dose_1/0.parquet": part})
	expected := []string{"t/dose=.5/0.parquet"}
	require.Equal(t, expected, ExpandPatterns([]string{"t"}))

	require.NoError(t, os.Rename("t/_old_dose_1", "t/_old_dose=1"))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
}
