package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/hidden-padded-directory-is-read.md.
func TestHiddenDirectoryWithBase64PaddingIsSkipped(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/QUJDRA==/0.parquet": part, "t/_withdrawn_QUJDRQ/0.parquet": part})
	expected := ExpandPatterns([]string{"t"})
	require.Equal(t, []string{"t/QUJDRA==/0.parquet"}, expected)

	require.NoError(t, os.Rename("t/_withdrawn_QUJDRQ", "t/_withdrawn_QUJDRQ=="))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
}

func TestTemporaryPartitionBesideAPartitionFileIsSkipped(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/_tmp_year=2023/0.parquet": part, "t/year=2023.parquet": part})
	require.Equal(t, []string{"t/year=2023.parquet"}, ExpandPatterns([]string{"t"}))
}
