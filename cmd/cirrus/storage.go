package main

import (
	"errors"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/storage/fitter"
	"cirrus.example/cirrus/internal/storage/index"
)

func newStorageCommand() *cobra.Command {
	var directory, listenAddress string
	var memoryMiB, fitMemoryMiB uint32
	command := &cobra.Command{
		Use:     "storage",
		Short:   "Run one storage node",
		Example: "  cirrus storage --dir alliance/storage-1",
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			tuneRuntime(bufferGCPercent)
			// A scan upload uses about 90 MB of buffers, and several overlap.
			bufferpool.SetCapacity(int(memoryMiB) << 20 * 3 / 4)
			index.OnFatal = replication.RestartProcess
			node, err := storage.Open(
				directory,
				storage.Options{CacheSize: int64(memoryMiB) << 20, FitMemoryLimit: int64(fitMemoryMiB) << 20},
			)
			if err != nil {
				restartAfterDiskError(command.Context(), err)
				return errors.Join(err, listener.Close())
			}
			setReadinessCheck(command, node.CheckReadiness)
			return node.Run(command.Context(), listener)
		},
	}
	command.Flags().StringVar(
		&directory,
		"dir",
		"",
		"profile directory of the node; its state is kept in the subdirectory data",
	)
	command.Flags().StringVar(
		&listenAddress,
		"listen",
		"",
		"HOST:PORT to listen on (default: the address in the profile)",
	)
	command.Flags().Uint32Var(&memoryMiB, "memory-mib", storage.DefaultCacheSize>>20, "memory for cached files")
	command.Flags().Uint32Var(&fitMemoryMiB, "fit-memory-mib", fitter.DefaultMemoryLimit>>20,
		"memory limit of the process that fits a consensus model; up to two run at once")
	cli.RequireFlags(command, "dir")
	return command
}
