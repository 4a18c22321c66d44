package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "members",
		Short:   "List every member, readers included, and the open invitations",
		Example: "  cirrus alliance members --profile operator",
	}
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, caller *rpc.Client) error {
		list, err := rpc.CallLeader(command.Context(), caller, protocol.ListMembers, protocol.Empty{})
		if err != nil {
			return err
		}
		return cli.PrintReport(command, list, func(text *cli.Text) {
			text.AddLine("NAME\tROLE\tSTATE")
			for _, member := range list.Members {
				state := "active"
				if member.IsSuspended {
					state = "suspended"
				}
				text.AddLine("%s\t%s\t%s", member.Name, member.Role, state)
			}
			for _, invitation := range list.Invitations {
				state := "invited"
				if invitation.IsRenewal {
					state = "invited to renew"
				}
				text.AddLine("%s\t%s\t%s until %s",
					invitation.Name, invitation.Role, state, formatEventTime(invitation.ExpiryMs))
			}
		})
	})
	return command
}

func newCancelInvitationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel-invitation",
		Short:   "End an invitation that has not been redeemed",
		Example: "  cirrus alliance cancel-invitation --profile operator --name st-marys",
	}
	name := command.Flags().String("name", "", "name of the invited member")
	cli.RequireFlags(command, "name")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if _, err := rpc.CallLeader(command.Context(), operator, protocol.CancelInvitation, *name); err != nil {
			return err
		}
		return cli.PrintLine(command, "The invitation of %s can no longer be redeemed.", *name)
	})
	return command
}
