package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/site/agent"
)

const (
	// A site's heap is usually a few tens of MiB, for which each collection is costly. The soft limit
	// applies when its buffers are full.
	siteGCPercent   = 150
	siteMemoryLimit = 1 << 30
)

func newSiteRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "run",
		Short:   "Connect to the exchange, score other sites' batches and publish this site's",
		Example: "  cirrus site run --dir site --publish labs=15m --validator-cores 2",
	}
	directory := addSiteDirectoryFlag(command)
	schedules := command.Flags().StringSlice(
		"publish",
		nil,
		"TABLE=INTERVAL: publish one batch of TABLE in every INTERVAL",
	)
	coreCount := command.Flags().Int(
		"validator-cores",
		max(1, runtime.GOMAXPROCS(0)/2),
		"most cores to use for scoring",
	)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *coreCount < 1 {
			return cli.NewUsageError("--validator-cores is %d; expected at least 1", *coreCount)
		}
		options := agent.Options{ValidatorCoreCount: *coreCount}
		for _, text := range *schedules {
			schedule, err := agent.ParseSchedule(text)
			if err != nil {
				return cli.NewUsageError("--publish: %w", err)
			}
			options.Schedules = append(options.Schedules, schedule)
		}
		tuneRuntime(siteGCPercent)
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(siteMemoryLimit)
		}
		return agent.Run(command.Context(), *directory, options)
	}
	return command
}
