package durable

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, MakeDirectory(filepath.Join(directory, "occupied", "child")))
	require.Error(t, WriteFile(filepath.Join(directory, "occupied"), []byte("content")))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func BenchmarkWriteFile(b *testing.B) {
	for _, size := range []int{700_000, 15_700_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "file")
			content := make([]byte, size)
			for b.Loop() {
				require.NoError(b, WriteFile(path, content))
			}
		})
	}
}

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
