package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const bytesPerGibibyte = 1 << 30

func newAllianceSetCapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-cap",
		Short: "Change a site's privacy cap or storage quota",
		Long: "Change a site's privacy cap, its accounting rule or its storage quota at the exchange. Omitted ones stay as they are.\n" +
			"The site also enforces its own cap, which this command cannot raise.",
		Example: "  cirrus alliance set-cap --profile operator --site st-marys --epsilon-cap 12",
	}
	site := command.Flags().String("site", "", "name of the site")
	epsilonCap := command.Flags().Float64("epsilon-cap", 0, "total epsilon")
	deltaCap := command.Flags().Float64("delta-cap", 0, "total delta")
	quotaGibibytes := command.Flags().Uint32("quota-gib", 0, "total size of the site's batches, in GiB")
	accounting := addAccountingFlag(command)
	limitFlags := []string{"epsilon-cap", "delta-cap", "quota-gib"}
	command.MarkFlagsOneRequired(append(limitFlags, "accounting")...)
	cli.RequireFlags(command, "site")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		for _, name := range limitFlags {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == flag.DefValue {
				return cli.NewUsageError("--%s must be positive; to stop a site, use 'cirrus alliance suspend'", name)
			}
		}
		budgetCap, err := newPartialCap(*epsilonCap, *deltaCap, *accounting)
		if err != nil {
			return cli.NewUsageError("invalid cap: %w", err)
		}
		request := protocol.Limits{Site: *site, Cap: budgetCap, QuotaBytes: int64(*quotaGibibytes) * bytesPerGibibyte}
		limits, err := rpc.CallLeader(command.Context(), operator, protocol.SetLimits, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, limits, func(text *cli.Text) {
			text.AddLine(
				"%s has a cap of %s, and a quota of %d GiB.",
				limits.Site,
				limits.Cap,
				limits.QuotaBytes/bytesPerGibibyte,
			)
		})
	})
	return command
}

func addAccountingFlag(command *cobra.Command) *string {
	return command.Flags().String("accounting", "",
		"how the cap totals its fits: sum, or renyi, which allows more under the same guarantee (default unchanged)")
}

// newPartialCap validates the fields that are not zero.
func newPartialCap(epsilon, delta float64, accounting string) (budget.Cap, error) {
	limits, err := budget.New(cmp.Or(epsilon, budget.DefaultEpsilonCap), cmp.Or(delta, budget.DefaultDeltaCap))
	partial := budget.Cap{Budget: limits, Accounting: budget.Accounting(accounting)}
	err = cmp.Or(err, partial.Validate())
	if epsilon == 0 {
		partial.MicroEpsilon = 0
	}
	if delta == 0 {
		partial.PicoDelta = 0
	}
	return partial, err
}
