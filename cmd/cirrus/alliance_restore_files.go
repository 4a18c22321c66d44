package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceRestoreFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore-files",
		Short: "Store the batches, models and tiles that the running exchange has lost again, from a backup",
		Long: "Store the batches, models and tiles that the running exchange has lost again, from the newest backup of\n" +
			"'cirrus alliance backup --to'. It skips readable files, so a repeat continues an interrupted restore.",
		Example: "  cirrus alliance restore-files --profile operator --from /mnt/backup",
	}
	location := command.Flags().String("from", "", "location of the backup: "+backupLocationHelp)
	openStore := addStoreFlags(command)
	cli.RequireFlags(command, "from")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		store, err := openStore(*location)
		if err != nil {
			return err
		}
		return runBackupTask(
			command,
			"restored",
			func(_ string, progress poolbackup.Progress) (*poolbackup.Report, error) {
				return poolbackup.RestoreFiles(command.Context(), operator, store, progress)
			},
		)
	})
	return command
}
