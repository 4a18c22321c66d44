package main

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"runtime/debug"

	"cirrus.example/cirrus/internal/pki"
)

// tuneGarbageCollector keeps cached files and pooled buffers from doubling the heap. They hold no
// pointers, so the additional collections are cheap.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(30)
	}
}

// openListener listens on listenAddress or, if that is empty, on the address in the profile.
func openListener(profileDirectory, listenAddress string) (net.Listener, error) {
	profile, err := pki.LoadProfile(profileDirectory)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", cmp.Or(listenAddress, profile.Address))
	if err != nil {
		return nil, fmt.Errorf("%w; stop the process that uses this address, or set --listen", err)
	}
	return listener, nil
}
