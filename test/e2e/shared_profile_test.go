package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only root can assign another owner. For any other user, the comparison of owners is trivial.
func TestNewProfileFilesAreReadableByTheUsersOfTheKey(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.stopProcess(t, "site-1")
	directory := a.getPath("site-1")
	keyPath, ownerID := filepath.Join(directory, "key.pem"), os.Geteuid()
	if ownerID == 0 {
		ownerID = 61001
	}
	require.NoError(t, os.Chown(keyPath, ownerID, -1))
	listFiles := func() (paths []string) {
		for _, pattern := range []string{"mode", "paused.lock", "egress-stopped.lock", "*.state.json"} {
			matches, err := filepath.Glob(filepath.Join(directory, pattern))
			require.NoError(t, err)
			paths = append(paths, matches...)
		}
		return paths
	}
	for keyPermissions, expected := range map[fs.FileMode]fs.FileMode{0o600: 0o600, 0o640: 0o644} {
		require.NoError(t, os.Chmod(keyPath, keyPermissions))
		for _, path := range listFiles() {
			require.NoError(t, os.Remove(path))
		}
		a.runAs("site-1", "pool", "versions").requireExitStatus(t, 0)
		a.runAtSite("site-1", "pause").requireExitStatus(t, 0)
		a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
		require.Len(t, listFiles(), 4)
		for _, path := range listFiles() {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), path)
			require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		}
	}
}
