package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const maxBackupAttemptCount = 3

func newAllianceBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Back up one consistent version of the pool, or only the ledger, while the exchange runs",
		Long: "With --to, back up the ledger and every batch, model and tile. Each run copies only the files that the location\n" +
			"lacks, and continues an interrupted one. With --output, back up only the ledger and its tiles.",
		Example: "  cirrus alliance backup --profile operator --to /mnt/backup\n" +
			"  cirrus alliance backup --profile operator --to s3://backups/pool --s3-endpoint https://s3.example.org\n" +
			"  cirrus alliance backup --profile operator --output ledger.backup",
	}
	flags := command.Flags()
	location := flags.String("to", "", "location for the ledger and every file: "+backupLocationHelp)
	keptCount := flags.Int("keep", 3, "with --to, how many backups keep their ledger; each covers all earlier versions")
	openStore := addStoreFlags(command)
	outputPath := flags.String("output", "", "file for the ledger alone; it is replaced only by a complete backup")
	tileDirectory := flags.String("tiles", "",
		"directory for the sealed history, which later backups only add to (default: ledger-tiles, beside --output)")
	cli.AddJSONFlag(command)
	command.MarkFlagsOneRequired("to", "output")
	command.MarkFlagsMutuallyExclusive("to", "tiles")
	for _, name := range []string{"to", "keep", "s3-endpoint", "json"} {
		command.MarkFlagsMutuallyExclusive("output", name)
	}
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if *outputPath != "" {
			return backUpLedger(command, operator, *outputPath, *tileDirectory)
		}
		if *keptCount < 1 {
			return cli.NewUsageError("--keep is %d; expected at least 1", *keptCount)
		}
		store, err := openStore(*location)
		if err != nil {
			return err
		}
		ctx := command.Context()
		create := func(scratchDirectory string, progress poolbackup.Progress) (*poolbackup.Report, error) {
			return poolbackup.Create(ctx, operator, store, poolbackup.CreateOptions{
				DownloadLedger:   func(path string) error { return writeBackup(ctx, operator, path) },
				ScratchDirectory: scratchDirectory, KeptCount: *keptCount, Progress: progress,
			})
		}
		return runBackupTask(command, "copied", create)
	})
	return command
}

func backUpLedger(command *cobra.Command, operator *rpc.Client, outputPath, tileDirectory string) error {
	if err := writeBackup(command.Context(), operator, outputPath); err != nil {
		return err
	}
	defaultDirectory, err := getDefaultTileDirectory(outputPath)
	if err != nil {
		return err
	}
	directory := cmp.Or(tileDirectory, defaultDirectory)
	progress := cli.StartProgress("downloading tiles", -1)
	counts, err := ledgerbackup.DownloadTiles(command.Context(), operator, directory)
	progress.Finish()
	if err != nil {
		return fmt.Errorf("%s is complete, but %s is not: %w", outputPath, directory, err)
	}
	message := fmt.Sprintf("Wrote and verified %s. It holds no keys and no batches; "+
		"keep a copy of each profile directory too, and use --to for the batches.", outputPath)
	if counts.TotalCount > 0 {
		message += fmt.Sprintf("\nThe older history is in %s: %d tiles, of which %d (%d bytes) are new.",
			directory, counts.TotalCount, counts.CopiedCount, counts.CopiedBytes)
	}
	return cli.PrintLine(command, "%s", message)
}

// getDefaultTileDirectory follows a symbolic link, because a backup file is incomplete without its tiles.
func getDefaultTileDirectory(outputPath string) (string, error) {
	path, err := resolveOutputPath(outputPath)
	return filepath.Join(filepath.Dir(path), "ledger-tiles"), err
}

// writeBackup starts again after an interruption, because the next leader serves another snapshot.
func writeBackup(ctx context.Context, operator *rpc.Client, path string) error {
	progress := cli.StartProgress("downloading", -1)
	defer progress.Finish()
	for attemptCount := 1; ; attemptCount++ {
		err := writeOutputFile(path, func(output io.Writer) error {
			return ledgerbackup.DownloadBackup(ctx, operator, io.MultiWriter(output, progress))
		})
		if !errors.Is(err, ledgerbackup.ErrBackupInterrupted) || attemptCount == maxBackupAttemptCount {
			return err
		}
	}
}
