package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/runner"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/base/cli"
)

const defaultDrainTimeout = 30 * time.Second

type runFlags struct {
	runner.Options
	workloadPath      string
	seed              uint64
	startUnixTime     int64
	shouldKeepCluster bool
}

func newRunCommand() *cobra.Command {
	var options runFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Play a workload against real processes and check the promises",
		Long: "Start a cluster, play the workload, and write history.jsonl, report.json, time-table.md and\n" +
			"the logs to the output directory. The exit status is 1 on any violation. See docs/reference/workloads.md.",
		Example: "  cirrus-bench run --workload workloads/smoke.json --output out/smoke",
		RunE:    func(command *cobra.Command, _ []string) error { return runWorkload(command, options) },
	}
	options.addCommonFlags(command)
	flags := command.Flags()
	flags.IntVar(
		&options.CacheCount,
		"reader-caches",
		0,
		"number of hospital caches through which this runner's readers read",
	)
	flags.StringVar(
		&options.CacheDirectory,
		"cache",
		"",
		"directory of trained models (default: cirrus-bench in the user's cache directory)",
	)
	flags.BoolVar(
		&options.shouldKeepCluster,
		"keep-cluster",
		false,
		"keep the cluster's data even if the run has no violation",
	)
	flags.StringVar(
		&options.OperatorProfile,
		"profile",
		"",
		"operator profile of a running test cluster, to which the run adds its sites",
	)
	flags.IntVar(&options.RunnerIndex, "runner-index", 0, "with --profile: index of this runner, from 0")
	flags.Int64Var(&options.startUnixTime, "start-at", 0, "earliest start of the load, in Unix seconds")
	cli.AddJSONFlag(command)
	return command
}

func (f *runFlags) addCommonFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.workloadPath, "workload", "", "workload file")
	flags.StringVar(&f.OutputDirectory, "output", "", "output directory")
	flags.Uint64Var(&f.seed, "seed", 0, "seed to use instead of the workload's")
	flags.StringVar(&f.Executable, "cirrus", "", "cirrus binary (default: beside this program, or on PATH)")
	flags.BoolVar(
		&f.IsProfiling,
		"cpu-profile",
		false,
		"write a CPU profile of each process under load to OUTPUT/profiles",
	)
	flags.IntVar(
		&f.RunnerCount,
		"runner-count",
		1,
		"on separate machines: number of runners that share the sites and readers",
	)
	flags.DurationVar(
		&f.DrainTimeout,
		"drain-timeout",
		defaultDrainTimeout,
		"time after the load in which publishes may still finish",
	)
	cli.RequireFlags(command, "workload", "output")
}

func (f *runFlags) resolveOptions(command *cobra.Command) (err error) {
	if f.RunnerIndex < 0 || f.RunnerIndex >= f.RunnerCount {
		return cli.NewUsageError(
			"--runner-index is %d; expected a value from 0 and below --runner-count %d",
			f.RunnerIndex,
			f.RunnerCount,
		)
	}
	if f.Workload, err = workload.Load(f.workloadPath); err != nil {
		return err
	}
	if zoneCount := len(f.Workload.Cluster.Zones); f.RunnerCount > 1 && f.RunnerCount%max(1, zoneCount) != 0 {
		return cli.NewUsageError("--runner-count is %d; expected a multiple of the workload's %d zones, "+
			"so that each runner's sites are in one zone", f.RunnerCount, zoneCount)
	}
	if command.Flag("seed").Changed {
		f.Workload.Seed = f.seed
	}
	f.EarliestStart = time.Unix(f.startUnixTime, 0)
	userCache, _ := os.UserCacheDir() // Without a home directory, models are cached with the output.
	f.CacheDirectory = cmp.Or(f.CacheDirectory, filepath.Join(cmp.Or(userCache, f.OutputDirectory), "cirrus-bench"))
	if f.Executable == "" {
		f.Executable, err = findCirrusBinary()
	}
	return err
}

func findCirrusBinary() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), "cirrus"), "cirrus"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("found no cirrus binary beside %s or on PATH; run 'make build', or set --cirrus", self)
}

func runWorkload(command *cobra.Command, options runFlags) error {
	if options.RunnerCount > 1 && options.OperatorProfile == "" {
		return cli.NewUsageError("--runner-count requires --profile")
	}
	if err := options.resolveOptions(command); err != nil {
		return err
	}
	return playWorkload(command, options)
}

func playWorkload(command *cobra.Command, options runFlags) error {
	if err := runner.RunWorkload(command.Context(), options.Options); err != nil {
		return err
	}
	historyPath := filepath.Join(options.OutputDirectory, history.FileName)
	if options.RunnerCount > 1 {
		command.PrintErrf("Wrote %s. Pass the histories of all machines to 'cirrus-bench check'.\n", historyPath)
		return nil
	}
	err := checkHistories(command, []string{historyPath}, options.OutputDirectory, 0)
	if err != nil || options.shouldKeepCluster || options.OperatorProfile != "" {
		return err
	}
	return os.RemoveAll(runner.GetClusterDirectory(options.OutputDirectory))
}
