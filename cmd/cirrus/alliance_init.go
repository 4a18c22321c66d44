package main

import (
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/pki"
)

func newAllianceInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a new alliance's keys and the profile directory of each node",
		Example: "  cirrus alliance init --dir alliance \\\n" +
			"    --coordinator a.example:7400,b.example:7400,c.example:7400,d.example:7400,e.example:7400 \\\n" +
			"    --storage a.example:7401,b.example:7401,c.example:7401,d.example:7401,e.example:7401",
	}
	directory := command.Flags().String("dir", "", "directory in which to create the profiles")
	coordinators := command.Flags().StringSlice("coordinator", nil, "HOST:PORT of each coordinator; use five")
	storageNodes := command.Flags().StringSlice("storage", nil, "HOST:PORT of each storage node")
	cli.RequireFlags(command, "dir", "coordinator", "storage")
	cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := validateAddresses(slices.Concat(*coordinators, *storageNodes)...); err != nil {
			return err
		}
		genesis, err := pki.CreateAlliance(*directory, *coordinators, *storageNodes)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, genesis, func(text *cli.Text) {
			text.AddLine("PROFILE\tADDRESS")
			for _, node := range slices.Concat(genesis.Coordinators, genesis.StorageNodes) {
				text.AddLine("%s\t%s", filepath.Join(*directory, node.Name), node.Address)
			}
			text.AddLine(
				"\nMove each profile to its host, and start it with 'cirrus coordinator --dir' or 'cirrus storage --dir'.",
			)
			text.AddLine(
				"%s holds the alliance's private keys; back it up.",
				filepath.Join(*directory, genesis.Operator),
			)
		})
	}
	return command
}

// validateAddresses runs before any profile is written, so that a corrected command can be repeated.
func validateAddresses(addresses ...string) error {
	for _, address := range addresses {
		host, portText, _ := net.SplitHostPort(address)
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
			return cli.NewUsageError("address is %q; expected HOST:PORT, with a port from 1 to 65535", address)
		}
	}
	return nil
}
