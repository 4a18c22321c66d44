//go:build unix

package localcluster

import (
	"errors"
	"os"
	"syscall"
)

var stopSignals = []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}

// lockPIDFile takes a lock that a child inherits with the descriptor.
func lockPIDFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func isPIDFileLocked(file *os.File) bool {
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil {
		return true
	}
	// Closing would not unlock while a concurrent fork holds a copy of the descriptor.
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	return false
}

func newSessionAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// signalProcess ignores a process that has exited.
func signalProcess(pid int, signal syscall.Signal) error {
	if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// disableAddressReuse is a net.ListenConfig.Control that clears SO_REUSEADDR.
func disableAddressReuse(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
	})
	return errors.Join(controlError, err)
}
