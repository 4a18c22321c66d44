package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

// budgetReport relates the local ledger to the exchange's, which an audit report shows.
type budgetReport struct {
	state.BudgetStatus
	Usage budget.Usage `json:"usage"`
	// Registered is the sum of the charges that the exchange has confirmed.
	Registered budget.Budget `json:"registered"`
	// UnknownArtifactIDs lists the artifacts without a receipt that the site may have used.
	UnknownArtifactIDs []digest.Digest `json:"unknown_artifact_ids,omitempty"`
	receipts           []protocol.Charge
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
		report.Usage = report.ComputeUsage()
		if err := report.loadRegistrations(site); err != nil {
			return err
		}
		return cli.PrintReport(command, report, report.formatText)
	})
	return command
}

func (r *budgetReport) loadRegistrations(site *state.Site) error {
	// Corrupt receipts must not hide the ledger. 'site run' rebuilds them.
	receipts, receiptsError := site.LoadReceipts()
	r.receipts = receipts
	for _, receipt := range receipts {
		r.Registered = r.Registered.Add(receipt.Cost)
	}
	unconfirmed, err := site.LoadUnconfirmedCharges(receipts)
	if err != nil {
		return err
	}
	artifacts, err := site.ListArtifacts()
	for _, charge := range r.Charges {
		if charge.ArtifactID.IsZero() || slices.Contains(receipts, charge.GetReceipt()) {
			continue
		}
		isStored := slices.ContainsFunc(artifacts, func(a state.ArtifactInfo) bool { return a.ID == charge.ArtifactID })
		if receiptsError != nil || !isStored || slices.Contains(unconfirmed, charge.GetReceipt()) {
			r.UnknownArtifactIDs = append(r.UnknownArtifactIDs, charge.ArtifactID)
		}
	}
	return err
}

func (r *budgetReport) formatText(text *cli.Text) {
	text.AddLine("Local cap:\t%v\nSpent:\t%v\nTotals:\t%v\nRegistered at the exchange:\t%v",
		r.Cap, r.Cap.ComputeSpent(r.Spent), r.Usage, r.Registered)
	if r.Spent.Budget != r.Registered {
		text.AddLine("The exchange and its audit report count a fit only from its first use. " +
			"After a restore, REGISTERED is out of date until 'cirrus site run' reaches the exchange.")
	}
	if len(r.UnknownArtifactIDs) > 0 {
		text.AddLine("WARNING: receipts were lost or restored, so the artifacts marked unknown may have been used.")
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
		} else if slices.Contains(r.UnknownArtifactIDs, charge.ArtifactID) {
			registered = "unknown"
		}
		text.AddLine("%s\t%s\t%s\t%g\t%g\t%s\t%s",
			chargeTime, charge.Table, charge.Kind, charge.Cost.Epsilon(), charge.Cost.Delta(), registered, artifact)
	}
}
