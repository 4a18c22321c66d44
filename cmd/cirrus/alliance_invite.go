package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite",
		Short: "Write a one-time invitation for a new member",
		Example: "  cirrus alliance invite --profile operator --name st-marys --output st-marys.invitation\n" +
			"  cirrus alliance invite --profile operator --all --output invitations",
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
	router := command.Flags().String(
		"router",
		"",
		"HOST:PORT of an SNI router through which the member reaches every node",
	)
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
	invitesAll := command.Flags().Bool("all", false,
		"after a new pool ID: like --new-key, for every member whose key is revoked; --output is then a directory")
	for _, flag := range []string{"name", "role", "renew", "new-key", "epsilon-cap", "delta-cap", "router"} {
		command.MarkFlagsMutuallyExclusive("all", flag)
	}
	command.MarkFlagsOneRequired("all", "name")
	cli.RequireFlags(command, "output")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if *invitesAll {
			return inviteRevokedMembers(command, operator, *outputPath)
		}
		if err := validateAddresses(*router); err != nil && *router != "" {
			return err
		}
		budgetCap, err := budget.New(*epsilonCap, *deltaCap)
		if err != nil {
			return cli.NewUsageError("invalid cap: %w", err)
		}
		invitationPath, err := resolveOutputPath(*outputPath)
		if err != nil {
			return err
		}
		peer := protocol.Peer{Name: *name, Role: protocol.Role(*role)}
		invitation, err := enrollment.PrepareInvitation(command.Context(), operator, peer)
		if err != nil {
			return err
		}
		invitation.IsRenewal = *isRenewal || *replacesKey
		invitation.ReplacesKey = *replacesKey
		invitation.Profile.Router = *router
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

func inviteRevokedMembers(command *cobra.Command, client *rpc.Client, outputDirectory string) error {
	progress := cli.StartProgress("inviting", -1)
	counts, err := operator.InviteRevokedMembers(command.Context(), client, outputDirectory, progress.AddStep)
	progress.Finish()
	if err != nil {
		return err
	}
	message := fmt.Sprintf(
		"Wrote %d invitations to %s, and kept %d. Send each to its member over a confidential channel.",
		counts.WrittenCount,
		outputDirectory,
		counts.KeptCount,
	)
	if len(counts.SuspendedNames) > 0 {
		message += fmt.Sprintf("\nThese members are suspended, and got none: %v", counts.SuspendedNames)
	}
	return cli.PrintLine(command, "%s", message)
}
