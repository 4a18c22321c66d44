package records

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnreadablePartIsListed(t *testing.T) {
	for _, test := range []struct {
		pattern, readablePart, otherPart string
		makeUnreadable                   func() error
		// reportedPath is empty if the input is refused.
		reportedPath string
	}{
		{"t/*/0.parquet", "t/a/0.parquet", "t/b/0.parquet", func() error { return os.Chmod("t/b", 0o100) }, ""},
		{"t", "t/a/000000_0", "t/b/000000_0", func() error { return os.Chmod("t/b/000000_0", 0) }, "t/b/000000_0"},
		{"t", "t/0.parquet", "t/1.parquet", func() error { return os.Chmod("t/1.parquet", 0) }, ""},
		{"t", "t/0.parquet.gz", "t/1.parquet.gz", func() error { return os.Chmod("t/1.parquet.gz", 0) }, ""},
		{"t", "t/a", "t/id=7", func() error { return os.Chmod("t/id=7", 0) }, "t/id=7"},
		{"t/*/*/*.parquet", "t/a/c/0.parquet", "t/b/c/0.parquet", func() error { return os.Chmod("t/b", 0o400) }, ""},
		{"t/*/*.parquet", "t/2024.01/0.parquet", "t/2024.02/0.parquet", func() error {
			if err := os.RemoveAll("t/2024.02"); err != nil {
				return err
			}
			return os.Symlink("../unmounted", "t/2024.02")
		}, "t/2024.02"},
	} {
		t.Run(test.otherPart, func(t *testing.T) {
			content := encodeParquet(t, typedRows...)
			writeFiles(t, map[string]string{test.readablePart: content, test.otherPart: content})
			t.Cleanup(func() { _ = os.Chmod("t/b", 0o700) }) // Not every case has this directory.
			enforceFilePermissions(t)
			require.Len(t, ExpandPatterns([]string{test.pattern}), 2)

			require.NoError(t, test.makeUnreadable())
			if test.reportedPath != "" {
				requireUnreadablePath(t, test.pattern, test.reportedPath)
				return
			}
			paths := ExpandPatterns([]string{test.pattern})
			require.Len(t, paths, 2)
			_, _, err := ReadUsableFiles(labSchema, paths, Options{})
			require.ErrorIs(t, err, os.ErrPermission)
		})
	}
}

func TestUnreadableSubdirectoryIsRefusedOnlyWithADataName(t *testing.T) {
	writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...)})
	enforceFilePermissions(t)
	require.NoError(t, unix.Mkfifo("t/000001_0", 0o600))
	require.NoError(t, os.Mkdir("t/lost+found", 0))
	require.NoError(t, os.Mkdir("denied", 0))
	for _, createEntry := range []func(string) error{
		func(path string) error { return os.Mkdir(path, 0) },
		func(path string) error { return os.Symlink("../denied", path) },
		func(path string) error { return os.Symlink("../missing", path) },
	} {
		for path, isRefused := range map[string]bool{"t/7": false, "t/Nw==": false, "t/k=1": true, "t/1.parquet": true} {
			require.NoError(t, createEntry(path))
			if isRefused {
				_, _, err := ReadUsableFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
				require.ErrorContains(t, err, path)
			} else {
				requireUnreadablePath(t, "t", path)
			}
			require.NoError(t, os.Remove(path))
		}
	}
}

// enforceFilePermissions removes root's access to every file from the calling goroutine, until the test ends.
func enforceFilePermissions(t *testing.T) {
	runtime.LockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &original[0]))
	reduced := original
	reduced[0].Effective &^= 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	require.NoError(t, unix.Capset(&header, &reduced[0]))
	t.Cleanup(func() {
		require.NoError(t, unix.Capset(&header, &original[0]))
		runtime.UnlockOSThread()
	})
}
