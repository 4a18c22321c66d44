package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/poolbackup"
	"cirrus.example/cirrus/internal/base/cli"
)

const (
	backupLocationHelp = "a directory, or s3://BUCKET/PREFIX"
	// progressLogInterval applies if standard error is no terminal, as under a timer.
	progressLogInterval = 10 * time.Second
)

// addStoreFlags returns a function that opens a backup's location.
func addStoreFlags(command *cobra.Command) func(location string) (objectstore.Store, error) {
	var options objectstore.S3Options
	flags := command.Flags()
	flags.StringVar(&options.Endpoint, "s3-endpoint", "", "URL of the S3-compatible server; no other host is contacted")
	flags.StringVar(&options.Region, "s3-region", "", "region of the bucket (default: the endpoint's, or us-east-1)")
	flags.StringVar(&options.CredentialsPath, "s3-credentials", "",
		"AWS credentials file with static keys, in section $AWS_PROFILE or default "+
			"(default: the variables AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN)")
	return func(location string) (objectstore.Store, error) {
		store, err := objectstore.Open(location, options)
		if err != nil {
			return nil, cli.NewUsageError("%v", err)
		}
		return store, nil
	}
}

// runBackupTask gives task a progress display and a temporary directory, and prints its report.
func runBackupTask(
	command *cobra.Command, pastTense string,
	task func(scratchDirectory string, progress poolbackup.Progress) (*poolbackup.Report, error),
) error {
	scratchDirectory, err := os.MkdirTemp("", "cirrus-backup-")
	if err != nil {
		return err
	}
	bar, logLimit := cli.StartProgress(command.Name(), 1000), rate.Sometimes{Interval: progressLogInterval}
	logLimit.Do(func() {}) // A short command logs nothing.
	report, err := task(scratchDirectory, func(fraction float64, byteCount int64) {
		bar.SetFraction(fraction)
		if !term.IsTerminal(int(os.Stderr.Fd())) {
			logLimit.Do(func() {
				command.PrintErrf("%.1f%% done, %s %s\n", 100*fraction, humanize.Bytes(uint64(byteCount)), pastTense)
			})
		}
	})
	bar.Finish()
	if err := errors.Join(err, os.RemoveAll(scratchDirectory)); err != nil {
		return err
	}
	err = cli.PrintReport(command, report, func(text *cli.Text) { formatBackupReport(text, report, pastTense) })
	if err == nil && report.ProblemCount > 0 {
		err = fmt.Errorf("backup %s has %d problems", report.ID, report.ProblemCount)
	}
	return err
}

func formatBackupReport(text *cli.Text, report *poolbackup.Report, pastTense string) {
	for _, problem := range report.Problems {
		text.AddLine("%s", problem)
	}
	for _, name := range report.DamagedPacks {
		text.AddLine("%s is damaged. If the exchange has all of its files, delete it, and the next backup copies "+
			"it again.", name)
	}
	text.AddLine("Backup %s of %s covers version %d: %d files (%s) and the ledger (%s).",
		report.ID, time.UnixMilli(report.TimeMs).UTC().Format(time.RFC3339), report.Version, report.FileCount,
		humanize.Bytes(uint64(report.PackBytes)), humanize.Bytes(uint64(report.LedgerBytes)))
	text.AddLine(
		"%d files (%s) were %s.",
		report.CopiedFileCount,
		humanize.Bytes(uint64(report.CopiedBytes)),
		pastTense,
	)
	if report.AbandonedFileCount > 0 {
		text.AddLine("It lacks %d files that had been abandoned.", report.AbandonedFileCount)
	}
}
