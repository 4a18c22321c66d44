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
	}{
		{"t/*/0.parquet", "t/a/0.parquet", "t/b/0.parquet", func() error { return os.Chmod("t/b", 0o100) }},
		{"t", "t/a/000000_0", "t/b/000000_0", func() error { return os.Chmod("t/b/000000_0", 0) }},
		{"t/*/*.parquet", "t/2024.01/0.parquet", "t/2024.02/0.parquet", func() error {
			if err := os.RemoveAll("t/2024.02"); err != nil {
				return err
			}
			return os.Symlink("../unmounted", "t/2024.02")
		}},
	} {
		t.Run(test.otherPart, func(t *testing.T) {
			content := encodeParquet(t, typedRows...)
			writeFiles(t, map[string]string{test.readablePart: content, test.otherPart: content})
			t.Cleanup(func() { _ = os.Chmod("t/b", 0o700) }) // Not every case has this directory.
			enforceFilePermissions(t)
			require.Len(t, ExpandPatterns([]string{test.pattern}), 2)

			require.NoError(t, test.makeUnreadable())
			paths := ExpandPatterns([]string{test.pattern})
			require.Len(t, paths, 2)
		})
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
