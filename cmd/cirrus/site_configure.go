package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/site/state"
)

type configureFlags struct {
	directory, mirrorPath, announceAt string
	epsilonCap, deltaCap              float64
	accounting                        *string
}

func newSiteConfigureCommand() *cobra.Command {
	var flags configureFlags
	command := &cobra.Command{
		Use:   "configure",
		Short: "Set this site's own privacy cap, the mirror of its budget ledger, and its announcement time",
		Long: "Set this site's own privacy cap, which the exchange cannot raise, and the mirror of its budget ledger.\n" +
			"A mirror on a second disk remembers charges and the cap when the site directory is restored from a backup.\n" +
			"Naming an existing mirror merges its charges, which also recovers a lost ledger.",
		Example: "  cirrus site configure --dir site --epsilon-cap 6 --mirror /mnt/second-disk/cirrus.ledger",
		RunE:    func(command *cobra.Command, _ []string) error { return flags.configureSite(command) },
	}
	command.Flags().StringVar(&flags.directory, "dir", "", "site directory")
	command.Flags().Float64Var(
		&flags.epsilonCap,
		"epsilon-cap",
		0,
		"limit on the total epsilon of all fits (default unchanged)",
	)
	command.Flags().Float64Var(
		&flags.deltaCap,
		"delta-cap",
		0,
		"limit on the total delta of all fits (default unchanged)",
	)
	flags.accounting = addAccountingFlag(command)
	command.Flags().StringVar(
		&flags.mirrorPath,
		"mirror",
		"",
		`file for a second copy of the ledger, or "" for none (default unchanged)`,
	)
	command.Flags().StringVar(&flags.announceAt, "announce-at", "",
		`local time of day, as HH:MM, at which each new artifact is first used, or "" for at once (default unchanged)`)
	cli.RequireFlags(command, "dir")
	cli.AddJSONFlag(command)
	return command
}

// parseLimits returns zero for each omitted limit, which SetCap then keeps under its lock.
func (f configureFlags) parseLimits(isSet func(name string) bool) (budget.Cap, error) {
	if (isSet("epsilon-cap") && f.epsilonCap == 0) || (isSet("delta-cap") && f.deltaCap == 0) {
		return budget.Cap{}, errors.New("epsilon and delta must be positive")
	}
	return newPartialCap(f.epsilonCap, f.deltaCap, *f.accounting)
}

func (f configureFlags) configureSite(command *cobra.Command) error {
	site, err := state.Open(f.directory)
	if err != nil {
		return err
	}
	limits, err := f.parseLimits(command.Flags().Changed)
	if err != nil {
		return cli.NewUsageError("invalid cap: %w", err)
	}
	if command.Flags().Changed("announce-at") {
		if err := site.SetAnnounceAt(f.announceAt); err != nil {
			return fmt.Errorf("--announce-at: %w", err)
		}
	}
	if command.Flags().Changed("mirror") {
		if err := site.SetMirror(f.mirrorPath); err != nil {
			return err
		}
	}
	if limits != (budget.Cap{}) {
		if err := site.SetCap(limits); err != nil {
			return err
		}
	}
	status, err := site.GetBudget()
	if err != nil {
		return fmt.Errorf("the settings are saved, but the budget is unreadable: %w", err)
	}
	report := struct {
		state.BudgetStatus
		Usage      budget.Usage `json:"usage"`
		AnnounceAt string       `json:"announce_at,omitempty"`
	}{BudgetStatus: status, Usage: status.ComputeUsage()}
	if report.AnnounceAt, err = site.GetAnnounceAt(); err != nil {
		return err
	}
	return cli.PrintReport(command, report, func(text *cli.Text) {
		text.AddLine("Local cap:\t%v", status.Cap)
		text.AddLine("Spent:\t%v\nTotals:\t%v", status.Cap.ComputeSpent(status.Spent), report.Usage)
		text.AddLine("Mirror:\t%s", cmp.Or(status.MirrorPath, "none"))
		text.AddLine("New artifacts are announced:\t%s", cmp.Or(report.AnnounceAt, "at once"))
	})
}
