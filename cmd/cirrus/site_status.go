package main

import (
	"errors"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

func newSiteStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Check that the site can publish, suggest fixes, and list its releases",
		Example: "  cirrus site status --dir site",
	}
	var request agent.StatusRequest
	command.Flags().IntVar(&request.ReleaseCount, "count", 10, "number of recent releases to list")
	command.Flags().StringVar(&request.ReleaseID, "release-id", "", "list only this release")
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		waitForAgent(command.Context(), site)
		status := agent.GetStatus(command.Context(), site, request)
		err := cli.PrintReport(command, status, func(text *cli.Text) {
			for _, finding := range status.Findings {
				text.AddLine("%s\t%s\t%s", finding.Level, finding.Subject, finding.Detail)
			}
			if len(status.Releases) > 0 {
				text.AddLine("")
				formatReleases(text, status.Releases)
			}
		})
		if err == nil && status.HasFailure() {
			err = errors.New("a check failed; its line gives the next step")
		}
		return err
	})
	return command
}
