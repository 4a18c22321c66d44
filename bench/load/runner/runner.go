// Package runner plays a workload against real processes and records its history.
package runner

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/load/fault"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// setupTimeout bounds each wait for other runners, which may still be training.
const setupTimeout = 15 * time.Minute

// Options configures a run.
type Options struct {
	Workload        *workload.Workload
	OutputDirectory string
	CacheDirectory  string
	// Executable is the cirrus binary.
	Executable string
	// OperatorProfile selects a running cluster. If it is empty, the runner starts one.
	OperatorProfile string
	// The runner takes the sites and readers whose index modulo RunnerCount is RunnerIndex.
	RunnerIndex, RunnerCount int
	// CacheCount is the number of hospital caches among which the runner divides its readers.
	CacheCount int
	// EarliestStart delays the load. It may be zero.
	EarliestStart time.Time
	// DrainTimeout is the time after the load and the faults in which publishes may still finish.
	DrainTimeout time.Duration
	IsProfiling  bool
}

type runner struct {
	Options
	members
	injector *fault.Injector
	operator *rpc.Client
	// siteNames holds the names of all runners' sites, and sites this runner's, by site index.
	siteNames []string
	sites     map[int]*site
	schedule  []workload.ScheduledPublish

	// stopVoting ends the colluders, which vote from the calibration on.
	stopVoting context.CancelFunc
	// readerPIDs is the set of running reader processes.
	readerPIDs sync.Map
	caches     errgroup.Group

	run *history.Run
	*recorder
}

// RunWorkload writes the history of one run to the output directory. It leaves no process running.
func RunWorkload(ctx context.Context, options Options) (err error) {
	r := &runner{Options: options, sites: map[int]*site{}, stopVoting: func() {}}
	lock, err := r.prepareOutput()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	if r.members, err = openMembers(r.OutputDirectory, r.RunnerIndex); err != nil {
		return err
	}
	r.cluster.Executable, r.cluster.LogDirectory = r.Executable, filepath.Join(r.OutputDirectory, "logs")
	defer func() { err = errors.Join(err, r.releaseResources()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, step := range []func(context.Context) error{r.connectToNodes, r.prepareSites, r.prepareViews, r.prepareReaders, r.startRecording, r.applyLoad, r.verifyRun} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *runner) isExternal() bool { return r.OperatorProfile != "" }

func (r *runner) isLocalIndex(index int) bool { return index%r.RunnerCount == r.RunnerIndex }

// startRecording reads the initial state, and then agrees on the start time with the other runners.
func (r *runner) startRecording(ctx context.Context) (err error) {
	r.run = &history.Run{
		FormatVersion: history.FormatVersion, Workload: r.Workload,
		Runner: r.RunnerIndex, RunnerCount: r.RunnerCount, IsExternal: r.isExternal(),
	}
	auditor, err := r.openAuditor()
	if err != nil {
		return err
	}
	defer auditor.Close()
	head, err := readTrailHead(ctx, auditor)
	if err != nil {
		return err
	}
	r.run.FirstVersion = head.Version
	r.run.FirstEventIndex = head.EventCount
	if r.run.Directory, err = r.operator.GetDirectory(ctx, 0); err != nil {
		return err
	}
	var sites []history.Site
	for index, local := range r.sites {
		account, err := local.exchange.GetAccount(ctx)
		if err != nil {
			return err
		}
		sites = append(sites, history.Site{
			Name: local.name, Index: index, Account: account, PublishedGeneratorIDs: local.publishedGeneratorIDs,
		})
	}
	if r.run.StartTime, err = r.agreeOnStartTime(ctx); err != nil {
		return err
	}
	if r.recorder, err = openRecorder(r.OutputDirectory, r.run); err != nil {
		return err
	}
	r.RecordEvent(*r.run)
	for _, event := range sites {
		r.RecordEvent(event)
	}
	return nil
}

// applyLoad returns once every publish, reader, fault and repair has finished or timed out.
func (r *runner) applyLoad(ctx context.Context) error {
	slog.Info(
		"starting the load",
		"start_unix_time",
		r.run.StartTime.Unix(),
		"duration",
		r.Workload.DurationS.Duration(),
	)
	group, ctx := errgroup.WithContext(ctx)
	var monitors errgroup.Group
	monitors.Go(func() error { return r.observeLog(ctx) })
	monitors.Go(func() error { return r.monitorProcesses(ctx, history.FormatRunnerName(r.RunnerIndex)) })
	group.Go(func() error { r.limitProfiles(ctx); return nil })
	group.Go(func() error {
		if err := r.runPublishes(ctx); err != nil {
			return err
		}
		return r.observeFinalModels(ctx)
	})
	group.Go(func() error { return r.runReaders(ctx) })
	group.Go(func() error {
		return r.injector.InjectFaults(ctx, r.Clock, r.operator, func(ended history.Fault) {
			r.RecordEvent(ended)
			if ended.Victim.Role == protocol.RoleStorage {
				r.waitForRedundancy(ctx, ended)
			}
		})
	})
	return errors.Join(group.Wait(), monitors.Wait(), r.recordTraces())
}

func (r *runner) releaseResources() (err error) {
	r.stopVoting()
	for _, local := range r.sites {
		local.exchange.Close()
	}
	if r.operator != nil {
		r.operator.Close()
	}
	if r.recorder != nil {
		err = r.Close()
	}
	err = errors.Join(err, r.caches.Wait(), r.cluster.Stop())
	r.injector.Close()
	return err
}
