package main

import (
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/site/state"
)

func init() {
	command := &cobra.Command{
		Use:     "budget",
		Short:   "Print the local privacy ledger: the cap and every charge",
		Example: "  cirrus site budget --dir site",
	}
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		status, err := site.GetBudget()
		if err != nil {
			return err
		}
		return cli.PrintReport(command, status, func(text *cli.Text) {
			text.AddLine("Local cap:\t%v\nSpent:\t%v\n", status.Cap, status.Spent)
			text.AddLine("TIME (UTC)\tTABLE\tKIND\tEPSILON\tDELTA\tARTIFACT")
			for _, charge := range status.Charges {
				chargeTime, artifact := time.Unix(charge.UnixTime, 0).UTC().Format(time.DateTime), charge.ArtifactID.String()
				if charge.UnixTime == 0 {
					chargeTime = "from the exchange"
				}
				if charge.ArtifactID.IsZero() {
					artifact = "none: the fit is running or failed"
				}
				text.AddLine("%s\t%s\t%s\t%g\t%g\t%s", chargeTime, charge.Table, charge.Kind, charge.Cost.Epsilon(), charge.Cost.Delta(), artifact)
			}
		})
	})
	siteCommand.AddCommand(command)
}
