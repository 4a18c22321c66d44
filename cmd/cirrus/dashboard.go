package main

import (
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/dashboard"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/webserver"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "dashboard",
		Short:   "Serve a read-only dashboard and the exchange's metrics, as an operator or auditor",
		Example: "  cirrus dashboard --profile alliance/auditor",
	}
	config := addWebServerFlags(command, "127.0.0.1:7480")
	sessionLifetime := command.Flags().Duration("session-lifetime", 12*time.Hour,
		"time after which a browser must sign in again")
	runWithProfile(command, func(command *cobra.Command, member *rpc.Client) error {
		if *sessionLifetime < time.Second {
			return cli.NewUsageError("--session-lifetime is %v; expected at least 1s", *sessionLifetime)
		}
		tokenPath := filepath.Join(member.Identity.Directory, "dashboard.token")
		token, err := webserver.LoadToken(tokenPath)
		if err != nil {
			return err
		}
		listener, err := config.Listen()
		if err != nil {
			return err
		}
		if err := cli.PrintLine(
			command,
			"Open %s and sign in with the token in %s",
			listener.URL,
			tokenPath,
		); err != nil {
			return err
		}
		return dashboard.Run(command.Context(), member, token, *sessionLifetime, listener)
	})
	return command
}
