package index

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
	"cirrus.example/cirrus/internal/protocol"
)

// minFreeSpace holds the log and the table of the memtables that Pebble may have to flush.
const minFreeSpace = 16 << 20

// minFreeInodeCount covers the files that pebble.Open creates, for both indexes of a node. It would wait for them.
const minFreeInodeCount = 32

// ErrDiskFull means that an update was not applied, and can be repeated once space is freed.
var ErrDiskFull error = protocol.NewError(protocol.CodeUnavailable, "this node's disk is full")

// IsBlocked reports whether a write to the index is waiting for space.
func (i *Index) IsBlocked() bool { return i.fileSystem.IsBlocked() }

// hasSpace lets an update fail before Pebble starts a write, which could only wait.
func (i *Index) hasSpace() bool {
	usage, err := i.fileSystem.GetDiskUsage(filepath.Dir(i.directory))
	return !i.IsBlocked() && (err != nil || usage.AvailBytes >= minFreeSpace)
}

// canOpenForWriting also writes a file, because the free space does not reflect a quota.
func (i *Index) canOpenForWriting() bool {
	return i.hasSpace() && durable.MakeDirectory(i.directory) == nil &&
		durable.WriteFile(filepath.Join(i.directory, "probe"), []byte{0}) == nil && i.hasFreeInodes()
}

// hasFreeInodes creates minFreeInodeCount files and removes them, because statfs does not reflect a quota.
func (i *Index) hasFreeInodes() bool {
	for number := range minFreeInodeCount {
		path := filepath.Join(i.directory, fmt.Sprint("probe-", number))
		file, err := i.fileSystem.Unwrap().Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return false
		}
		_ = file.Close()
		defer func() { _ = i.fileSystem.Remove(path) }() // The next probe replaces a leftover.
	}
	return true
}

// reopenForWriting replaces a read-only database once the disk has space.
func (i *Index) reopenForWriting() {
	if !i.isReadOnly.Load() || !i.canOpenForWriting() {
		return
	}
	i.databaseMutex.Lock()
	defer i.databaseMutex.Unlock()
	if !i.isReadOnly.Swap(false) || i.database == nil {
		return
	}
	i.dropDatabase()
	if err := i.openDatabase(); pebblekv.IsCorruption(err) {
		i.isCorrupt.Store(true)
	} else if err != nil {
		quietLogger{pebble.DefaultLogger}.Fatalf("open %s: %v", i.directory, err)
	}
}

// openReadOnly never discards the content, since the disk could not take a new database.
func (i *Index) openReadOnly() error {
	i.isReadOnly.Store(true)
	if err := i.openDatabase(); err != nil {
		return fmt.Errorf("%s is not writable or has under %d MiB free, and holds no usable index: %w",
			i.directory, minFreeSpace>>20, err)
	}
	return nil
}
