package pebblestore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictFromPageCache makes the next reads of a synced file go to the medium.
func evictFromPageCache(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe or an invalid argument.
}
