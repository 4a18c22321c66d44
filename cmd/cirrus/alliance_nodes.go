package main

import (
	"slices"

	"cirrus.example/cirrus/internal/admin/operator"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-node",
		Short:   "Add a coordinator or storage node to the running exchange",
		Example: "  cirrus alliance add-node --profile operator --role storage --name storage-6 --address f.example:7401 --output storage-6",
	}
	var profile profilestore.Profile
	command.Flags().StringVar((*string)(&profile.Role), "role", "", "coordinator or storage")
	command.Flags().StringVar(&profile.Name, "name", "", "name of the new node")
	command.Flags().StringVar(&profile.Address, "address", "", "HOST:PORT at which members reach it")
	outputDirectory := command.Flags().String("output", "", "profile directory to create")
	cli.RequireFlags(command, "role", "name", "address", "output")
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		if !slices.Contains(protocol.NodeRoles, profile.Role) {
			return cli.NewUsageError("--role is %q; expected one of %v", profile.Role, protocol.NodeRoles)
		}
		if err := validateAddresses(profile.Address); err != nil {
			return err
		}
		if err := operator.AddNode(command.Context(), client, profile, *outputDirectory); err != nil {
			return err
		}
		return cli.PrintLine(
			command,
			"Move %s to its host and run 'cirrus %s --dir %[1]s'. The node takes part once it has caught up.",
			*outputDirectory,
			profile.Role,
		)
	})
	return command
}

func newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove-node",
		Short:   "Drain and remove a coordinator or storage node, running or not",
		Example: "  cirrus alliance remove-node --profile operator --name storage-2",
	}
	name := command.Flags().String("name", "", "name of the node")
	abandonsLostFiles := command.Flags().Bool("abandon-lost-files", false,
		"give up the files that are unreadable without the node, and recall the batches among them")
	cli.RequireFlags(command, "name")
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		progress := cli.StartProgress("removing "+*name, -1)
		options := operator.RemovalOptions{OnProgress: progress.AddStep}
		if *abandonsLostFiles {
			options.AbandonLostFile = newAbandonmentPrinter(command)
		}
		err := operator.RemoveNode(command.Context(), client, *name, options)
		progress.Finish()
		if err != nil {
			return err
		}
		return cli.PrintLine(command, "%s is removed and can be shut down.", *name)
	})
	return command
}
