package fault

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/admin/localcluster"
)

// setDiskFull makes every write of process to a regular file fail, through a file size limit of
// zero. Unlike mounting a small file system, this needs no privilege.
func setDiskFull(process *localcluster.Process, isFull bool) error {
	var limit unix.Rlimit
	pid := process.GetPID()
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil || pid == 0 {
		return err
	}
	if isFull {
		limit.Cur = 0
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

// pauseProcess returns once every thread has stopped, since SIGSTOP is asynchronous.
func pauseProcess(process *localcluster.Process) error {
	isActive := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T" && stat.State != "Z"
	}
	for ; ; time.Sleep(time.Millisecond) {
		err := process.SendSignal(syscall.SIGSTOP)
		threads, _ := procfs.AllThreads(process.GetPID()) // A process that has exited has none.
		if err != nil || !slices.ContainsFunc(threads, isActive) {
			return err
		}
	}
}
