package localcluster

import (
	"errors"
	"os"
	"syscall"
)

// A child cannot inherit a file lock on Windows, so no process of a local cluster starts there.
var errUnsupported = errors.New("a local cluster needs Linux or macOS; on Windows, run it under WSL")

var stopSignals = []syscall.Signal{syscall.SIGTERM}

func lockPIDFile(*os.File) error { return errUnsupported }

func isPIDFileLocked(*os.File) bool { return false }

func newSessionAttributes() *syscall.SysProcAttr { return new(syscall.SysProcAttr) }

func signalProcess(int, syscall.Signal) error { return errUnsupported }

func disableAddressReuse(string, string, syscall.RawConn) error { return nil }

// BindToParent has no effect.
func BindToParent(*syscall.SysProcAttr) {}
