package main

import (
	"errors"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/replication"
)

func init() {
	var directory, listenAddress string
	command := &cobra.Command{
		Use:     "coordinator",
		Short:   "Run one replica of the ledger",
		Example: "  cirrus coordinator --dir alliance/coordinator-1",
		RunE: func(command *cobra.Command, _ []string) error {
			tuneGarbageCollector(coordinatorGCPercent)
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			server, err := coordinator.Open(directory, replication.RestartProcess)
			if err != nil {
				return errors.Join(err, listener.Close())
			}
			return server.Run(command.Context(), listener)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "profile directory of the coordinator; its state is kept in the subdirectory data")
	command.Flags().StringVar(&listenAddress, "listen", "", "HOST:PORT to listen on (default: the address in the profile)")
	cli.RequireFlags(command, "dir")
	rootCommand.AddCommand(command)
}
