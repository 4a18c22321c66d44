package main

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"runtime/debug"

	"cirrus.example/cirrus/internal/transport/profilestore"
)

const (
	// bufferGCPercent keeps cached files and pooled buffers from doubling the heap. They hold no
	// pointers, so the additional collections are cheap.
	bufferGCPercent = 30
)

// heapBallast keeps bufferGCPercent of a small heap from meaning a collection for each few megabytes. Its pages are
// never touched, so it costs only that share of its size.
var heapBallast []byte //nolint:unused // Only the collector reads it.

const heapBallastSize = 128 << 20

func tuneRuntime(gcPercent int) {
	relaxTimers()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		if gcPercent == bufferGCPercent {
			heapBallast = make([]byte, heapBallastSize)
		}
	}
}

// openListener listens on listenAddress or, if that is empty, on the address in the profile.
func openListener(profileDirectory, listenAddress string) (net.Listener, error) {
	profile, err := profilestore.Load(profileDirectory)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", cmp.Or(listenAddress, profile.Address))
	if err != nil {
		return nil, fmt.Errorf("%w; stop the process that uses this address, or set --listen", err)
	}
	return listener, nil
}
