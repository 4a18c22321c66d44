package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/runner"
	"cirrus.example/cirrus/internal/base/cli"
)

func newHostCommand() *cobra.Command {
	var options runFlags
	var allianceDirectory, name string
	command := &cobra.Command{
		Use:   "host",
		Short: "Run one node of a test cluster, and apply a workload's faults to it",
		Long: "Run one coordinator or storage node until interrupted. When the runners start the load, apply\n" +
			"the workload's faults that fall on this node. See docs/reference/workloads.md.",
		Example: "  cirrus-bench host --dir alliance --name storage-1 --workload workloads/scale_600.json --runner-count 20 --output out",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.resolveOptions(command); err != nil {
				return err
			}
			return runner.HostNode(command.Context(), options.Options, allianceDirectory, name)
		},
	}
	options.addCommonFlags(command)
	command.Flags().StringVar(
		&allianceDirectory,
		"dir",
		"",
		"output of 'cirrus alliance init', with every node's profile",
	)
	command.Flags().StringVar(&name, "name", "", "node to run")
	cli.RequireFlags(command, "dir", "name")
	return command
}
