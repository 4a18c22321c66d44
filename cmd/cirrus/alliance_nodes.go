package main

import (
	"slices"
	"strings"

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
	var placement operator.Placement
	command.Flags().StringVar(&placement.Zone, "zone", "", "zone of the node; required if the other nodes have zones")
	addImbalanceFlag(command, &placement.AllowsImbalance)
	outputDirectory := command.Flags().String("output", "", "profile directory to create")
	cli.RequireFlags(command, "role", "name", "address", "output")
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		if !slices.Contains(protocol.NodeRoles, profile.Role) {
			return cli.NewUsageError("--role is %q; expected one of %v", profile.Role, protocol.NodeRoles)
		}
		if err := validateAddresses(profile.Address); err != nil {
			return err
		}
		if err := operator.AddNode(command.Context(), client, profile, placement, *outputDirectory); err != nil {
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

func addImbalanceFlag(command *cobra.Command, allowsImbalance *bool) {
	command.Flags().BoolVar(allowsImbalance, "allow-unbalanced-zones", false,
		"accept half of a tier or more in one of at least three zones, whose loss then stops the exchange")
}

// printZoneWarnings follows a change that has taken effect, so it ignores a failure to read the directory.
func printZoneWarnings(command *cobra.Command, client *rpc.Client) {
	if directory, err := client.GetDirectory(command.Context(), 0); err == nil {
		for _, warning := range directory.Zones.ListImbalances(directory.Coordinators, directory.GetTargetNodes()) {
			command.PrintErrln("warning:", warning)
		}
	}
}

func newSetZoneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-zone",
		Short:   "Record which nodes can fail together, so that 'alliance status' says whether that is survived",
		Example: "  cirrus alliance set-zone --profile operator --zone east --nodes coordinator-1,storage-1",
	}
	zone := command.Flags().String("zone", "", "name of the zone, or '' for none")
	names := command.Flags().StringSlice("nodes", nil, "names of the nodes")
	cli.RequireFlags(command, "zone", "nodes")
	runWithProfile(command, func(command *cobra.Command, client *rpc.Client) error {
		change := protocol.Zones{}
		for _, name := range *names {
			change[name] = *zone
		}
		if _, err := rpc.CallLeader(command.Context(), client, protocol.SetZones, change); err != nil {
			return err
		}
		printZoneWarnings(command, client)
		return cli.PrintLine(command, "The zone of %s is now %q.", strings.Join(*names, ", "), *zone)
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
		printZoneWarnings(command, client)
		return cli.PrintLine(command, "%s is removed and can be shut down.", *name)
	})
	return command
}
