package shardstore

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncData(file *os.File) error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(file.Fd())))
}

func punchHole(file *os.File, offset, size int64) error {
	return os.NewSyscallError(
		"fallocate",
		unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size),
	)
}

// adviseHugePages lets a direct write reach the disk in a few contiguous parts.
func adviseHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }
