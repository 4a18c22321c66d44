package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
)

func newModeCommand(name, description string, mode egress.Mode) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Example: "  cirrus site " + name + " --dir site"}
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		current, _ := egress.LoadMode(site.Directory())
		if current == egress.ModeEgressStopped && mode == egress.ModePaused {
			return egress.ErrEgressStopped
		}
		if err := (agent.Control{Directory: site.Directory()}).SetMode(command.Context(), mode); err != nil {
			return err
		}
		return cli.PrintLine(command, "The site's mode is %s.", mode)
	})
	return command
}
