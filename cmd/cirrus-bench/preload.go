package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/preload"
	"cirrus.example/cirrus/internal/base/cli"
)

func newPreloadCommand() *cobra.Command {
	var options preload.Options
	command := &cobra.Command{
		Use:   "preload NODE_DIRECTORY...",
		Short: "Write a history of accepted releases into the stopped nodes of a test alliance",
		Long: "List every coordinator. With every storage node too, the history is sealed into tiles;\n" +
			"with none, the coordinators hold all of it, as after an upgrade.",
		Example: "  cirrus-bench preload --releases 11000000 alliance/coordinator-* alliance/storage-*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			defer cli.StartProgress("preloading", -1).Finish()
			return preload.AddReleases(command.Context(), directories, options)
		},
	}
	command.Flags().IntVar(&options.ReleaseCount, "releases", 0, "number of releases")
	command.Flags().BoolVar(
		&options.IsSigned,
		"signed",
		false,
		"use real signatures, so that 'cirrus audit verify' passes",
	)
	command.Flags().BoolVar(&options.HasLayouts, "layouts", false, "also store file layouts, as a sealed history does")
	cli.RequireFlags(command, "releases")
	return command
}
