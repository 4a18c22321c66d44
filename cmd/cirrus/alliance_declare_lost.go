package main

import (
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost",
		Short: "Let the coordinators recover from a power loss without one that is gone for good",
		Long: "After a majority of the coordinators restarts at once, they wait for every other one. " +
			"This command lets\n" +
			"them go on without a minority that is gone for good, and removes it. The others keep their disks.\n" +
			"Nothing acknowledged is lost, provided that the lost coordinators and those with old or empty disks are\n" +
			"together a minority. It refuses a coordinator that answers, and a majority.",
		Example: "  cirrus alliance declare-lost --profile operator --name coordinator-5",
	}
	names := command.Flags().StringSlice("name", nil, "name of each lost coordinator")
	cli.RequireFlags(command, "name")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := coordinator.DeclareLost(command.Context(), operator, *names); err != nil {
			return err
		}
		return cli.PrintLine(command,
			"The exchange runs again, without %s. Add a replacement with 'cirrus alliance add-node'.",
			strings.Join(*names, " and "))
	})
	return command
}
