package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/replication"
)

func newCoordinatorCommand() *cobra.Command {
	var directory, listenAddress string
	sealPolicy := coordinator.DefaultSealPolicy
	command := &cobra.Command{
		Use:     "coordinator",
		Short:   "Run one replica of the ledger",
		Example: "  cirrus coordinator --dir alliance/coordinator-1",
		RunE: func(command *cobra.Command, _ []string) error {
			if sealPolicy.MinRecordCount < 2 {
				return fmt.Errorf("--seal-records is %d; expected at least 2", sealPolicy.MinRecordCount)
			}
			tuneRuntime(coordinatorGCPercent)
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			server, err := coordinator.Open(directory, replication.RestartProcess)
			if err != nil {
				return errors.Join(err, listener.Close())
			}
			setReadinessCheck(command, server.CheckReadiness)
			server.SealPolicy = sealPolicy
			err = server.Run(command.Context(), listener)
			if errors.Is(err, replication.ErrOutdated) && command.Context().Err() == nil {
				replication.RestartProcess(err)
			}
			return err
		},
	}
	command.Flags().StringVar(
		&directory,
		"dir",
		"",
		"profile directory of the coordinator; its state is kept in the subdirectory data",
	)
	command.Flags().StringVar(
		&listenAddress,
		"listen",
		"",
		"HOST:PORT to listen on (default: the address in the profile)",
	)
	command.Flags().IntVar(&sealPolicy.MinRecordCount, "seal-records", sealPolicy.MinRecordCount,
		"number of old records of one kind at which the leader moves them to a tile on the storage nodes")
	cli.RequireFlags(command, "dir")
	return command
}
