package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/bufferpool"
	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/parallel"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/storage"
)

func init() {
	var directory, listenAddress string
	var memoryMiB uint32
	command := &cobra.Command{
		Use:     "storage",
		Short:   "Run one storage node",
		Example: "  cirrus storage --dir alliance/storage-1",
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			tuneGarbageCollector()
			// A scan upload uses about 90 MB of buffers, and several overlap.
			bufferpool.SetCapacity(int(memoryMiB) << 20 * 3 / 4)
			// Consensus fits must not delay uploads.
			parallel.LimitWorkers(max(2, runtime.GOMAXPROCS(0)/4))
			node, err := storage.Open(directory, storage.Options{CacheSize: int64(memoryMiB) << 20})
			if err != nil {
				return errors.Join(err, listener.Close())
			}
			return node.Run(command.Context(), listener)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "profile directory of the node; its state is kept in the subdirectory data")
	command.Flags().StringVar(&listenAddress, "listen", "", "HOST:PORT to listen on (default: the address in the profile)")
	command.Flags().Uint32Var(&memoryMiB, "memory-mib", storage.DefaultCacheSize>>20, "memory for cached files")
	cli.RequireFlags(command, "dir")
	rootCommand.AddCommand(command)
}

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
