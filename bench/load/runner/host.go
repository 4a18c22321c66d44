package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/bench/load/fault"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

// HostNode runs one node of a new alliance until ctx ends, and applies the workload's faults to it
// on the clock of the alliance's first run. It returns an error if the node crashed.
func HostNode(ctx context.Context, options Options, allianceDirectory, name string) (err error) {
	if slices.ContainsFunc(
		options.Workload.Faults,
		func(f workload.Fault) bool { return f.IsNetworkFault() && f.Target != workload.TargetSite },
	) {
		return errors.New("a partition or a delay of a node needs all processes on one machine")
	}
	r := &runner{
		Options:    options,
		stopVoting: func() {},
		injector:   fault.NewInjector(options.Workload, allianceDirectory),
	}
	if r.cluster, err = localcluster.Open(allianceDirectory); err != nil {
		return err
	}
	r.cluster.Executable = r.Executable
	r.cluster.LogDirectory = r.OutputDirectory
	process := r.cluster.FindProcess(name)
	if process == nil || process.Role == protocol.RoleSite {
		return fmt.Errorf("%s holds no profile of a node named %q", allianceDirectory, name)
	}
	if r.operator, err = r.cluster.OpenOperator(); err != nil {
		return err
	}
	defer r.operator.Close()
	defer func() { err = errors.Join(err, errors.Join(r.injector.DetectCrashes()...), process.Stop()) }()
	if err := r.injector.AddProcess(process, slices.Index(r.cluster.ListProcesses(process.Role), process)); err != nil {
		return err
	}
	if err := r.startProcesses(ctx, []*localcluster.Process{process}); err != nil {
		return err
	}
	if err := r.injectNodeFaults(ctx); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func (r *runner) injectNodeFaults(ctx context.Context) error {
	startTime, err := r.waitForProposals(ctx, 0)
	if err != nil {
		return err
	}
	return r.injector.InjectFaults(
		ctx,
		history.NewClock(&history.Run{StartTime: startTime}),
		r.operator,
		func(ended history.Fault) {
			slog.Info(
				"fault ended",
				"action",
				ended.Action,
				"node",
				ended.Victim.Name,
				"start",
				ended.Start,
				"end",
				ended.End,
			)
		},
	)
}
