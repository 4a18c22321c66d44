package state

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeMirrorUnwritable moves the mirror behind a symbolic link, to a directory whose path has room for the
// lock's name, but not for a temporary file's. Unlike a file mode, that also stops root.
func makeMirrorUnwritable(t *testing.T, mirrorPath string) {
	const directoryLength = syscall.PathMax - len("/m.lock") - 1
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for directoryLength-len(directory) > 200 {
		directory = filepath.Join(directory, strings.Repeat("d", 100))
	}
	directory = filepath.Join(directory, strings.Repeat("d", directoryLength-len(directory)-1))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.Rename(mirrorPath, filepath.Join(directory, "m")))
	require.NoError(t, os.Symlink(filepath.Join(directory, "m"), mirrorPath))
}

func TestFitIsKeptIfTheMirrorBecomesUnwritable(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	fit := newFit(tenth)
	fit.BuildModel = func() ([]byte, error) {
		makeMirrorUnwritable(t, mirrorPath)
		return []byte("model"), nil
	}
	require.NoError(t, tryFits(site, fit))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 1)
	_, err = site.GetBudget()
	require.ErrorIs(t, err, syscall.ENAMETOOLONG)
}
