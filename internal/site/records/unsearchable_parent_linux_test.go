package records

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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

// See journal/bugs/budget/unsearchable-parent.md.
func TestPartitionBelowAnUnsearchableParentIsRefused(t *testing.T) {
	err := validatePaths(listBelowUnsearchableParent(t, "month=1").paths)
	require.Error(t, err)
}

// See journal/bugs/budget/unsearchable-parent.md.
func TestDirectoryWithADocumentExtensionBelowAnUnsearchableParentMayHoldParts(t *testing.T) {
	listing := listBelowUnsearchableParent(t, "labs.json")
	isRefused := listing.mayOmitParts || validatePaths(listing.paths) != nil
	require.True(t, isRefused)
}

func TestLinksBelowAnUnsearchableParentCountAsBroken(t *testing.T) {
	for link, isRefused := range map[string]bool{"t/year=2023/month=1": true, "t/images/patient_id=7": false} {
		t.Run(link, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/year=2024/month=1/0.parquet": encodeParquet(t, typedRows...)})
			parent := filepath.Dir(link)
			require.NoError(t, os.Mkdir(parent, 0o700))
			require.NoError(t, os.Symlink(t.TempDir(), link))
			require.NoError(t, os.Chmod(parent, 0o600))
			t.Cleanup(func() { require.NoError(t, os.Chmod(parent, 0o700)) })
			enforceFilePermissions(t)
			require.Equal(t, isRefused, validatePaths(ExpandPatterns([]string{"t"})) != nil)
		})
	}
}
