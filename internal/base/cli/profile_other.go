//go:build !unix

package cli

import "os"

// This system has no signals that could limit a CPU profile.
var RestartProfileSignal, StopProfileSignal os.Signal
