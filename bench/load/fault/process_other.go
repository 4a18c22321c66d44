//go:build !linux

package fault

import (
	"errors"
	"syscall"

	"cirrus.example/cirrus/internal/admin/localcluster"
)

func setDiskFull(*localcluster.Process, bool) error { return errors.New("fill_disk requires Linux") }

func pauseProcess(process *localcluster.Process) error { return process.SendSignal(syscall.SIGSTOP) }
