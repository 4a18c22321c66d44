package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/bench/load/runner"
	"cirrus.example/cirrus/internal/base/cli"
)

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	var clockSkew time.Duration
	command := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Merge the histories of a run, check the promises and write the report",
		Example: "  cirrus-bench check --output out/merged out/machine-*/history.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return checkHistories(command, paths, outputDirectory, clockSkew)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "directory for report.json and time-table.md")
	command.Flags().DurationVar(
		&clockSkew,
		"clock-skew",
		250*time.Millisecond,
		"largest difference between the runners' clocks",
	)
	cli.RequireFlags(command, "output")
	cli.AddJSONFlag(command)
	return command
}

func newVerifyCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Read everything back again after a run against a running cluster",
		Long: "Read every version, verdict and acknowledged batch of a 'run --profile' again, and append the\n" +
			"results to its history for 'check'. Use it after stopping nodes or cutting their power.",
		Example: "  cirrus-bench verify --output out/runner-0",
		RunE: func(command *cobra.Command, _ []string) error {
			return runner.RepeatFinalReads(command.Context(), outputDirectory)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "output directory of the run")
	cli.RequireFlags(command, "output")
	return command
}

func checkHistories(command *cobra.Command, paths []string, outputDirectory string, clockSkew time.Duration) error {
	recorded, err := history.Load(paths...)
	if err != nil {
		return err
	}
	result := report.Build(recorded, clockSkew)
	reportPath := filepath.Join(outputDirectory, report.FileName)
	document, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	if err := writeOutputFile(reportPath, append(document, '\n')); err != nil {
		return err
	}
	err = writeOutputFile(filepath.Join(outputDirectory, report.TimeTableFileName), result.FormatTimeTables())
	if err != nil {
		return err
	}
	err = cli.PrintReport(command, result, func(text *cli.Text) { formatRunReport(text, result) })
	if err == nil && len(result.Violations) > 0 {
		err = fmt.Errorf("found %d violations; see %s", len(result.Violations), reportPath)
	}
	return err
}

func formatRunReport(text *cli.Text, result *report.Report) {
	addCounts := func(label string, counts report.Counts) {
		if counts.Published > 0 {
			text.AddLine("%s\t%d published, %d accepted, %d rejected, %d refused, %d unfinished",
				label, counts.Published, counts.Accepted, counts.Rejected, counts.Refused, counts.Unfinished)
		}
	}
	text.AddLine("Workload\t%s, seed %d", result.Name, result.Seed)
	addCounts("Honest", result.Honest)
	addCounts("Poisoned", result.Poisoned)
	addCounts("Faulty sites", result.FaultySites)
	addCounts("Over budget", report.Counts{Published: result.OverBudgetCount, Refused: result.OverBudgetCount})
	text.AddLine(
		"Throughput\t%.0f accepted a minute, %.1f CPU ms per batch",
		result.AcceptedPerMinute,
		result.CPUMsPerBatch,
	)
	for _, table := range slices.Sorted(maps.Keys(result.LatencyMs)) {
		if latency := result.LatencyMs[table]; latency.SampleCount > 0 {
			text.AddLine(
				"Latency, %s\tp50 %.0f ms, p99 %.0f ms, max %.0f ms",
				table,
				latency.P50,
				latency.P99,
				latency.Max,
			)
		}
	}
	text.AddLine("Longest stall\t%.0f ms, at %.1f s", result.LongestStallMs, result.LongestStallAtS)
	text.AddLine("Longest outage\t%.0f ms, at %.1f s", result.LongestOutageMs, result.LongestOutageAtS)
	text.AddLine(
		"Reads\t%.0f Mbit/s, first batch p99 %.0f ms, %d failed",
		result.Read.MbitS,
		result.Read.FirstBatchP99Ms,
		result.Read.FailedCount,
	)
	for _, repair := range result.FullRedundancy {
		text.AddLine("Full redundancy\t%.0f ms after %s on %s", repair.DurationMs, repair.Action, repair.Node)
	}
	text.AddLine("Runner delay\tp99 %.0f ms, max %.0f ms", result.RunnerDelayMs.P99, result.RunnerDelayMs.Max)
	text.AddLine("Checked\t%d calls, %d version reads, %d verdicts, %d batches fetched with %d storage nodes stopped",
		result.Checked.CallCount, result.Checked.ListingCount, result.Checked.VerdictCount,
		result.Checked.FetchCount, len(result.Checked.StoppedStorageNodes))
	text.AddLine("Violations\t%d", len(result.Violations))
	for _, violation := range result.Violations {
		text.AddLine("  %s\t%s", violation.Promise, violation.Message)
	}
}
