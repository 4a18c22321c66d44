// Command cirrus-reader is the Go client as a child process. The Python package bundles and starts it.
// See package bridge for its protocol.
package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"cirrus.example/cirrus/internal/reader/bridge"
)

func main() {
	if len(os.Args) > 1 {
		fmt.Fprintln(os.Stderr,
			"cirrus-reader takes no arguments. The Python package cirrus_pool starts it; use 'cirrus pool' instead.")
		os.Exit(2)
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		// The input ends once the parent and all its forks have exited, however they exit.
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	if err := bridge.Serve(ctx, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "cirrus-reader:", err)
		os.Exit(1)
	}
}
