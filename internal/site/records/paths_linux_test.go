package records

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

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

// restrictPath sets the mode of path until the test ends, also for root.
func restrictPath(t *testing.T, path string, mode os.FileMode) {
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, mode))
	t.Cleanup(func() { require.NoError(t, os.Chmod(path, 0o700)) })
	enforceFilePermissions(t)
}

func TestUnreadableEntryIsRefusedUntilItIsExcluded(t *testing.T) {
	for _, test := range []struct {
		pattern, path string
		mode          os.FileMode
	}{
		{"t", "t/b", 0}, {"t", "t/b", 0o600}, {"t", "t/b/month=1", 0}, {"t", "t/b/month=1/0.parquet", 0},
		{"t/*/*/0.parquet", "t/b", 0o100}, {"t/*/*/*.parquet", "t/b", 0o400}, {"t/*/*/*", "t/b/month=1/0.parquet", 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			writeTree(t, "t/a/month=1/0.parquet t/b/month=1/0.parquet")
			for _, marker := range []string{"t/.snapshot", "t/_temporary", "t/lost+found"} {
				require.NoError(t, os.Mkdir(marker, 0))
			}
			restrictPath(t, test.path, test.mode)
			_, _, err := readPatterns(t, labSchema, "", test.pattern)
			require.ErrorIs(t, err, os.ErrPermission)
			requireListing(t, "t/a/month=1/0.parquet", "exclude: b", test.pattern)
		})
	}
}

func TestFailedSearchForATableLogNeedsTheMapping(t *testing.T) {
	for path, expectedError := range map[string]string{
		"work/t/metadata": "plain_parquet: true", "work/t/snapshot": "plain_parquet: true", ".": "plain_parquet: true",
		"work/t/_delta_log": "the Delta table", "work/t/.hoodie": "the Hudi table",
	} {
		t.Run(path, func(t *testing.T) {
			writeTree(t, "work/t/data/0.parquet "+path+"/log")
			path, err := filepath.Abs(path)
			require.NoError(t, err)
			t.Chdir("work")
			restrictPath(t, path, 0)
			_, _, err = readPatterns(t, labSchema, "", "t/data")
			require.ErrorContains(t, err, expectedError)
			_, _, err = readPatterns(t, labSchema, "plain_parquet: true", "t/data")
			require.Equal(t, expectedError == "plain_parquet: true", err == nil, err)
		})
	}
}

func TestDeltaTableIsRefusedIfOnlyItsRelativePathIsAccessible(t *testing.T) {
	writeTree(t, "work/t/0.parquet work/t/_delta_log/0.json")
	t.Chdir("work")
	restrictPath(t, "..", 0)
	_, _, err := readPatterns(t, labSchema, "plain_parquet: true", "t/*.parquet")
	require.ErrorContains(t, err, "the Delta table")
}

// See journal/bugs/input/latin1-directory-name.md.
func TestDirectoryWithALatin1NameIsRead(t *testing.T) {
	const paths = "t/Berlin/0.parquet t/M\xfcnchen/0.parquet"
	writeTree(t, paths)
	requireListing(t, paths, "", "t")
	requireListing(t, paths, "", "t/*/*.parquet")
}

// See journal/bugs/input/metadata-listed-for-each-part.md.
func TestLogDirectoryIsNotListedForEachPart(t *testing.T) {
	const partCount, sidecarCount = 30, 2000
	files := map[string]string{}
	for index := range partCount {
		files[fmt.Sprintf("t/%d.parquet", index)] = encodeParquet(t, typedRows...)
	}
	countAllocations := func() float64 {
		writeFiles(t, files)
		return testing.AllocsPerRun(1, func() {
			_, _, err := readPatterns(t, labSchema, "", "t/*.parquet")
			require.NoError(t, err)
		})
	}
	baseCount := countAllocations()
	for index := range sidecarCount {
		files[fmt.Sprintf("t/metadata/P%d.json", index)] = ""
	}
	// Each listing allocates at least once for each entry.
	require.Less(t, countAllocations()-baseCount, float64(partCount*sidecarCount))
}
