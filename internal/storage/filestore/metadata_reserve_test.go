package filestore

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS reports spaceWithoutReserve, less the blocks of the files in reserveDirectory, as its free space.
type limitedFS struct {
	vfs.FS
	reserveDirectory    string
	spaceWithoutReserve int64
	totalBytes          uint64
}

func (fs *limitedFS) getAllocatedBytes() (allocatedBytes int64) {
	entries, _ := os.ReadDir(fs.reserveDirectory)
	for _, entry := range entries {
		info, _ := entry.Info()
		allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512 / reserveFileSize * reserveFileSize
	}
	return allocatedBytes
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	freeBytes := max(0, fs.spaceWithoutReserve-fs.getAllocatedBytes())
	return vfs.DiskUsage{AvailBytes: uint64(freeBytes), TotalBytes: fs.totalBytes}, nil
}

func TestMetadataReserveFollowsTheFreeSpace(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("Pebble preallocates only on Linux")
	}
	directory := filepath.Join(t.TempDir(), "reserve")
	fileSystem := &limitedFS{FS: vfs.Default, reserveDirectory: directory, spaceWithoutReserve: 1 << 30}
	fileSystem.totalBytes = 1 << 30
	reserve := openMetadataReserve(fileSystem, directory)
	require.EqualValues(t, 32<<20, fileSystem.getAllocatedBytes(), "a small disk")
	fileSystem.totalBytes = 1 << 40
	for _, step := range []struct {
		name                   string
		spaceMiB, allocatedMiB int64
	}{
		{"an empty disk", 1024, 64},
		{"shards leave indexSpace free", 64 + 32, 64},
		{"other files take all free space", 64, 40},
		{"metadata grows", 50, 24},
		{"the reserve is used up", 10, 0},
		{"freed space refills the reserve before a shard fits", 80, 48},
		{"an enlarged disk", 1024, 64},
	} {
		fileSystem.spaceWithoutReserve = step.spaceMiB << 20
		err := reserve.adjustSize()
		require.Equal(t, step.allocatedMiB, fileSystem.getAllocatedBytes()>>20, step.name)
		require.Equal(t, step.allocatedMiB < 64, err != nil, "%s: %v", step.name, err)
	}

	fileSystem.spaceWithoutReserve = 64 << 20
	openMetadataReserve(fileSystem, directory)
	usage, err := fileSystem.GetDiskUsage(directory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage.AvailBytes, uint64(minMetadataSpace), "after a start on a full disk")
}
