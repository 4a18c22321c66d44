//go:build unix

package client

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedReadOfTheStateFileKeepsTheSavedCheckpoint(t *testing.T) {
	profile := startSharedProfile(t)
	profile.saveLog("a")
	gateway := profile.openClient()
	expected := profile.saveLog("abc")

	// A loop of symbolic links fails the read with ELOOP. Permissions would not stop root.
	statePath := gateway.getStatePath()
	contentPath, targetPath := statePath+".content", statePath+".target"
	require.NoError(t, os.Rename(statePath, contentPath))
	require.NoError(t, os.Symlink(targetPath, statePath))
	require.NoError(t, os.Symlink(statePath, targetPath))
	gateway.synchronizeState(t.Context())
	require.NoError(t, os.Rename(contentPath, targetPath))

	actual := profile.loadSavedTree()
	require.Equal(t, expected.N, actual.N)
}
