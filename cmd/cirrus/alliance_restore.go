package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator"
)

const restoreInstructions = `%s now holds the only ledger, which is read-only. Next:
  1. Start this coordinator and every storage node. It copies all later changes from them.
  2. Start the other coordinators with empty data directories, or remove them.
  3. Run 'cirrus alliance resume'.`

func newAllianceRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Rebuild the ledger after a majority of the coordinators is lost for good",
		Long: "Rebuild the ledger after a majority of the coordinators is lost for good. Run it on one coordinator's host, with\n" +
			"every coordinator stopped. Changes that are newer than the backup or the disk are copied from the\n" +
			"storage nodes. A minority needs no restore: start each with an empty data directory, or use declare-lost.",
		Example: "  cirrus alliance restore --dir coordinator-1 --force-quorum\n  cirrus alliance restore --dir coordinator-1 --backup ledger.backup",
	}
	directory := command.Flags().String("dir", "", "profile directory of the stopped coordinator")
	backupPath := command.Flags().String("backup", "", "take the ledger from this output of 'cirrus alliance backup'")
	usesOwnLedger := command.Flags().Bool("force-quorum", false,
		"take the ledger from this coordinator's own disk, or from the storage nodes if that is empty")
	cli.RequireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		switch {
		case *usesOwnLedger == (*backupPath != ""):
			return cli.NewUsageError("set exactly one of --backup and --force-quorum")
		case *usesOwnLedger:
			err = coordinator.RestoreLedger(command.Context(), *directory, nil)
		default:
			err = restoreBackup(command, *directory, *backupPath)
		}
		if err != nil {
			return err
		}
		return cli.PrintLine(command, restoreInstructions, *directory)
	}
	return command
}

func restoreBackup(command *cobra.Command, directory, backupPath string) error {
	backup, err := os.Open(backupPath)
	if err != nil {
		return err
	}
	progress := cli.StartProgress("restoring", -1)
	defer progress.Finish()
	return errors.Join(
		coordinator.RestoreLedger(command.Context(), directory, io.TeeReader(backup, progress)),
		backup.Close(),
	)
}
