package main

import (
	"crypto/rand"

	"github.com/spf13/cobra"

	procedures "cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceRecallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recall",
		Short: "Permanently withdraw accepted batches from later versions",
		Long: "Append a recall to the pool log. Earlier versions do not change, but their readers are warned.\n" +
			"Matching pending releases are rejected, and a recalled generator can publish no more. A recall cannot be undone.",
		Example: "  cirrus alliance recall --profile operator --site st-marys --release-id monday-7 --reason 'backdoor found'",
	}
	var request protocol.RecallRequest
	flags := command.Flags()
	flags.StringVar(&request.Site, "site", "", "publisher of the batches")
	flags.StringVar(&request.Reason, "reason", "", "explanation that every reader sees")
	flags.StringVar(&request.ReleaseID, "release-id", "", "recall one release")
	generator := addGeneratorFlag(
		command,
		"recall the batches of the generator whose `ID` starts with these digits, from 'cirrus pool versions'",
	)
	flags.StringVar(&request.Table, "table", "", "recall the site's batches in one table")
	selectsAll := flags.Bool("all", false, "recall all batches of the site")
	cli.RequireFlags(command, "site", "reason")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) (err error) {
		// An unset shell variable must not widen a recall.
		for _, name := range []string{"release-id", "table"} {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
				return cli.NewUsageError("--%s is empty; give it a value, or leave it out", name)
			}
		}
		hasSelector := request.ReleaseID != "" || request.Table != "" || generator.prefix != ""
		if hasSelector == *selectsAll {
			return cli.NewUsageError("select batches with --release-id, --generator or --table, or else with --all")
		}
		request.GeneratorID, err = generator.resolveID(func() ([]protocol.Charge, error) {
			account, err := rpc.CallLeader(command.Context(), operator, protocol.GetSiteAccount, request.Site)
			if err == nil {
				err = operator.CompleteAccount(command.Context(), request.Site, &account)
			}
			return account.Charges, err
		})
		if err != nil && !protocol.IsTransient(err) {
			// Like the ledger's refusal, this one must end a delayed attempt of an earlier command.
			_, err = procedures.GetCheckedDirectory(
				command.Context(),
				operator,
				func(*protocol.Directory) error { return err },
			)
		}
		if err != nil {
			return err
		}
		request.RequestID = rand.Text()
		entry, err := rpc.CallLeader(command.Context(), operator, protocol.Recall, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, entry, func(text *cli.Text) {
			text.AddLine("Recalled %s, from version %d on.", entry.DescribeSelection(), entry.Index+1)
			if request.ReleaseID == "" && request.GeneratorID.IsZero() {
				text.AddLine(
					"%s can still publish from the same generators. To stop that, recall each with --generator, or suspend the site.",
					request.Site,
				)
			}
		})
	})
	return command
}
