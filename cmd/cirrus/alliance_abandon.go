package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAbandonLostFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abandon-lost-files",
		Short: "Give up the files that have too few intact shards",
		Long: "Give up the files that are still lost after 'cirrus alliance restore-files'. It verifies each loss,\n" +
			"recalls the accepted batches among them, and rejects the pending ones.\n" +
			"Pinned versions that contain such a file stay unreadable, unless its shards return to a storage node.",
		Example: "  cirrus alliance abandon-lost-files --profile operator",
	}
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		if err := operator.AbandonLostFiles(command.Context(), client, newAbandonmentPrinter(command)); err != nil {
			return err
		}
		return cli.PrintLine(command, "The storage nodes list no further lost file.")
	})
	return command
}

func newAbandonmentPrinter(command *cobra.Command) func(protocol.LostFile) {
	// The command's last line reports a failure of the output.
	return func(file protocol.LostFile) { _ = cli.PrintLine(command, "Abandoned %s.", file.Description) }
}
