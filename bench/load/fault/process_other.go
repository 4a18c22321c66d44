//go:build !linux

package fault

import (
	"errors"
	"syscall"

	"cirrus.example/cirrus/internal/cluster"
)

func setDiskFull(*cluster.Process, bool) error { return errors.New("fill_disk requires Linux") }

func pauseProcess(process *cluster.Process) error { return process.SendSignal(syscall.SIGSTOP) }
