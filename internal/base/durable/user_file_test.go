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

func TestUserFilesFollowTheUmask(t *testing.T) {
	for _, umask := range []fs.FileMode{0o002, 0o077} {
		directory := filepath.Join(t.TempDir(), "parent", "output")
		path := filepath.Join(directory, "rows.parquet")
		original := syscall.Umask(int(umask))
		directoryError, fileError := MakeUserDirectory(directory), WriteUserFile(path, []byte("rows"))
		syscall.Umask(original)
		require.NoError(t, directoryError)
		require.NoError(t, fileError)
		for path, mode := range map[string]fs.FileMode{filepath.Dir(directory): 0o777, directory: 0o777, path: 0o666} {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, mode&^umask, info.Mode().Perm(), path)
		}
	}
}
