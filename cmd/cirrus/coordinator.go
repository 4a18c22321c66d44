package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/replication"
)

func init() {
	var directory, listenAddress string
	command := &cobra.Command{
		Use:     "coordinator",
		Short:   "Run one replica of the ledger",
		Example: "  cirrus coordinator --dir alliance/coordinator-1",
		RunE: func(command *cobra.Command, _ []string) error {
			profile, err := pki.LoadProfile(directory)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", cmp.Or(listenAddress, profile.Address))
			if err != nil {
				return fmt.Errorf("%w; stop the process that uses this address, or set --listen", err)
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
