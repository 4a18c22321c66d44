package runner

import (
	"cmp"
	"context"
	"maps"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
)

// clockTick is the unit of the times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// usageGroup names the processes whose use is summed: one node, or all processes of another role.
type usageGroup struct{ role, node string }

func (r *runner) listUsageGroups() map[int]usageGroup {
	groups := map[int]usageGroup{os.Getpid(): {role: history.RoleRunner}}
	for pid := range r.readerPIDs.Range {
		groups[pid.(int)] = usageGroup{role: history.RoleReader}
	}
	for _, process := range r.cluster.ListProcesses(localcluster.ProcessRoles...) {
		group := usageGroup{role: string(process.Role)}
		if process.Role != protocol.RoleSite {
			group.node = process.Name
		}
		groups[process.GetPID()] = group
	}
	delete(groups, 0)
	return groups
}

// sampleUsage returns each group's use since the totals by PID in previous, which it updates.
func (r *runner) sampleUsage(previous map[int]history.Usage) map[usageGroup]history.Usage {
	groups := r.listUsageGroups()
	maps.DeleteFunc(previous, func(pid int, _ history.Usage) bool { return groups[pid].role == "" })
	usages := map[usageGroup]history.Usage{}
	for pid, group := range groups {
		total, err := readProcessUsage(pid, previous[pid])
		if err != nil {
			continue
		}
		usage := usages[group]
		usage.CPU += total.CPU - previous[pid].CPU
		usage.KernelCPU += total.KernelCPU - previous[pid].KernelCPU
		usage.WrittenBytes += total.WrittenBytes - previous[pid].WrittenBytes
		usage.PeakRSSBytes = max(usage.PeakRSSBytes, total.PeakRSSBytes)
		usages[group], previous[pid] = usage, total
	}
	return usages
}

// readProcessUsage returns previous for a process without further CPU time, which spares two thirds of the reads.
func readProcessUsage(pid int, previous history.Usage) (usage history.Usage, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage, err
	}
	stat, statError := process.Stat()
	cpuTime := time.Duration(stat.UTime+stat.STime) * clockTick
	if statError == nil && cpuTime > 0 && cpuTime == previous.CPU {
		return previous, nil
	}
	status, statusError := process.NewStatus()
	counters, _ := process.IO() // Some kernels do not count I/O.
	return history.Usage{
		CPU: cpuTime, KernelCPU: time.Duration(stat.STime) * clockTick,
		WrittenBytes: counters.WriteBytes, PeakRSSBytes: status.VmHWM,
	}, cmp.Or(statError, statusError)
}

// readMachineCounters leaves out the counters that the system lacks. Traffic is that of the loopback interface
// if isSingleMachine, and otherwise of the others.
func readMachineCounters(isSingleMachine bool) map[string]float64 {
	counters := map[string]float64{}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	if stat, err := system.Stat(); err == nil {
		total := stat.CPUTotal
		for name, seconds := range map[string]float64{
			history.CounterUser: total.User + total.Nice, history.CounterKernel: total.System,
			history.CounterInterrupt: total.IRQ + total.SoftIRQ, history.CounterStolen: total.Steal,
			history.CounterDiskWait: total.Iowait, history.CounterIdle: total.Idle,
		} {
			counters[name] = seconds / float64(cmp.Or(len(stat.CPU), runtime.NumCPU()))
		}
	}
	for name, resource := range map[string]string{history.CounterCPUPressure: "cpu", history.CounterIOPressure: "io"} {
		if pressure, err := system.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			counters[name] = float64(pressure.Some.Total) / 1e6
		}
	}
	devices, _ := system.NetDev()
	for name, device := range devices {
		if (name == "lo") != isSingleMachine {
			continue
		}
		// A tunnel and its carrier count the same bytes, so the busiest interface stands for the machine.
		counters[history.CounterSentBytes] = max(counters[history.CounterSentBytes], float64(device.TxBytes))
		counters[history.CounterReceivedBytes] = max(counters[history.CounterReceivedBytes], float64(device.RxBytes))
	}
	return counters
}

// limitProfiles makes the CPU profiles of nodes and sites cover the load alone.
func (r *runner) limitProfiles(ctx context.Context) {
	for index, signal := range []os.Signal{cli.RestartProfileSignal, cli.StopProfileSignal} {
		if !r.IsProfiling || r.SleepUntil(ctx, (workload.Seconds(index)*r.Workload.DurationS).Duration()) != nil {
			return
		}
		for _, process := range r.cluster.ListProcesses(localcluster.ProcessRoles...) {
			if running, err := os.FindProcess(process.GetPID()); err == nil && running.Pid != 0 {
				_ = running.Signal(signal) // A victim of a fault may have exited.
			}
		}
	}
}
