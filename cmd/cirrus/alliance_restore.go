package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/transport/pki"
)

func newAllianceRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Continue the ledger after most hosts of one tier, or most disks of both, are lost for good",
		Long: "Continue the ledger after most hosts of one tier, or most disks of both, are lost for good. Run it in the directory\n" +
			"of one stopped coordinator, while every storage node that still exists runs. It adopts the newest log that it finds.\n" +
			"Empty or old disks in one tier need no restore: start the nodes.",
		Example: "  cirrus alliance restore --dir coordinator-1 --force-quorum\n" +
			"  cirrus alliance restore --dir coordinator-1 --remove storage-2,storage-3\n" +
			"  cirrus alliance restore --dir coordinator-1 --backup ledger.backup --allow-new-pool-id --output operator.invitation",
	}
	var options restore.Options
	flags := command.Flags()
	directory := flags.String("dir", "", "profile directory of the stopped coordinator")
	flags.BoolVar(&options.ForcesQuorum, "force-quorum", false, "continue without the coordinators that do not answer")
	flags.StringSliceVar(&options.RemovedNames, "remove", nil, "destroyed storage nodes; they must never run again")
	flags.StringVar(&options.BackupPath, "backup", "",
		"--to or --output of 'cirrus alliance backup', for use if no node has a newer log; implies --force-quorum")
	flags.StringVar(&options.TileDirectory, "tiles", "", "the backup's tiles (default: ledger-tiles, beside --backup)")
	flags.BoolVar(&options.AllowsMissingTiles, "allow-missing-tiles", false, "use a backup without all of its tiles")
	statePaths := addCheckpointFlag(command)
	flags.BoolVar(&options.AllowsNewPoolID, "allow-new-pool-id", false,
		"if acknowledged commands may be lost, change the pool ID and revoke every member's key")
	flags.StringVar(&options.InvitationPath, "output", "", "file for the operator's invitation to the new pool")
	flags.StringVar(&options.OperatorName, "operator", pki.OperatorName, "operator who gets that invitation")
	openStore := addStoreFlags(command)
	cli.RequireFlags(command, "dir")
	cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := completeRestoreOptions(&options, *statePaths); err != nil {
			return err
		}
		info, err := os.Stat(options.BackupPath)
		hasFiles := objectstore.IsS3Location(options.BackupPath) || (err == nil && info.IsDir())
		if hasFiles {
			store, err := openStore(options.BackupPath)
			if err != nil {
				return err
			}
			deleteCopy, err := copyBackupLedger(command.Context(), store, &options)
			if err != nil {
				return err
			}
			defer deleteCopy()
		}
		report, err := coordinator.RestoreLedger(command.Context(), *directory, options)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			formatRestoreReport(text, report, &options, hasFiles)
		})
	}
	return command
}

// copyBackupLedger points options to a temporary copy of the ledger in store.
func copyBackupLedger(
	ctx context.Context, store objectstore.Store, options *restore.Options,
) (deleteCopy func(), _ error) {
	file, err := os.CreateTemp("", "cirrus-ledger-")
	if err != nil {
		return nil, err
	}
	deleteCopy = func() { _ = os.Remove(file.Name()) }
	missingNames, err := poolbackup.DownloadLedger(ctx, store, file)
	if err == nil && len(missingNames) > 0 && !options.AllowsMissingTiles {
		err = fmt.Errorf("the backup lacks %d packs of tiles, such as %s; to continue, use --allow-missing-tiles",
			len(missingNames), missingNames[0])
	}
	if err := errors.Join(err, file.Close()); err != nil {
		deleteCopy()
		return nil, fmt.Errorf("%s: %w", options.BackupPath, err)
	}
	// The tiles are in packs, and not in a directory.
	options.BackupPath, options.AllowsMissingTiles = file.Name(), true
	return deleteCopy, nil
}

func completeRestoreOptions(options *restore.Options, statePaths []string) (err error) {
	switch {
	case options.AllowsNewPoolID != (options.InvitationPath != ""):
		return cli.NewUsageError(
			"--allow-new-pool-id and --output, the file for the operator's invitation, need each other",
		)
	case !options.ForcesQuorum && !options.AllowsNewPoolID && options.BackupPath == "" && len(options.RemovedNames) == 0:
		return cli.NewUsageError("set at least one of --force-quorum, --remove, --backup and --allow-new-pool-id")
	case options.AllowsNewPoolID:
		if options.InvitationPath, err = resolveOutputPath(options.InvitationPath); err != nil {
			return err
		}
	}
	if options.BackupPath != "" {
		// A backup that is read from a pipe has no default.
		defaultDirectory, _ := getDefaultTileDirectory(options.BackupPath)
		options.TileDirectory = cmp.Or(options.TileDirectory, defaultDirectory)
	}
	options.Checkpoints, err = loadCheckpoints(statePaths)
	return err
}

func formatRestoreReport(text *cli.Text, report *restore.Report, options *restore.Options, hasFiles bool) {
	text.AddLine("Restored the ledger from %s, at version %d.", report.Source, report.Version)
	if report.Reason == "" {
		text.AddLine("It holds everything that was acknowledged, and the pool keeps its ID.")
	} else {
		text.AddLine("The pool has a new ID, because %s. Every member's key is revoked.", report.Reason)
	}
	if len(report.RejectedReleases) > 0 {
		text.AddLine("These releases were undecided, and need new IDs: %s", strings.Join(report.RejectedReleases, ", "))
	}
	text.AddLine("Next:\n  Start this coordinator.")
	if len(report.SilentCoordinators) > 0 {
		text.AddLine("  Start or remove %s.", strings.Join(report.SilentCoordinators, ", "))
	}
	if report.Reason != "" {
		text.AddLine(
			"  Run 'cirrus join --invitation %s --dir DIRECTORY' as %s.",
			options.InvitationPath,
			options.OperatorName,
		)
		text.AddLine("  Repeat the suspensions, caps and recalls that the ledger lacks.")
		text.AddLine("  Run 'cirrus alliance invite --all --output DIRECTORY', and send each member its file.")
	}
	if hasFiles {
		text.AddLine("  Run 'cirrus alliance restore-files'.")
	} else if report.TileCount > 0 {
		text.AddLine("  Run 'cirrus alliance restore-tiles'.")
	}
	if len(report.RemovedStorageNodes) > 0 {
		text.AddLine("  Run 'cirrus alliance remove-node' for %s.", strings.Join(report.RemovedStorageNodes, ", "))
	}
}
