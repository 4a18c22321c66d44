package main

import (
	"context"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
)

func newJoinCommand(example string) *cobra.Command {
	command := &cobra.Command{
		Use:     "join",
		Short:   "Redeem an invitation; the private key is created here and stays here",
		Example: example,
	}
	invitationPath := command.Flags().String("invitation", "", "file from 'cirrus alliance invite'")
	directory := command.Flags().String("dir", "", "profile directory to create")
	proxy := command.Flags().String(
		"proxy",
		"",
		"http:// or https:// URL of a CONNECT proxy for all connections to the exchange",
	)
	cache := command.Flags().String("cache", "", "HOST:PORT of a cache to read from first")
	cli.RequireFlags(command, "invitation", "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		invitation, err := pki.LoadInvitation(*invitationPath)
		if err != nil {
			return err
		}
		invitation.Profile.Proxy = *proxy
		invitation.Profile.Cache = *cache
		if err := redeemInvitation(command.Context(), *directory, invitation); err != nil {
			return explainUnavailable(err)
		}
		return cli.PrintLine(
			command,
			"Joined as %s %s. The profile is in %s.",
			invitation.Profile.Role,
			invitation.Profile.Name,
			*directory,
		)
	}
	return command
}

func redeemInvitation(ctx context.Context, directory string, invitation pki.Invitation) error {
	if invitation.Profile.Role == protocol.RoleSite {
		if mode, _ := egress.LoadMode(directory); mode == egress.ModeEgressStopped {
			return egress.ErrEgressStopped
		}
		return agent.JoinAlliance(ctx, directory, invitation)
	}
	if err := enrollment.JoinAlliance(ctx, directory, invitation, nil); err != nil {
		return err
	}
	if role := invitation.Profile.Role; role == protocol.RoleReader || role == protocol.RoleAuditor {
		// The member has joined, and its first read repeats a call that fails.
		_ = client.SaveAddresses(ctx, directory)
	}
	return nil
}
