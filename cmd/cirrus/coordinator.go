package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/gclimit"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/coordinator/tiles"
)

func newCoordinatorCommand() *cobra.Command {
	var directory, listenAddress, silentNodeTimeout string
	sealPolicy := tiles.DefaultSealPolicy
	command := &cobra.Command{
		Use:     "coordinator",
		Short:   "Run one replica of the ledger",
		Example: "  cirrus coordinator --dir alliance/coordinator-1",
		RunE: func(command *cobra.Command, _ []string) error {
			if sealPolicy.MinRecordCount < 2 {
				return fmt.Errorf("--seal-records is %d; expected at least 2", sealPolicy.MinRecordCount)
			}
			timeout, err := parseSilentNodeTimeout(silentNodeTimeout)
			if err != nil {
				return err
			}
			relaxTimers()
			gclimit.Coordinator.Apply()
			listener, err := openListener(directory, listenAddress)
			if err != nil {
				return err
			}
			server, err := coordinator.Open(directory, replication.RestartProcess)
			if err != nil {
				restartAfterDiskError(command.Context(), err)
				return errors.Join(err, listener.Close())
			}
			setReadinessCheck(command, server.CheckReadiness)
			server.SealPolicy = sealPolicy
			server.SilentNodeTimeout = timeout
			return server.Run(command.Context(), listener)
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
	command.Flags().StringVar(&silentNodeTimeout, "silent-node-timeout", "never",
		"time after which a recovery from a power cut continues without a silent node, such as 30s; "+
			"set it only if no disk is ever rolled back")
	cli.RequireFlags(command, "dir")
	return command
}

// parseSilentNodeTimeout returns zero for "never".
func parseSilentNodeTimeout(text string) (time.Duration, error) {
	if text == "never" {
		return 0, nil
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 {
		return 0, cli.NewUsageError(
			"--silent-node-timeout is %.80q; expected never, or a positive duration such as 30s",
			text,
		)
	}
	return timeout, nil
}
