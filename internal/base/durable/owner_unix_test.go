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

func TestInheritTreeOwnerChangesOnlyFilesOfRootInsideTheTree(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	const ownerID, otherID = 61001, 61002
	t.Chdir(t.TempDir())
	for _, path := range []string{"profile/data/replica", "profile/data/public", "outside"} {
		require.NoError(t, MakeDirectory(path))
	}
	expectedOwners := map[string]int{
		"profile/data/replica/table": ownerID, "profile/data/other": otherID, "profile/data/public/file": 0,
		"profile/backup": 0, "outside/hard-linked": 0, "outside/file": 0,
	}
	for path := range expectedOwners {
		require.NoError(t, WriteFile(path, nil))
	}
	require.NoError(t, os.Chown("profile", ownerID, ownerID))
	require.NoError(t, os.Chown("profile/data/other", otherID, otherID))
	require.NoError(t, os.Chmod("profile/data/public", 0o777))
	require.NoError(t, os.Link("outside/hard-linked", "profile/data/hard-link"))
	require.NoError(t, syscall.Mkfifo("profile/data/fifo", 0o600))
	for path, target := range map[string]string{
		"profile/linked-data": "../outside", "profile/data/directory-link": "../../outside",
		"profile/data/file-link": "../backup", "profile/data/inner-link": "public/file",
	} {
		require.NoError(t, os.Symlink(target, path))
	}

	for _, name := range []string{"data", "linked-data", "missing"} {
		InheritTreeOwner("profile", name)
	}

	expectedOwners["profile/data"], expectedOwners["profile/data/replica"] = ownerID, ownerID
	expectedOwners["outside"] = 0
	for path, expected := range expectedOwners {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, expected, info.Sys().(*syscall.Stat_t).Uid, path)
	}
}
