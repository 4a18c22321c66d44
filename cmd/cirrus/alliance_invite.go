package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "invite",
		Short:   "Write a one-time invitation for a new member",
		Example: "  cirrus alliance invite --profile operator --name st-marys --output st-marys.invitation",
	}
	name := command.Flags().String("name", "", "name of the new member")
	role := command.Flags().String("role", string(protocol.RoleSite), "site, reader, cache, auditor or operator")
	epsilonCap := command.Flags().Float64(
		"epsilon-cap",
		budget.DefaultEpsilonCap,
		"a site's total epsilon at the exchange",
	)
	deltaCap := command.Flags().Float64("delta-cap", budget.DefaultDeltaCap, "a site's total delta at the exchange")
	outputPath := command.Flags().String("output", "", "invitation file to write")
	isRenewal := command.Flags().Bool(
		"renew",
		false,
		"invite an existing member whose certificate has expired; it keeps its budget and history",
	)
	replacesKey := command.Flags().Bool(
		"new-key",
		false,
		"like --renew, for a member whose directory is lost or stolen; its old key is revoked",
	)
	command.MarkFlagsMutuallyExclusive("renew", "new-key", "epsilon-cap")
	command.MarkFlagsMutuallyExclusive("renew", "new-key", "delta-cap")
	cli.RequireFlags(command, "name", "output")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		budgetCap, err := budget.New(*epsilonCap, *deltaCap)
		if err != nil {
			return cli.NewUsageError("invalid cap: %w", err)
		}
		invitationPath, err := resolveOutputPath(*outputPath)
		if err != nil {
			return err
		}
		peer := protocol.Peer{Name: *name, Role: protocol.Role(*role)}
		invitation, err := operator.PrepareInvitation(command.Context(), peer)
		if err != nil {
			return err
		}
		invitation.IsRenewal = *isRenewal || *replacesKey
		invitation.ReplacesKey = *replacesKey
		endpoint := protocol.Invite
		if *replacesKey {
			endpoint = protocol.ReplaceKey
		}
		if _, err := rpc.CallLeader(
			command.Context(),
			operator,
			endpoint,
			invitation.NewRequest(budgetCap),
		); err != nil {
			return err
		}
		if err := pki.SaveInvitation(invitationPath, invitation); err != nil {
			return err
		}
		if protocol.Role(*role) == protocol.RoleSite && !invitation.IsRenewal {
			printGrowthWarnings(command, operator)
		}
		return cli.PrintLine(
			command,
			"Send %s to %s over a confidential channel. It can be redeemed once.",
			*outputPath,
			*name,
		)
	})
	return command
}
