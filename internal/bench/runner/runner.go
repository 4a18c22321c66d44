// Package runner plays a workload against real processes and records its history.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/bench/fault"
	"cirrus.example/cirrus/internal/bench/history"
	"cirrus.example/cirrus/internal/bench/preload"
	"cirrus.example/cirrus/internal/bench/report"
	"cirrus.example/cirrus/internal/bench/workload"
	"cirrus.example/cirrus/internal/cluster"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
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

	run *history.Run
	*recorder
}

// members locates the profiles of one runner.
type members struct {
	cluster                 *cluster.Cluster
	readerName, auditorName string
}

// GetClusterDirectory returns the directory that holds the profiles and data of a run.
func GetClusterDirectory(outputDirectory string) string {
	return filepath.Join(outputDirectory, "bench-cluster")
}

func openMembers(outputDirectory string, runnerIndex int) (members, error) {
	local, err := cluster.Open(GetClusterDirectory(outputDirectory))
	return members{local, fmt.Sprintf("bench-reader-%d", runnerIndex), fmt.Sprintf("bench-auditor-%d", runnerIndex)}, err
}

func (m members) openAuditor() (*rpc.Client, error) {
	return rpc.OpenClient(m.cluster.GetProfileDirectory(m.auditorName))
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
	for _, step := range []func(context.Context) error{r.connectToNodes, r.prepareSites, r.startRecording, r.applyLoad, r.verifyRun} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *runner) isExternal() bool { return r.OperatorProfile != "" }

func (r *runner) isLocalIndex(index int) bool { return index%r.RunnerCount == r.RunnerIndex }

// prepareOutput locks the output directory and removes the results of an earlier run.
func (r *runner) prepareOutput() (*flock.Flock, error) {
	if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(r.OutputDirectory, ".lock"))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, errors.Join(fmt.Errorf("another run is writing to %s; choose another --output", r.OutputDirectory), err)
	}
	logs, _ := fs.Glob(os.DirFS(r.OutputDirectory), "logs/*-[0-9]*.log") // The pattern is valid.
	var err error
	for _, name := range append(logs, history.FileName, report.FileName) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(r.OutputDirectory, name)))
	}
	if !r.hasJoinedExternalCluster() {
		err = errors.Join(err, os.RemoveAll(GetClusterDirectory(r.OutputDirectory)))
	}
	return lock, err
}

// hasJoinedExternalCluster reports whether an earlier run left members of the same alliance. They
// are reused, since a name can join only once.
func (r *runner) hasJoinedExternalCluster() bool {
	if !r.isExternal() {
		return false
	}
	operator, operatorError := pki.LoadProfile(r.OperatorProfile)
	previous, err := openMembers(r.OutputDirectory, r.RunnerIndex)
	if operatorError != nil || err != nil {
		return true // The run fails next, and must not delete keys because of a mistyped path.
	}
	reader, err := pki.LoadProfile(previous.cluster.GetProfileDirectory(previous.readerName))
	return err != nil || reader.PoolKey == operator.PoolKey
}

func (r *runner) connectToNodes(ctx context.Context) (err error) {
	w := r.Workload
	for _, name := range cluster.ListSiteNames(w.Cluster.SiteCount) {
		if r.isExternal() {
			name = "bench-" + name
		}
		r.siteNames = append(r.siteNames, name)
	}
	r.injector = fault.NewInjector(w, r.cluster.Directory)
	operatorProfile := r.OperatorProfile
	if w.Cluster.PreloadedBatchCount > 0 && r.isExternal() {
		return errors.New("cluster.preloaded_batches writes to the coordinators' disks, so it excludes --profile")
	}
	if !r.isExternal() {
		operatorProfile = r.cluster.GetProfileDirectory(pki.OperatorName)
		if err := r.startNodes(ctx, operatorProfile); err != nil {
			return err
		}
	}
	if r.operator, err = rpc.OpenClient(operatorProfile); err != nil {
		return err
	}
	directory, err := r.operator.GetDirectory(ctx, 0)
	if err == nil && r.isExternal() {
		r.injector.AddExternalNodes(slices.Concat(directory.Coordinators, directory.StorageNodes))
	}
	return err
}

func (r *runner) startNodes(ctx context.Context, operatorProfile string) error {
	size := r.Workload.Cluster
	slog.Info("starting nodes", "coordinators", size.CoordinatorCount, "storage_nodes", size.StorageNodeCount)
	if err := r.cluster.CreateAlliance(size.CoordinatorCount, size.StorageNodeCount); err != nil {
		return err
	}
	for _, role := range protocol.NodeRoles {
		for index, process := range r.cluster.ListProcesses(role) {
			if err := r.injector.AddProcess(process, index); err != nil {
				return err
			}
		}
	}
	if err := r.injector.AddClient(operatorProfile); err != nil {
		return err
	}
	if size.PreloadedBatchCount > 0 {
		if err := r.preloadLedger(ctx, size.PreloadedBatchCount); err != nil {
			return fmt.Errorf("preload the ledger: %w", err)
		}
	}
	return r.startProcesses(ctx, r.cluster.ListProcesses(protocol.NodeRoles...))
}

// preloadLedger starts the coordinators once, so that each holds the founding state to extend.
func (r *runner) preloadLedger(ctx context.Context, releaseCount int) error {
	slog.Info("preloading the ledger", "batches", releaseCount)
	coordinators := r.cluster.ListProcesses(protocol.RoleCoordinator)
	if err := errors.Join(r.cluster.StartProcesses(ctx, coordinators), r.cluster.Stop()); err != nil {
		return err
	}
	var directories []string
	for _, process := range coordinators {
		directories = append(directories, process.Directory)
	}
	return preload.AddReleases(ctx, directories, preload.Options{ReleaseCount: releaseCount})
}

func (r *runner) startProcesses(ctx context.Context, processes []*cluster.Process) error {
	if r.IsProfiling {
		directory := filepath.Join(r.OutputDirectory, "profiles")
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		for _, process := range processes {
			process.CPUProfilePath = filepath.Join(directory, process.Name+".pprof")
		}
	}
	return r.cluster.StartProcesses(ctx, processes)
}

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
	r.run.FirstVersion, r.run.FirstEventIndex = head.Version, head.EventCount
	if r.run.Directory, err = r.operator.GetDirectory(ctx, 0); err != nil {
		return err
	}
	var sites []history.Site
	for index, local := range r.sites {
		account, err := local.exchange.GetAccount(ctx)
		if err != nil {
			return err
		}
		sites = append(sites, history.Site{Name: local.name, Index: index, Account: account})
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
	slog.Info("starting the load", "start_unix_time", r.run.StartTime.Unix(), "duration", r.Workload.DurationS.Duration())
	group, ctx := errgroup.WithContext(ctx)
	var monitors errgroup.Group
	monitors.Go(func() error { return r.observeLog(ctx) })
	monitors.Go(func() error { return r.monitorProcesses(ctx) })
	group.Go(func() error { return r.runPublishes(ctx) })
	group.Go(func() error { return r.runReaders(ctx) })
	group.Go(func() error {
		return r.injector.InjectFaults(ctx, r.Clock, r.operator, func(ended history.Fault) {
			if r.RecordEvent(ended); ended.Victim.Role == protocol.RoleStorage {
				r.waitForRedundancy(ctx, ended)
			}
		})
	})
	return errors.Join(group.Wait(), monitors.Wait())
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
	err = errors.Join(err, r.cluster.Stop())
	r.injector.Close()
	return err
}
