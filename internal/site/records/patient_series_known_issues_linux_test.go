package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/patient-series-refuses-scans.md.
func TestUnsearchablePatientDirectoryHoldsNoPartition(t *testing.T) {
	writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...), "t/images/7/series=1/0.png": ""})
	require.NoError(t, os.Chmod("t/images/7", 0o600))
	t.Cleanup(func() { require.NoError(t, os.Chmod("t/images/7", 0o700)) })
	enforceFilePermissions(t)
	err := validatePaths(ExpandPatterns([]string{"t"}))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
