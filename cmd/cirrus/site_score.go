package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

func init() {
	command := &cobra.Command{
		Use:     "score",
		Short:   "Screen a sample against this site's own reference, without publishing it",
		Example: "  cirrus site score --dir site --table labs",
	}
	var request agent.PreviewRequest
	command.Flags().StringVar(&request.Table, "table", "", "table to sample")
	addGeneratorFlag(command, &request.GeneratorID)
	cli.RequireFlags(command, "table")
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) error {
		results, err := waitForAgent(command.Context(), site).PreviewBatch(command.Context(), request)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(results, func(result agent.CheckResult) bool { return !result.IsPassed }) {
			err = errors.New("a check failed, so batches of this generator are likely to be rejected")
		}
		return errors.Join(err, cli.PrintReport(command, results, func(text *cli.Text) {
			text.AddLine("CHECK\tSTATISTIC\tTHRESHOLD\tRESULT")
			for _, result := range results {
				outcome := "pass"
				if !result.IsPassed {
					outcome = "fail: " + result.Advice
				}
				text.AddLine("%s\t%.3g\t%.3g\t%s", result.Name, result.Statistic, result.Threshold, outcome)
			}
		}))
	})
	siteCommand.AddCommand(command)
}
