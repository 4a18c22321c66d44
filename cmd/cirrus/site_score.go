package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
)

func newSiteScoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "score",
		Short: "Screen a sample against this site's own reference, without publishing it",
		Long: "Screen a sample against this site's own reference, without publishing it.\n" +
			"POOL is the same statistic for other sites' accepted batches. If that fails, this site's records differ from theirs.",
		Example: "  cirrus site score --dir site --table labs",
	}
	var request agent.PreviewRequest
	command.Flags().StringVar(&request.Table, "table", "", "table to sample")
	generator := addSiteGeneratorFlag(command)
	cli.RequireFlags(command, "table")
	cli.AddJSONFlag(command)
	runWithSite(command, func(command *cobra.Command, site *state.Site) (err error) {
		if request.GeneratorID, err = generator.resolveSiteID(site); err != nil {
			return err
		}
		results, err := waitForAgent(command.Context(), site).PreviewBatch(command.Context(), request)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(results, func(result agent.CheckResult) bool { return !result.IsPassed }) {
			err = errors.New("a check failed, so batches of this generator are likely to be rejected")
		}
		err = errors.Join(
			err,
			cli.PrintReport(command, results, func(text *cli.Text) { formatCheckResults(text, results) }),
		)
		if !slices.ContainsFunc(results, func(result agent.CheckResult) bool { return result.PoolStatistic != nil }) {
			command.PrintErrln(
				"note: no other site's batch was found and downloaded, so a fault of this site's records, " +
					"such as swapped labels, is not checked; the log of 'cirrus site run' names a failed download",
			)
		}
		for _, result := range results {
			if result.PoolStatistic != nil && *result.PoolStatistic > result.Threshold {
				command.PrintErrf(
					"warning: other sites' accepted batches fail %s against this site's reference, so their validators may reject "+
						"this site's batches: %s\n",
					result.Name,
					result.Advice,
				)
			}
		}
		return err
	})
	return command
}

func formatCheckResults(text *cli.Text, results []agent.CheckResult) {
	text.AddLine("CHECK\tSTATISTIC\tTHRESHOLD\tPOOL\tRESULT")
	for _, result := range results {
		outcome := "pass"
		poolStatistic := "-"
		if !result.IsPassed {
			outcome = "fail: " + result.Advice
		}
		if result.PoolStatistic != nil {
			poolStatistic = fmt.Sprintf("%.3g", *result.PoolStatistic)
		}
		text.AddLine("%s\t%.3g\t%.3g\t%s\t%s", result.Name, result.Statistic, result.Threshold, poolStatistic, outcome)
	}
}
