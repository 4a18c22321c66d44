package main

import (
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/cli"
)

func newAllianceVerifyBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify-backup",
		Short:   "Check every file of the newest backup against the signed pool log, without the exchange",
		Example: "  cirrus alliance verify-backup --profile operator --from /mnt/backup",
	}
	flags := command.Flags()
	location := flags.String("from", "", "location of the backup: "+backupLocationHelp)
	profileDirectory := flags.String("profile", os.Getenv(profileVariable),
		"any member's profile directory, for the pool's public keys; "+profileVariable+" sets the default")
	poolKey := flags.String("pool-key", "", "the pool's public key at the time of the backup, in place of --profile")
	openStore := addStoreFlags(command)
	cli.RequireFlags(command, "from")
	cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		store, err := openStore(*location)
		if err != nil {
			return err
		}
		poolKeys, err := loadPoolVerifier(*profileDirectory, *poolKey)
		if err != nil {
			return err
		}
		verify := func(scratchDirectory string, progress poolbackup.Progress) (*poolbackup.Report, error) {
			return poolbackup.Verify(command.Context(), store, poolKeys, scratchDirectory, progress)
		}
		return runBackupTask(command, "verified", verify)
	}
	return command
}
