package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

// budgetReport relates the local ledger to the exchange's, which an audit report shows.
type budgetReport struct {
	state.BudgetStatus
	// Registered is the part of Spent that the exchange has confirmed.
	Registered budget.Budget `json:"registered"`
	receipts   []protocol.Charge
}

func newSiteBudgetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "budget",
		Short:   "Print the local privacy ledger: the cap and every charge",
		Example: "  cirrus site budget --dir site",
	}
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) (err error) {
		var report budgetReport
		if report.BudgetStatus, err = site.GetBudget(); err != nil {
			return err
		}
		// Corrupt receipts must not hide the ledger. 'site run' rebuilds them.
		report.receipts, _ = site.LoadReceipts()
		for _, receipt := range report.receipts {
			report.Registered = report.Registered.Add(receipt.Cost)
		}
		return cli.PrintReport(command, report, report.formatText)
	})
	return command
}

func (r *budgetReport) formatText(text *cli.Text) {
	text.AddLine("Local cap:\t%v\nSpent:\t%v\nRegistered at the exchange:\t%v", r.Cap, r.Spent, r.Registered)
	if r.Spent != r.Registered {
		text.AddLine("The exchange and its audit report count a fit only from its first use. " +
			"The others have not left this site.")
	}
	text.AddLine("\nTIME (UTC)\tTABLE\tKIND\tEPSILON\tDELTA\tREGISTERED\tARTIFACT")
	for _, charge := range r.Charges {
		chargeTime := time.Unix(charge.UnixTime, 0).UTC().Format(time.DateTime)
		if charge.UnixTime == 0 {
			chargeTime = "from the exchange"
		}
		artifact := charge.ArtifactID.String()
		if charge.ArtifactID.IsZero() {
			artifact = "none: the fit is running or failed"
		}
		registered := "no"
		if slices.Contains(r.receipts, charge.GetReceipt()) {
			registered = "yes"
		}
		text.AddLine("%s\t%s\t%s\t%g\t%g\t%s\t%s",
			chargeTime, charge.Table, charge.Kind, charge.Cost.Epsilon(), charge.Cost.Delta(), registered, artifact)
	}
}
