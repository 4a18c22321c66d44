package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropPageCache syncs file, and makes the next reads of it come from the disk.
func DropPageCache(file File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
