package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceSuspendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suspend",
		Short: "Lock a member out, or reinstate it",
		Long: "Lock a member out: at once at the leader, and within seconds at the storage nodes and caches that learn of it.\n" +
			"A suspended site's pending releases are rejected, and it joins no new panel.\n" +
			"Its accepted batches stay in the pool until 'cirrus alliance recall' withdraws them.\n" +
			"If its key may be stolen, revoke that with 'cirrus alliance invite --new-key' before --lift.",
		Example: "  cirrus alliance suspend --profile operator --name st-marys --reason 'vouched for 12 generators'\n" +
			"  cirrus alliance suspend --profile operator --name st-marys --lift --reason 'false alarm'",
	}
	name := command.Flags().String("name", "", "name of the member")
	reason := command.Flags().String("reason", "", "explanation for the audit trail")
	isLifted := command.Flags().Bool(
		"lift",
		false,
		"reinstate the member, and clear its rate limit and failed window checks",
	)
	cli.RequireFlags(command, "name", "reason")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		request := protocol.Suspension{Name: *name, IsSuspended: !*isLifted, Reason: *reason}
		if _, err := rpc.CallLeader(command.Context(), operator, protocol.SetSuspension, request); err != nil {
			return err
		}
		if *isLifted {
			return cli.PrintLine(command, "%s is active.", *name)
		}
		return cli.PrintLine(command, "%s is suspended.", *name)
	})
	return command
}
