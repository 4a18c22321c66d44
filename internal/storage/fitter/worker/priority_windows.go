package worker

import (
	"os/exec"
	"syscall"

	"golang.org/x/sys/windows"
)

// startAtLowPriority keeps a fit from delaying uploads.
func startAtLowPriority(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.BELOW_NORMAL_PRIORITY_CLASS}
	return command.Start()
}
