package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/pki"
)

func init() {
	command := &cobra.Command{
		Use:     "verify EXPORT",
		Short:   "Recompute every budget, panel and verdict of an export, offline",
		Example: "  cirrus audit verify --profile auditor ledger.jsonl",
	}
	runWithVerifiedExport(command, func(command *cobra.Command, report *audit.Report) error {
		siteCount := len(report.Sites)
		report.Sites, report.Actions = nil, nil
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine("Pool %s signed this export. It is complete up to its last event (UTC): %s.", report.PoolID, formatEventTime(report.TimeMs))
			text.AddLine("Events\t%d, with hash %s", report.EventCount, report.TrailHash)
			text.AddLine("Budgets\t%d sites, none ever over its cap", siteCount)
			text.AddLine("Releases\t%d (%d pending); every verdict follows from the rules and signed scores", report.ReleaseCount, report.PendingCount)
			if report.RecoveredCount > 0 {
				text.AddLine("Not verified\t%d batches, whose scores were lost in a restore of the ledger", report.RecoveredCount)
			}
			text.AddLine("Pool log\tversion %d, with root %s", report.Version, report.RootHash)
		})
	})
	auditCommand.AddCommand(command)
}

// runWithVerifiedExport makes command verify the export in its argument, and then call run.
func runWithVerifiedExport(command *cobra.Command, run func(*cobra.Command, *audit.Report) error) {
	profileDirectory := command.Flags().String("profile", os.Getenv(profileVariable), "profile directory of any member, read only for its pool key")
	poolKey := command.Flags().String("pool-key", "", "the pool's public key, in place of --profile")
	cli.AddJSONFlag(command)
	command.Args, command.PreRun = cobra.ExactArgs(1), cli.RestoreSignals
	command.RunE = func(command *cobra.Command, arguments []string) error {
		verifier, err := loadPoolVerifier(*profileDirectory, *poolKey)
		if err != nil {
			return err
		}
		export, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		progress := cli.StartProgress("verifying", -1)
		report, err := audit.Verify(io.TeeReader(export, progress), verifier, nil)
		progress.Finish()
		if err = errors.Join(err, export.Close()); err != nil {
			return fmt.Errorf("%s failed verification: %w", arguments[0], err)
		}
		return run(command, report)
	}
}

// loadPoolVerifier never takes the key from the export, because a forger could replace both.
func loadPoolVerifier(profileDirectory, poolKey string) (note.Verifier, error) {
	if poolKey == "" && profileDirectory != "" {
		profile, err := pki.LoadProfile(profileDirectory)
		if err != nil {
			return nil, err
		}
		poolKey = profile.PoolKey
	}
	verifier, err := note.NewVerifier(poolKey)
	if err != nil {
		return nil, cli.NewUsageError("set --profile, or set --pool-key to the pool_key in any member's profile.json")
	}
	return verifier, nil
}
