package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/exchange"
	"cirrus.example/cirrus/internal/site/state"
)

func init() {
	addModeCommand("pause", "Suspend publishing and scoring for maintenance", exchange.ModePaused)
	addModeCommand("stop-egress", "Close every connection and allow no new one, across restarts", exchange.ModeEgressStopped)
	addModeCommand("resume", "Undo pause or stop-egress", exchange.ModeActive)
}

func addModeCommand(name, description string, mode exchange.Mode) {
	command := &cobra.Command{Use: name, Short: description, Example: "  cirrus site " + name + " --dir site"}
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		if current, _ := exchange.LoadMode(site.Directory()); current == exchange.ModeEgressStopped && mode == exchange.ModePaused {
			return exchange.ErrEgressStopped
		}
		if err := (agent.Control{Directory: site.Directory()}).SetMode(command.Context(), mode); err != nil {
			return err
		}
		return cli.PrintLine(command, "The site's mode is %s.", mode)
	})
	siteCommand.AddCommand(command)
}
