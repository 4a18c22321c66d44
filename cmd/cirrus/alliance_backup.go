package main

import (
	"io"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func init() {
	command := &cobra.Command{
		Use:     "backup",
		Short:   "Download a consistent backup of the ledger while the exchange runs",
		Example: "  cirrus alliance backup --profile operator --output ledger.backup",
	}
	outputPath := command.Flags().String("output", "", "file to write; it is replaced only by a complete backup")
	cli.RequireFlags(command, "output")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		progress := cli.StartProgress("downloading", -1)
		err := durable.WriteStream(*outputPath, func(output io.Writer) error {
			return coordinator.DownloadBackup(command.Context(), operator, io.MultiWriter(output, progress))
		})
		if progress.Finish(); err != nil {
			return err
		}
		return cli.PrintLine(command, "Wrote and verified %s. It holds no keys and no batches; keep a copy of each profile directory too.", *outputPath)
	})
	allianceCommand.AddCommand(command)
}
