//go:build unix

package worker

import (
	"os/exec"
	"syscall"
)

// niceness gives the node's own threads nine times the child's share of a contended processor. Every node computes
// votes during a large refit, and at 5 that refused uploads near the ceiling.
const niceness = 10

// startAtLowPriority keeps a fit from delaying uploads.
func startAtLowPriority(command *exec.Cmd) error {
	// Linux keeps a priority for each thread, and only a process group names them all.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	// This fails if the node itself has a lower priority, which the child then keeps.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, niceness)
	return nil
}
