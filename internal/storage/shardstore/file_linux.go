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

// setDirectIO makes reads and writes bypass the page cache. They remain buffered on a file system
// that refuses.
func setDirectIO(file *os.File, isDirect bool) {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
}

// adviseHugePages lets a direct write reach the disk in a few contiguous parts.
func adviseHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }
