package filestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/storage/periodic"
)

const (
	reserveFileSize     = 8 << 20
	maxReserveFileCount = 8
	// reserveDivisor bounds the share of a small disk.
	reserveDivisor = 32
	// minMetadataSpace exceeds the free space that an index needs, and is below indexSpace, which shards leave free.
	minMetadataSpace = 20 << 20
)

// MetadataReserve is preallocated space that keeps the archive, the catalog and garbage collection running
// after other files have filled the disk. It is released only while the node takes no shard.
type MetadataReserve struct {
	fileSystem vfs.FS
	directory  string
	// fileCount is the number of files that may be allocated. They are named 0, 1 and so on.
	fileCount int
}

// OpenMetadataReserve allocates or releases the reserve in directory. It must precede the opening of an index.
func OpenMetadataReserve(directory string) *MetadataReserve {
	return openMetadataReserve(vfs.Default, directory)
}

func openMetadataReserve(fileSystem vfs.FS, directory string) *MetadataReserve {
	r := &MetadataReserve{fileSystem: fileSystem, directory: directory}
	// A copy of the directory has the files without their blocks, so they are allocated anew.
	if err := errors.Join(fileSystem.RemoveAll(directory), r.adjustSize()); err != nil {
		slog.Warn("the metadata reserve is incomplete", "directory", directory, "error", err)
	}
	return r
}

// Run follows the free space until ctx ends.
func (r *MetadataReserve) Run(ctx context.Context) {
	periodic.Run(ctx, "the metadata reserve", diskCheckInterval, func(context.Context) error { return r.adjustSize() })
}

// adjustSize releases files until minMetadataSpace is free, and allocates them while indexSpace stays free.
func (r *MetadataReserve) adjustSize() error {
	for {
		usage, err := r.fileSystem.GetDiskUsage(filepath.Dir(r.directory))
		targetCount := int(min(maxReserveFileCount, usage.TotalBytes/reserveDivisor/reserveFileSize))
		switch {
		case err != nil:
		case usage.AvailBytes < minMetadataSpace && r.fileCount > 0:
			r.fileCount--
			err = r.fileSystem.RemoveAll(r.getPath(r.fileCount))
		case usage.AvailBytes >= indexSpace+reserveFileSize && r.fileCount < targetCount:
			err = r.allocateFile()
		case r.fileCount < targetCount:
			return fmt.Errorf("the disk of %s is full, and its reserve is in use; enlarge it, or delete other files",
				r.directory)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (r *MetadataReserve) getPath(fileIndex int) string {
	return filepath.Join(r.directory, strconv.Itoa(fileIndex))
}

// allocateFile keeps the length of the file at zero, so that a copy of the directory reads nothing.
func (r *MetadataReserve) allocateFile() error {
	if err := r.fileSystem.MkdirAll(r.directory, 0o700); err != nil {
		return err
	}
	file, err := r.fileSystem.Create(r.getPath(r.fileCount), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r.fileCount++
	return errors.Join(file.Preallocate(0, reserveFileSize), file.Close())
}
