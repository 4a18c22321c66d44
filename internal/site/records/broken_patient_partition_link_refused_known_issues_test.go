package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/broken-patient-partition-link-refused.md.
func TestBrokenImageLinkWithAPartitionNameIsNoPart(t *testing.T) {
	writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...), "archive/7/1.png": ""})
	require.NoError(t, os.Mkdir("t/images", 0o700))
	require.NoError(t, os.Symlink("../../archive/7", "t/images/patient_id=7"))
	expected := []string{"t/0.parquet"}
	require.Equal(t, expected, ExpandPatterns([]string{"t"}))

	require.NoError(t, os.RemoveAll("archive/7"))
	actual := ExpandPatterns([]string{"t"})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
