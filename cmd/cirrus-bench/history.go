package main

import (
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/longhistory"
	"cirrus.example/cirrus/internal/base/cli"
)

func newHistoryCommand() *cobra.Command {
	var flags runFlags
	var releaseCount int
	var preparesOnly, skipsLoad bool
	command := &cobra.Command{
		Use:   "history",
		Short: "Measure the rate, sizes, restarts and backup of an alliance with a long history",
		Long: "Preload the workload's cluster.preloaded_batches into OUTPUT/template, unless that exists.\n" +
			"Then play the workload against a copy of it, and time the operations. See docs/reference/workloads.md.",
		Example: "  cirrus-bench history --workload workloads/long_history.json --releases 1000000 --output out/history",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.resolveOptions(command); err != nil {
				return err
			}
			options := longhistory.Options{
				Directory: flags.OutputDirectory, Executable: flags.Executable,
				Cluster: flags.Workload.Cluster, Output: command.OutOrStdout(),
			}
			if releaseCount > 0 {
				options.Cluster.PreloadedBatchCount = releaseCount
			}
			if err := longhistory.PrepareTemplate(command.Context(), options); err != nil || preparesOnly {
				return err
			}
			return longhistory.Measure(command.Context(), options, func(operatorProfile string) error {
				if skipsLoad {
					return nil
				}
				flags.OperatorProfile = operatorProfile
				flags.OutputDirectory = filepath.Join(options.Directory, time.Now().UTC().Format("run-20060102T150405"))
				flags.Workload.Cluster.PreloadedBatchCount = options.Cluster.PreloadedBatchCount
				return playWorkload(command, flags)
			})
		},
	}
	flags.addCommonFlags(command)
	flags.DrainTimeout = defaultDrainTimeout
	command.Flags().IntVar(&releaseCount, "releases", 0, "number of releases instead of cluster.preloaded_batches")
	command.Flags().BoolVar(&preparesOnly, "prepare-only", false, "stop once the template exists")
	command.Flags().BoolVar(&skipsLoad, "no-load", false, "time the operations without playing the workload")
	cli.AddJSONFlag(command)
	return command
}
