package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/state"
)

func addSiteDirectoryFlag(command *cobra.Command) *string {
	directory := command.Flags().String("dir", "", "site directory")
	cli.RequireFlags(command, "dir")
	return directory
}

// runWithSite adds --dir to command, and makes it call run on that site.
func runWithSite(command *cobra.Command, run func(*cobra.Command, *state.Site) error) {
	directory := addSiteDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		site, err := state.Open(*directory)
		if err != nil {
			return err
		}
		return run(command, site)
	}
}
