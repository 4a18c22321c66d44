package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceRestoreTilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "restore-tiles",
		Short:   "Store sealed history from a backup again, after a majority of the storage nodes' disks was lost",
		Example: "  cirrus alliance restore-tiles --profile operator --tiles ledger-tiles",
	}
	tileDirectory := command.Flags().String("tiles", "", "directory of tiles that 'cirrus alliance backup' wrote")
	cli.RequireFlags(command, "tiles")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		progress := cli.StartProgress("restoring tiles", -1)
		counts, err := ledgerbackup.RestoreTiles(command.Context(), operator, *tileDirectory)
		progress.Finish()
		if err != nil {
			return err
		}
		return cli.PrintLine(command, "Restored %d of %d tiles. The others were readable.",
			counts.CopiedCount, counts.TotalCount)
	})
	return command
}
