package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

func newModeCommand(name, description string, mode exchangeclient.Mode) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Example: "  cirrus site " + name + " --dir site"}
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		current, _ := exchangeclient.LoadMode(site.Directory())
		if current == exchangeclient.ModeEgressStopped && mode == exchangeclient.ModePaused {
			return exchangeclient.ErrEgressStopped
		}
		if err := (agent.Control{Directory: site.Directory()}).SetMode(command.Context(), mode); err != nil {
			return err
		}
		return cli.PrintLine(command, "The site's mode is %s.", mode)
	})
	return command
}
