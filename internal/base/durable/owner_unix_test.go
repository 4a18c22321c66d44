//go:build unix

package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacedFileKeepsItsOwnerUnlessAnyoneCouldCreateIt(t *testing.T) {
	ownerID := os.Geteuid()
	if ownerID == 0 {
		ownerID = 61001 // Only root can assign another owner.
	}
	for mode, expected := range map[fs.FileMode]int{0o700: ownerID, 0o777: os.Geteuid()} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.Chmod(filepath.Dir(path), mode))
		require.NoError(t, WriteFile(path, nil))
		require.NoError(t, os.Chown(path, ownerID, -1))
		require.NoError(t, WriteFile(path, nil))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, expected, info.Sys().(*syscall.Stat_t).Uid)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
}
