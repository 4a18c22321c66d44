package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/transport/pki"
)

func newAuditVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify EXPORT",
		Short:   "Recompute every budget, panel and verdict of an export, offline",
		Example: "  cirrus audit verify --profile auditor --checkpoint verified trail",
	}
	runWithVerifiedExport(command, func(command *cobra.Command, report *audit.Report) error {
		siteCount := len(report.Sites)
		report.Sites = nil
		report.Tables = nil
		report.Actions = nil
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine(
				"Pool %s signed this export. It is complete up to its last event (UTC): %s.",
				report.PoolID,
				formatEventTime(report.TimeMs),
			)
			text.AddLine("Events\t%d, with hash %s", report.EventCount, report.TrailHash)
			if report.ResumedEventCount > 0 {
				text.AddLine("Checkpoint\tthe first %d were verified earlier", report.ResumedEventCount)
			}
			text.AddLine("Budgets\t%d sites, none ever over its cap", siteCount)
			text.AddLine(
				"Releases\t%d (%d pending); every verdict follows from the rules and signed scores",
				report.ReleaseCount,
				report.PendingCount,
			)
			if report.RecoveredCount > 0 {
				text.AddLine(
					"Not verified\t%d batches, whose scores were lost in a restore of the ledger",
					report.RecoveredCount,
				)
			}
			text.AddLine("Pool log\tversion %d, with root %s", report.Version, report.RootHash)
		})
	})
	return command
}

// runWithVerifiedExport makes command verify the export in its argument, and then call run.
func runWithVerifiedExport(command *cobra.Command, run func(*cobra.Command, *audit.Report) error) {
	profileDirectory := command.Flags().String(
		"profile",
		os.Getenv(profileVariable),
		"profile directory of any member, read only for its pool key",
	)
	poolKey := command.Flags().String("pool-key", "", "the pool's public key, in place of --profile")
	checkpointDirectory := command.Flags().String("checkpoint", "",
		"directory of your own that records what is verified, so that the next run reads only new parts")
	newerPath := command.Flags().String(
		"confirm-with",
		"",
		"a later export, which authenticates one whose key is retired",
	)
	cli.AddJSONFlag(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		verifier, err := loadPoolVerifier(*profileDirectory, *poolKey)
		if err != nil {
			return err
		}
		exportVerifier := verifier
		if *newerPath != "" {
			exportVerifier = verifier.WithRetiredKeys()
		}
		exportPath := filepaths.ResolveParents(arguments[0])
		report, err := verifyExport(command.Context(), exportPath, *checkpointDirectory, exportVerifier)
		if err != nil {
			return err
		}
		if *newerPath != "" {
			if err := audit.ConfirmPrefix(report.Head, *newerPath, verifier); err != nil {
				return fmt.Errorf("%s does not confirm %s: %w", *newerPath, arguments[0], err)
			}
		}
		return run(command, report)
	}
}

func verifyExport(
	ctx context.Context, path, checkpointDirectory string, verifier *pki.PoolVerifier,
) (report *audit.Report, err error) {
	export, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, export.Close()) }()
	info, err := export.Stat()
	if err != nil {
		return nil, err
	}
	if !info.IsDir() && checkpointDirectory != "" {
		return nil, cli.NewUsageError("--checkpoint needs the directory of 'cirrus audit export --dir', not a file")
	}
	progress := cli.StartProgress("verifying", -1)
	defer progress.Finish()
	if info.IsDir() {
		report, err = audit.VerifyParts(path, checkpointDirectory, verifier, cancelableWriter{ctx, progress})
	} else {
		report, err = audit.Verify(io.TeeReader(export, cancelableWriter{ctx, progress}), verifier, nil)
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%s failed verification: %w", path, err))
	}
	return report, nil
}

// cancelableWriter ends a verification at a signal, so that its temporary files are removed.
type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// loadPoolVerifier never takes the key from the export, because a forger could replace both.
func loadPoolVerifier(profileDirectory, poolKey string) (*pki.PoolVerifier, error) {
	if poolKey == "" && profileDirectory != "" {
		return pki.LoadPoolVerifier(profileDirectory)
	}
	verifier, err := pki.NewPoolVerifier(poolKey)
	if err != nil {
		return nil, cli.NewUsageError("set --profile, or set --pool-key to the key that 'cirrus alliance keys' shows")
	}
	return verifier, nil
}
