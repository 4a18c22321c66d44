package runner

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/fault"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// usageInterval bounds the CPU time that is lost from the record when a process is killed.
	usageInterval = 500 * time.Millisecond
	repairTimeout = 2 * time.Minute
	probeTimeout  = 2 * time.Second
)

// monitorProcesses records resource use and crashes until ctx ends. Resource use requires Linux.
func (r *runner) monitorProcesses(ctx context.Context, machine string) error {
	if r.SleepUntil(ctx, 0) != nil {
		return nil
	}
	totals, counters := map[int]history.Usage{}, readMachineCounters(!r.run.IsExternal)
	start := r.GetTime()
	r.sampleUsage(totals)
	for isRunning := true; isRunning; {
		// An interval across the start of a phase would charge an idle phase for the load that follows it.
		isRunning = r.SleepUntil(ctx, r.GetTime().Truncate(usageInterval)+usageInterval) == nil
		interval := r.EndInterval(start)
		for group, usage := range r.sampleUsage(totals) {
			usage.Interval, usage.Machine, usage.Role, usage.Node = interval, machine, group.role, group.node
			r.RecordEvent(usage)
		}
		increases := map[string]float64{}
		for name, total := range readMachineCounters(!r.run.IsExternal) {
			increases[name], counters[name] = total-counters[name], total
		}
		r.RecordEvent(history.MachineUsage{Interval: interval, Machine: machine, Increases: increases})
		start = interval.End
		r.recordCrashes()
	}
	return nil
}

func (r *runner) recordCrashes() {
	for _, crash := range r.injector.DetectCrashes() {
		r.RecordEvent(history.Crash{Time: r.GetTime(), Message: crash.Error()})
	}
}

// listStorageStatuses returns the status of each storage node that answers, by name.
func listStorageStatuses(
	ctx context.Context,
	caller *rpc.Client,
	nodes []protocol.Node,
) map[string]protocol.StorageStatus {
	statuses := map[string]protocol.StorageStatus{}
	for _, node := range nodes {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		status, err := rpc.Call(probeContext, caller, node.Address, protocol.GetStorageStatus, protocol.Empty{})
		if err == nil {
			statuses[node.Name] = status
		}
		cancel()
	}
	return statuses
}

// waitForRedundancy records the time that the storage nodes need to recover from a fault.
func (r *runner) waitForRedundancy(ctx context.Context, ended history.Fault) {
	nodes := r.run.Directory.StorageNodes
	err := localcluster.WaitUntil(ctx, repairTimeout, "full redundancy", func() (bool, error) {
		statuses := listStorageStatuses(ctx, r.operator, nodes)
		// A node knows of corruption only after it has scrubbed its disk.
		isScrubbed := ended.Action != workload.ActionCorruptFile || statuses[ended.Victim.Name].ScrubPassCount > 0
		return isScrubbed &&
			!slices.ContainsFunc(
				nodes,
				func(node protocol.Node) bool { return !statuses[node.Name].IsFullyRedundant },
			), nil
	})
	r.RecordEvent(
		history.Repair{
			Interval:   r.EndInterval(ended.End),
			Action:     ended.Action,
			Node:       ended.Victim.Name,
			IsComplete: err == nil,
		},
	)
}

// measureStorage returns zero unless every storage node answers. It measures whole data
// directories if they are local, and otherwise takes the size of the shards that nodes report.
func (r *runner) measureStorage(ctx context.Context) (size history.StorageSize) {
	statuses := listStorageStatuses(ctx, r.operator, r.run.Directory.StorageNodes)
	for _, node := range r.run.Directory.StorageNodes {
		status, isRunning := statuses[node.Name]
		var err error
		if process := r.cluster.FindProcess(node.Name); process != nil {
			status.StoredBytes, err = fault.MeasureDisk(process)
		}
		if err != nil || !isRunning {
			return history.StorageSize{}
		}
		size.StoredBytes = size.StoredBytes + status.StoredBytes
		size.FileBytes = max(size.FileBytes, status.FileBytes)
		size.FileCount = max(size.FileCount, status.FileCount)
	}
	return size
}
