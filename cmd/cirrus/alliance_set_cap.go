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
		Long: "Change a site's privacy cap or storage quota at the exchange. Omitted limits stay as they are.\n" +
			"The site also enforces its own cap, which this command cannot raise.",
		Example: "  cirrus alliance set-cap --profile operator --site st-marys --epsilon-cap 12",
	}
	site := command.Flags().String("site", "", "name of the site")
	epsilonCap := command.Flags().Float64("epsilon-cap", 0, "total epsilon")
	deltaCap := command.Flags().Float64("delta-cap", 0, "total delta")
	quotaGibibytes := command.Flags().Uint32("quota-gib", 0, "total size of the site's batches, in GiB")
	limitFlags := []string{"epsilon-cap", "delta-cap", "quota-gib"}
	command.MarkFlagsOneRequired(limitFlags...)
	cli.RequireFlags(command, "site")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		for _, name := range limitFlags {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == flag.DefValue {
				return cli.NewUsageError("--%s must be positive; to stop a site, use 'cirrus alliance suspend'", name)
			}
		}
		budgetCap, err := newPartialBudget(*epsilonCap, *deltaCap)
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

// newPartialBudget is budget.New, except that a component may be zero.
func newPartialBudget(epsilon, delta float64) (budget.Budget, error) {
	partial, err := budget.New(cmp.Or(epsilon, budget.DefaultEpsilonCap), cmp.Or(delta, budget.DefaultDeltaCap))
	if epsilon == 0 {
		partial.MicroEpsilon = 0
	}
	if delta == 0 {
		partial.PicoDelta = 0
	}
	return partial, err
}
