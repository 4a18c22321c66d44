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
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const maxBackupAttemptCount = 3

func newAllianceBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup",
		Short:   "Download a consistent backup of the ledger while the exchange runs",
		Example: "  cirrus alliance backup --profile operator --output ledger.backup",
	}
	outputPath := command.Flags().String("output", "", "file to write; it is replaced only by a complete backup")
	tileDirectory := command.Flags().String("tiles", "",
		"directory for the sealed history, which later backups only add to (default: ledger-tiles, beside --output)")
	cli.RequireFlags(command, "output")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := writeBackup(command.Context(), operator, *outputPath); err != nil {
			return err
		}
		defaultDirectory, err := getDefaultTileDirectory(*outputPath)
		if err != nil {
			return err
		}
		directory := cmp.Or(*tileDirectory, defaultDirectory)
		progress := cli.StartProgress("downloading tiles", -1)
		counts, err := ledgerbackup.DownloadTiles(command.Context(), operator, directory)
		progress.Finish()
		if err != nil {
			return fmt.Errorf("%s is complete, but %s is not: %w", *outputPath, directory, err)
		}
		message := fmt.Sprintf("Wrote and verified %s. It holds no keys and no batches; "+
			"keep a copy of each profile directory too.", *outputPath)
		if counts.TotalCount > 0 {
			message += fmt.Sprintf("\nThe older history is in %s: %d tiles, of which %d (%d bytes) are new.",
				directory, counts.TotalCount, counts.CopiedCount, counts.CopiedBytes)
		}
		return cli.PrintLine(command, "%s", message)
	})
	return command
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
