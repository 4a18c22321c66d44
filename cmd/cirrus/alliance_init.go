package main

import (
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a new alliance's keys and the profile directory of each node",
		Long: "Create a new alliance's keys and the profile directory of each node. To name the zones that can\n" +
			"fail together, write every node as ZONE=HOST:PORT.",
		Example: "  cirrus alliance init --dir alliance \\\n" +
			"    --coordinator a.example:7400,b.example:7400,c.example:7400,d.example:7400,e.example:7400 \\\n" +
			"    --storage a.example:7401,b.example:7401,c.example:7401,d.example:7401,e.example:7401",
	}
	directory := command.Flags().String("dir", "", "directory in which to create the profiles")
	coordinatorValues := command.Flags().StringSlice(
		"coordinator",
		nil,
		"[ZONE=]HOST:PORT of each coordinator; use five",
	)
	storageValues := command.Flags().StringSlice("storage", nil, "[ZONE=]HOST:PORT of each storage node")
	var allowsImbalance bool
	addImbalanceFlag(command, &allowsImbalance)
	cli.RequireFlags(command, "dir", "coordinator", "storage")
	cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		zones := protocol.Zones{}
		coordinators := parseNodes(protocol.RoleCoordinator, *coordinatorValues, zones)
		storageNodes := parseNodes(protocol.RoleStorage, *storageValues, zones)
		if err := validateLayout(coordinators, storageNodes, zones, allowsImbalance); err != nil {
			return err
		}
		genesis, err := pki.CreateZonedAlliance(
			*directory, rpc.ListAddresses(coordinators), rpc.ListAddresses(storageNodes), zones)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, genesis, func(text *cli.Text) {
			text.AddLine("PROFILE\tADDRESS%s", formatZoneCell(len(zones) > 0, "ZONE"))
			for _, node := range slices.Concat(genesis.Coordinators, genesis.StorageNodes) {
				text.AddLine("%s\t%s%s", filepath.Join(*directory, node.Name), node.Address,
					formatZoneCell(len(zones) > 0, zones[node.Name]))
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

// parseNodes adds to zones the nodes whose values name one.
func parseNodes(role protocol.Role, values []string, zones protocol.Zones) (nodes []protocol.Node) {
	for index, value := range values {
		node := protocol.Node{Name: pki.FormatNodeName(role, index), Address: value}
		if zone, address, hasZone := strings.Cut(value, "="); hasZone {
			if node.Address = address; zone != "" {
				zones[node.Name] = zone
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func validateLayout(coordinators, storageNodes []protocol.Node, zones protocol.Zones, allowsImbalance bool) error {
	nodes := slices.Concat(coordinators, storageNodes)
	if err := validateAddresses(rpc.ListAddresses(nodes)...); err != nil {
		return err
	}
	if len(zones) > 0 && len(zones) < len(nodes) {
		return cli.NewUsageError("%d of %d nodes have a zone; expected all or none", len(zones), len(nodes))
	}
	if err := zones.Validate(); err != nil {
		return cli.NewUsageError("%w", err)
	}
	if imbalances := zones.ListImbalances(coordinators, storageNodes); len(imbalances) > 0 && !allowsImbalance {
		return cli.NewUsageError("%w. Spread each tier evenly, such as five nodes as 2, 2 and 1, "+
			"or use --allow-unbalanced-zones until 'add-node' has done so", imbalances[0])
	}
	return nil
}

// formatZoneCell returns a table's last cell, which only an alliance with zones has.
func formatZoneCell(hasZones bool, zone string) string {
	if !hasZones {
		return ""
	}
	return "\t" + zone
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
