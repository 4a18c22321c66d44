package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/patient-directory-hides-partition.md.
func TestPatientDirectoryWithBase64PaddingHidesNoPartition(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{"t/site=A/_year=2023/0.parquet": part, "t/site=B/_year=2023/0.parquet": part})
	expected := ExpandPatterns([]string{"t"})
	require.Len(t, expected, 2)

	require.NoError(t, os.Mkdir("t/site=A/QUJDRA==", 0o700))
	actual := ExpandPatterns([]string{"t"})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}
