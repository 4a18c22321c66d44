package main

import (
	"errors"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/reader/cache"
)

func newCacheCommand() *cobra.Command {
	var directory, listenAddress string
	var memoryMiB, diskMiB uint32
	command := &cobra.Command{
		Use:   "cache",
		Short: "Run a read-only cache, so that a hospital downloads each batch once",
		Long: "Run a read-only cache, so that a hospital downloads each batch once.\n\n" +
			"A reader uses it after 'cirrus join --cache HOST:PORT', which sets \"cache\" in its profile.json.",
		Example: "  cirrus cache --dir cache --listen :7300",
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			tuneRuntime(bufferGCPercent)
			server, err := cache.Open(
				directory,
				cache.Options{MemorySize: int64(memoryMiB) << 20, DiskSize: int64(diskMiB) << 20},
			)
			if err != nil {
				return errors.Join(err, listener.Close())
			}
			return server.Run(command.Context(), listener)
		},
	}
	command.Flags().StringVar(
		&directory,
		"dir",
		"",
		"profile directory of a member with role cache; files are kept in the subdirectory data",
	)
	command.Flags().StringVar(&listenAddress, "listen", "", "HOST:PORT to listen on")
	command.Flags().Uint32Var(&memoryMiB, "memory-mib", 1<<10, "memory for cached files")
	command.Flags().Uint32Var(&diskMiB, "disk-mib", 20<<10, "disk space for cached files")
	cli.RequireFlags(command, "dir", "listen")
	return command
}
