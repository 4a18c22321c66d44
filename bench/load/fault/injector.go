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

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	maxSnapshotAge = 60 * time.Second
	// leaderQueryAdvance lets every machine find the leader's zone before one of them fails it.
	leaderQueryAdvance = time.Second
)

// Injector applies faults to the processes of one machine, and ignores victims on others.
type Injector struct {
	workload         *workload.Workload
	clusterDirectory string
	network          *netfault.Network
	victims          []*victim
	// candidates holds each fault's victims. For a leader fault it holds every coordinator, and for the
	// leader's zone the victims in every zone.
	candidates       [][]*victim
	canNodeLinksFail bool
	// isExternal leaves the delays between zones to the real network.
	isExternal bool
}

// NewInjector returns an injector without processes. It keeps disk copies in clusterDirectory.
func NewInjector(w *workload.Workload, clusterDirectory string, isExternal bool) *Injector {
	return &Injector{
		isExternal:       isExternal,
		workload:         w,
		clusterDirectory: clusterDirectory,
		network:          netfault.NewNetwork(),
		candidates:       make([][]*victim, len(w.Faults)),
	}
}

// Close stops the proxies.
func (i *Injector) Close() { i.network.Close() }

// InjectFaults returns once every fault has ended and onEnd has returned for each victim. It asks
// operator for the current leader.
func (i *Injector) InjectFaults(
	ctx context.Context,
	clock history.Clock,
	operator *rpc.Client,
	onEnd func(history.Fault),
) error {
	group, ctx := errgroup.WithContext(ctx)
	for faultIndex := range i.workload.Faults {
		group.Go(func() error {
			victims, err := i.prepareFault(ctx, clock, operator, faultIndex)
			for _, target := range victims {
				group.Go(func() error { return i.injectFault(ctx, clock, faultIndex, target, onEnd) })
			}
			return err
		})
	}
	return group.Wait()
}

// prepareFault waits until the fault is due, and returns its victims.
func (i *Injector) prepareFault(
	ctx context.Context,
	clock history.Clock,
	operator *rpc.Client,
	faultIndex int,
) ([]*victim, error) {
	fault := i.workload.Faults[faultIndex]
	candidates := i.candidates[faultIndex]
	if len(candidates) == 0 {
		return nil, nil
	}
	if fault.Action == workload.ActionRestoreOldDisk {
		ageFraction := 0.25 + 0.75*i.workload.NewRandom(workload.StreamFault, faultIndex).Float64()
		age := time.Duration(ageFraction * float64(min(fault.AtS.Duration(), maxSnapshotAge)))
		if err := clock.SleepUntil(ctx, fault.AtS.Duration()-age); err != nil {
			return nil, err
		}
		for _, candidate := range candidates {
			if err := candidate.saveSnapshot(i.getSnapshotDirectory(faultIndex, candidate)); err != nil {
				return nil, fmt.Errorf("copy the disk of %s: %w", candidate.Name, err)
			}
		}
	}
	if fault.Target == workload.TargetZone && fault.Zone == "" {
		if err := clock.SleepUntil(ctx, fault.AtS.Duration()-leaderQueryAdvance); err != nil {
			return nil, err
		}
		zone, err := i.findLeaderZone(ctx, operator)
		if err != nil {
			return nil, fmt.Errorf("find the leader's zone for faults[%d]: %w", faultIndex, err)
		}
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(other *victim) bool { return other.zone != zone })
	}
	if err := clock.SleepUntil(ctx, fault.AtS.Duration()); err != nil {
		return nil, err
	}
	if fault.Target != workload.TargetLeader {
		return candidates, nil
	}
	if len(candidates) < i.workload.Cluster.CoordinatorCount {
		// Only the local node is asked: a retry could find the successor of another machine's victim.
		leader, err := rpc.Call(ctx, operator, candidates[0].Address, protocol.WatchLeader, protocol.Leader{})
		return slices.DeleteFunc(
			slices.Clone(candidates),
			func(candidate *victim) bool { return candidate.Address != leader.Address },
		), err
	}
	status, err := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{})
	index := slices.IndexFunc(candidates, func(candidate *victim) bool { return candidate.Name == status.Leader })
	if index < 0 {
		return nil, errors.Join(fmt.Errorf("faults[%d] found no leader", faultIndex), err)
	}
	return candidates[index : index+1], nil
}

func (i *Injector) findLeaderZone(ctx context.Context, operator *rpc.Client) (string, error) {
	status, err := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{})
	zone := i.workload.Cluster.MapNodeZones()[status.Leader]
	if err == nil && zone == "" {
		err = fmt.Errorf("the leader is %q; expected a name that 'alliance init' assigns", status.Leader)
	}
	return zone, err
}

func (i *Injector) getSnapshotDirectory(faultIndex int, target *victim) string {
	return filepath.Join(i.clusterDirectory, "snapshots", fmt.Sprintf("%d-%s", faultIndex, target.Name))
}

func (i *Injector) injectFault(
	ctx context.Context,
	clock history.Clock,
	faultIndex int,
	target *victim,
	onEnd func(history.Fault),
) error {
	fault := &i.workload.Faults[faultIndex]
	start := clock.GetTime()
	err := target.startFault(fault, func(directory string) error {
		switch fault.Action {
		case workload.ActionWipeDisk:
			return os.RemoveAll(directory)
		case workload.ActionRestoreOldDisk:
			return errors.Join(
				os.RemoveAll(directory),
				os.Rename(i.getSnapshotDirectory(faultIndex, target), directory),
			)
		case workload.ActionCorruptFile:
			return corruptDisk(directory, i.workload.NewRandom(workload.StreamFault, faultIndex))
		}
		return nil
	})
	if err == nil {
		err = clock.SleepUntil(ctx, start+fault.ForS.Duration())
	}
	if err != nil {
		return fmt.Errorf("%s on %s: %w", fault.Action, target.Name, err)
	}
	isDestroyed, err := target.endFault(fault)
	event := history.Fault{Interval: clock.EndInterval(start), Action: fault.Action, Victim: target.Peer}
	if isDestroyed {
		event.End = math.MaxInt64
	}
	onEnd(event)
	return err
}

// DetectCrashes returns the unexplained exits that no earlier call has returned.
func (i *Injector) DetectCrashes() (crashes []error) {
	for _, candidate := range i.victims {
		if err := candidate.detectCrash(); err != nil {
			crashes = append(crashes, err)
		}
	}
	return crashes
}

// ListStorageNodes returns the storage nodes, those that no fault targets first and those with
// damaged disks last.
func (i *Injector) ListStorageNodes() (nodes []*localcluster.Process) {
	faultWeights := map[*localcluster.Process]int{}
	for faultIndex, targets := range i.candidates {
		for _, target := range targets {
			faultWeights[target.Process]++
			if slices.Contains(damagingActions, i.workload.Faults[faultIndex].Action) {
				faultWeights[target.Process] += len(i.candidates)
			}
		}
	}
	for _, index := range i.workload.NewRandom(workload.StreamVerification, 0).Perm(len(i.victims)) {
		if i.victims[index].Role == protocol.RoleStorage {
			nodes = append(nodes, i.victims[index].Process)
		}
	}
	slices.SortStableFunc(nodes, func(a, b *localcluster.Process) int { return faultWeights[a] - faultWeights[b] })
	return nodes
}
