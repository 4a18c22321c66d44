package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// listBelowUnsearchableParent lists two years with one part in directoryName, of which 2023 lacks search permission.
func listBelowUnsearchableParent(t *testing.T, directoryName string) fileListing {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{
		"t/year=2023/" + directoryName + "/0.parquet": part, "t/year=2024/" + directoryName + "/0.parquet": part,
	})
	require.NoError(t, os.Chmod("t/year=2023", 0o600))
	t.Cleanup(func() { require.NoError(t, os.Chmod("t/year=2023", 0o700)) })
	enforceFilePermissions(t)
	return listFiles([]string{"t"})
}

// See journal/unsearchable-parent.md.
func TestPartitionBelowAnUnsearchableParentIsRefused(t *testing.T) {
	err := validatePaths(listBelowUnsearchableParent(t, "month=1").paths)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

// See journal/unsearchable-parent.md.
func TestDirectoryWithADocumentExtensionBelowAnUnsearchableParentMayHoldParts(t *testing.T) {
	listing := listBelowUnsearchableParent(t, "labs.json")
	isRefused := listing.mayOmitParts || validatePaths(listing.paths) != nil
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRefused) })
}
