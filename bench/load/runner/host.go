package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/load/fault"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

// HostNode runs one node of an alliance until ctx ends, and applies the workload's faults to it
// on the clock of the alliance's next run. It writes the node's history of that run, and returns an error if
// the node crashed after it.
func HostNode(ctx context.Context, options Options, allianceDirectory, name string) (err error) {
	if slices.ContainsFunc(
		options.Workload.Faults,
		func(f workload.Fault) bool { return f.IsNetworkFault() && f.Target != workload.TargetSite },
	) {
		return errors.New("the actions partition, slow and power_off on a node need all processes on one machine")
	}
	hostStartTime := time.Now()
	r := &runner{
		Options:    options,
		stopVoting: func() {},
		injector:   fault.NewInjector(options.Workload, allianceDirectory, true),
	}
	if err := os.RemoveAll(filepath.Join(r.OutputDirectory, history.FileName)); err != nil {
		return err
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
	var startTime time.Time
	for previousRunCount := 0; startTime.Before(hostStartTime); previousRunCount++ {
		if startTime, err = r.waitForProposals(ctx, previousRunCount); err != nil {
			return err
		}
	}
	r.run = &history.Run{StartTime: startTime, IsExternal: true}
	if r.recorder, err = openRecorder(r.OutputDirectory, r.run); err != nil {
		return err
	}
	r.RecordEvent(history.Host{Node: name, StartTime: startTime})
	if err := errors.Join(r.hostLoad(ctx, name), r.Close()); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// hostLoad applies the node's faults, and records its history until the drain timeout or the end of ctx.
func (r *runner) hostLoad(ctx context.Context, name string) error {
	monitorContext, cancel := context.WithDeadline(ctx, r.GetDeadline(r.getDrainEnd()))
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return r.monitorProcesses(monitorContext, name) })
	group.Go(func() error { r.limitProfiles(ctx); return nil })
	group.Go(func() error {
		return r.injector.InjectFaults(ctx, r.Clock, r.operator, func(ended history.Fault) { r.RecordEvent(ended) })
	})
	return errors.Join(group.Wait(), r.recordTraces())
}
