//go:build unix

package cli

import (
	"os"
	"syscall"
)

// The signals with which a load runner limits a CPU profile to its load.
var RestartProfileSignal, StopProfileSignal os.Signal = syscall.SIGUSR1, syscall.SIGUSR2
