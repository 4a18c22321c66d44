// Package fault applies the faults of a workload to real processes.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/bench/history"
	"cirrus.example/cirrus/internal/bench/netfault"
	"cirrus.example/cirrus/internal/bench/workload"
	"cirrus.example/cirrus/internal/cluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	maxSnapshotAge    = 60 * time.Second
	crashPollInterval = 250 * time.Millisecond
)

// Injector applies faults to the processes of one machine, and ignores victims on others.
type Injector struct {
	workload *workload.Workload
	cluster  *cluster.Cluster
	network  *netfault.Network
	victims  map[string]*victim
	// candidates holds each fault's victims. For a leader fault it holds every coordinator.
	candidates [][]*victim
}

// NewInjector chooses the victims among the processes of localCluster. siteNames holds the names
// of all sites by site index.
func NewInjector(w *workload.Workload, localCluster *cluster.Cluster, siteNames []string) *Injector {
	injector := &Injector{w, localCluster, netfault.NewNetwork(), map[string]*victim{}, make([][]*victim, len(w.Faults))}
	namesByTarget := map[string][]string{}
	for _, process := range localCluster.ListProcesses(cluster.ProcessRoles...) {
		injector.victims[process.Name] = &victim{Process: process}
		namesByTarget[string(process.Role)] = append(namesByTarget[string(process.Role)], process.Name)
	}
	namesByTarget[workload.TargetSite], namesByTarget[workload.TargetLeader] = siteNames, namesByTarget[workload.TargetCoordinator]
	for faultIndex, victimIndexes := range w.ChooseVictims() {
		target := w.Faults[faultIndex].Target
		for index, name := range namesByTarget[target] {
			if local := injector.victims[name]; local != nil && (target == workload.TargetLeader || slices.Contains(victimIndexes, index)) {
				injector.candidates[faultIndex] = append(injector.candidates[faultIndex], local)
			}
		}
	}
	return injector
}

// Close stops the proxies.
func (i *Injector) Close() { i.network.Close() }

// InjectFaults returns once every fault has ended. It asks operator for the current leader.
func (i *Injector) InjectFaults(ctx context.Context, recorder *history.Recorder, operator *rpc.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	for faultIndex := range i.workload.Faults {
		group.Go(func() error {
			victims, err := i.prepareFault(ctx, recorder, operator, faultIndex)
			for _, target := range victims {
				group.Go(func() error { return i.injectFault(ctx, recorder, faultIndex, target) })
			}
			return err
		})
	}
	return group.Wait()
}

// prepareFault waits until the fault is due, and returns its victims.
func (i *Injector) prepareFault(ctx context.Context, recorder *history.Recorder, operator *rpc.Client, faultIndex int) ([]*victim, error) {
	fault, candidates := i.workload.Faults[faultIndex], i.candidates[faultIndex]
	if len(candidates) == 0 {
		return nil, nil
	}
	if fault.Action == workload.ActionRestoreOldDisk {
		ageFraction := 0.25 + 0.75*i.workload.NewRandom(workload.StreamFault, faultIndex).Float64()
		age := time.Duration(ageFraction * float64(min(fault.AtS.Duration(), maxSnapshotAge)))
		if err := recorder.SleepUntil(ctx, fault.AtS.Duration()-age); err != nil {
			return nil, err
		}
		for _, candidate := range candidates {
			if err := candidate.saveSnapshot(i.getSnapshotDirectory(faultIndex, candidate)); err != nil {
				return nil, fmt.Errorf("copy the disk of %s: %w", candidate.Name, err)
			}
		}
	}
	if err := recorder.SleepUntil(ctx, fault.AtS.Duration()); err != nil {
		return nil, err
	}
	if fault.Target != workload.TargetLeader {
		return candidates, nil
	}
	status, err := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{})
	index := slices.IndexFunc(candidates, func(candidate *victim) bool { return candidate.Name == status.Leader })
	if index < 0 {
		return nil, errors.Join(fmt.Errorf("faults[%d] found no leader", faultIndex), err)
	}
	return candidates[index : index+1], nil
}

func (i *Injector) getSnapshotDirectory(faultIndex int, target *victim) string {
	return filepath.Join(i.cluster.Directory, "snapshots", fmt.Sprintf("%d-%s", faultIndex, target.Name))
}

func (i *Injector) injectFault(ctx context.Context, recorder *history.Recorder, faultIndex int, target *victim) error {
	fault, start := &i.workload.Faults[faultIndex], recorder.GetTime()
	err := target.startFault(fault, func(directory string) error {
		switch fault.Action {
		case workload.ActionWipeDisk:
			return os.RemoveAll(directory)
		case workload.ActionRestoreOldDisk:
			return errors.Join(os.RemoveAll(directory), os.Rename(i.getSnapshotDirectory(faultIndex, target), directory))
		case workload.ActionCorruptFile:
			return corruptDisk(directory, i.workload.NewRandom(workload.StreamFault, faultIndex))
		}
		return nil
	})
	if err == nil {
		err = recorder.SleepUntil(ctx, start+fault.ForS.Duration())
	}
	if err != nil {
		return fmt.Errorf("%s on %s: %w", fault.Action, target.Name, err)
	}
	isDestroyed, err := target.endFault(fault)
	event := history.Fault{Interval: recorder.EndInterval(start), Action: fault.Action, Victim: target.Peer}
	if isDestroyed {
		event.End = math.MaxInt64
	}
	recorder.RecordEvent(event)
	return err
}

// WatchCrashes records the first unexplained exit of each process, until ctx ends.
func (i *Injector) WatchCrashes(ctx context.Context, recorder *history.Recorder) {
	hasCrashed := map[string]bool{}
	for rpc.Sleep(ctx, crashPollInterval) == nil {
		for name, candidate := range i.victims {
			if err := candidate.detectCrash(); err != nil && !hasCrashed[name] {
				hasCrashed[name] = true
				recorder.RecordEvent(history.Crash{Time: recorder.GetTime(), Message: err.Error()})
			}
		}
	}
}

// ListStorageNodes returns the storage nodes, those that no fault targets first.
func (i *Injector) ListStorageNodes() []*cluster.Process {
	faultCounts := map[*cluster.Process]int{}
	for _, target := range slices.Concat(i.candidates...) {
		faultCounts[target.Process]++
	}
	nodes := i.cluster.ListProcesses(protocol.RoleStorage)
	i.workload.NewRandom(workload.StreamVerification, 0).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	slices.SortStableFunc(nodes, func(a, b *cluster.Process) int { return faultCounts[a] - faultCounts[b] })
	return nodes
}
