package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost",
		Short: "Let the exchange recover from a power cut without the nodes that do not return",
		Long: "Once most nodes of both kinds are down or have restarted, the exchange waits for every node, because\n" +
			"a silent one may have the only newer disk. This command continues without the named nodes, which\n" +
			"'cirrus alliance status' lists. Nothing acknowledged is lost, provided that most coordinators or most\n" +
			"storage nodes run with the disks that they had. No node is removed, and one that returns rejoins.",
		Example: "  cirrus alliance declare-lost --profile operator --name coordinator-5,storage-5",
	}
	names := command.Flags().StringSlice("name", nil, "name of each coordinator and storage node that does not answer")
	cli.RequireFlags(command, "name")
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		if err := operator.DeclareLost(command.Context(), client, *names); err != nil {
			return err
		}
		return cli.PrintLine(
			command,
			"The exchange runs. Use 'cirrus alliance remove-node' for each node that will not return.",
		)
	})
	return command
}
