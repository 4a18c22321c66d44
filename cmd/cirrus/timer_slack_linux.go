package main

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is below the millisecond to which the Go runtime rounds the waits of an idle process.
const timerSlack = 500 * time.Microsecond

// relaxTimers lets the kernel end each timed wait up to timerSlack late. The runtime's monitor thread
// otherwise wakes every 70 µs whenever the process has work, which costs a site more than its scoring.
// See journal/site-cost.md.
func relaxTimers() {
	// It fails in a build with cgo, which then only uses more CPU time.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
