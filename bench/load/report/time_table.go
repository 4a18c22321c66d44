package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/protocol"
)

// The causes of a slow release, in the order in which they are tested.
const (
	// CauseFault means that a node was under a fault while the release was in progress.
	CauseFault = "fault"
	// CauseMoreWork means a scan, a wait behind the same site's batches, or a panel that committed twice.
	CauseMoreWork = "more_work"
	// CauseSlowerMachine means that the step took its machine over slowMachineRatio times as long as the median one.
	CauseSlowerMachine = "slower_machine"
	// CauseWaiting covers the rest: the step was slow on every machine alike.
	CauseWaiting = "waiting_for_others"

	slowMachineRatio = 2
)

// TimeTable says where the time of honest, accepted releases went in an interval of the run.
type TimeTable struct {
	TracedCount int           `json:"traced"`
	Steps       []StepFigures `json:"steps"`
	FirstReadMs Latency       `json:"first_read_ms"`
	// Slowest classifies the slowest 1% of the traced releases.
	Slowest  []SlowGroup      `json:"slowest"`
	Machines []MachineFigures `json:"machines"`
}

// StepFigures describes one step of a release's path.
type StepFigures struct {
	Name       string  `json:"name"`
	DurationMs Latency `json:"duration_ms"`
	// MeanDelayMs sums over the steps to the mean latency, and SlowestDelayMs to that of the slowest 1%.
	MeanDelayMs    Number `json:"mean_delay_ms"`
	SlowestDelayMs Number `json:"slowest_delay_ms"`
	// FinishMs is the time from the interval's end until a machine finished the step of its last release.
	FinishMs Latency `json:"finish_ms"`
	// MeanDurationMsByMachine shows a machine that is slower than the others.
	MeanDurationMsByMachine map[string]Number `json:"mean_duration_ms_by_machine"`
}

// SlowGroup counts the slow releases with one cause, and one step that exceeded its median the most.
type SlowGroup struct {
	Cause          string         `json:"cause"`
	Step           string         `json:"step"`
	Count          int            `json:"count"`
	CountByMachine map[string]int `json:"count_by_machine"`
}

// MachineFigures describes a machine and its processes.
type MachineFigures struct {
	Name string `json:"name"`
	// Rates holds the increase per second of each counter of history.MachineUsage.
	Rates     map[string]float64 `json:"rates"`
	Processes []ProcessFigures   `json:"processes"`
}

// ProcessFigures describes one node, or a machine's processes of another role.
type ProcessFigures struct {
	Name            string `json:"name"`
	UserCoreCount   Number `json:"user_cores"`
	KernelCoreCount Number `json:"kernel_cores"`
	WrittenMBS      Number `json:"written_mb_s"`
}

func buildTimeTable(h *history.History, timelines []*timeline, start, end time.Duration) TimeTable {
	timelines = slices.DeleteFunc(
		slices.Clone(timelines),
		func(path *timeline) bool { return path.Time < start || path.Time >= end },
	)
	table := TimeTable{
		TracedCount: len(timelines),
		FirstReadMs: summarizeLatency(listFirstBatchLatencies(h.Reads, start, end)),
		Machines:    describeMachines(h, start, end),
	}
	if len(timelines) == 0 {
		return table
	}
	slices.SortFunc(timelines, func(a, b *timeline) int { return cmp.Compare(b.computeLatency(), a.computeLatency()) })
	slowest := timelines[:(len(timelines)+99)/100]
	for index := range steps {
		table.Steps = append(table.Steps, describeStep(timelines, slowest, index, end))
	}
	for _, path := range slowest {
		table.addSlowRelease(h.Faults, path)
	}
	slices.SortStableFunc(table.Slowest, func(a, b SlowGroup) int { return b.Count - a.Count })
	return table
}

func describeStep(timelines, slowest []*timeline, index int, end time.Duration) StepFigures {
	figures := StepFigures{Name: steps[index].name, MeanDurationMsByMachine: map[string]Number{}}
	var durations []time.Duration
	finishTimes, counts := map[string]time.Duration{}, map[string]Number{}
	for _, path := range timelines {
		machine := path.getMachine(index)
		durations = append(durations, path.getDuration(index))
		if counts[machine]++; counts[machine] == 1 || path.ends[index]-end > finishTimes[machine] {
			finishTimes[machine] = path.ends[index] - end
		}
		figures.MeanDelayMs += convertToMilliseconds(path.getDelay(index)) / Number(len(timelines))
		figures.MeanDurationMsByMachine[machine] += convertToMilliseconds(path.getDuration(index))
	}
	for machine, count := range counts {
		figures.MeanDurationMsByMachine[machine] /= count
	}
	for _, path := range slowest {
		figures.SlowestDelayMs += convertToMilliseconds(path.getDelay(index)) / Number(len(slowest))
	}
	figures.DurationMs = summarizeLatency(durations)
	figures.FinishMs = summarizeLatency(slices.Collect(maps.Values(finishTimes)))
	return figures
}

func (t *TimeTable) addSlowRelease(faults []history.Fault, path *timeline) {
	computeExcess := func(index int) Number {
		return convertToMilliseconds(path.getDelay(index)) - t.Steps[index].DurationMs.P50
	}
	stepIndex := 0
	for index := range steps {
		if computeExcess(index) > computeExcess(stepIndex) {
			stepIndex = index
		}
	}
	slowStep, machine := t.Steps[stepIndex], path.getMachine(stepIndex)
	machineMeans := slices.Sorted(maps.Values(slowStep.MeanDurationMsByMachine))
	overlapsRelease := func(fault history.Fault) bool {
		return fault.Victim.Role != protocol.RoleSite && fault.Start <= path.readableTime && path.Time <= fault.End
	}
	cause := CauseWaiting
	switch {
	case slices.ContainsFunc(faults, overlapsRelease):
		cause = CauseFault
	case path.Table == workload.TableScans, slowStep.Name == "site_queue",
		slowStep.Name == "panel" && path.scoreSetCount > 1:
		cause = CauseMoreWork
	case slowStep.MeanDurationMsByMachine[machine] > slowMachineRatio*machineMeans[(len(machineMeans)-1)/2]:
		cause = CauseSlowerMachine
	}
	index := slices.IndexFunc(t.Slowest, func(g SlowGroup) bool { return g.Cause == cause && g.Step == slowStep.Name })
	if index < 0 {
		index = len(t.Slowest)
		t.Slowest = append(t.Slowest, SlowGroup{Cause: cause, Step: slowStep.Name, CountByMachine: map[string]int{}})
	}
	t.Slowest[index].Count++
	t.Slowest[index].CountByMachine[machine]++
}

func describeMachines(h *history.History, start, end time.Duration) (machines []MachineFigures) {
	// computeWeight converts an amount in interval to its part of the rate between start and end.
	computeWeight := func(interval history.Interval) Number {
		return computeOverlap(interval, start, end) / Number((end - start).Seconds())
	}
	rates := map[string]map[string]float64{}
	for _, usage := range h.MachineUsages {
		if rates[usage.Machine] == nil {
			rates[usage.Machine] = map[string]float64{}
		}
		for counter, increase := range usage.Increases {
			rates[usage.Machine][counter] += increase * float64(computeWeight(usage.Interval))
		}
	}
	processes := map[string]map[string]ProcessFigures{}
	for _, usage := range h.Usages {
		if processes[usage.Machine] == nil {
			processes[usage.Machine] = map[string]ProcessFigures{}
		}
		name, weight := cmp.Or(usage.Node, usage.Role), computeWeight(usage.Interval)
		figures := processes[usage.Machine][name]
		figures.Name = name
		figures.UserCoreCount += Number((usage.CPU - usage.KernelCPU).Seconds()) * weight
		figures.KernelCoreCount += Number(usage.KernelCPU.Seconds()) * weight
		figures.WrittenMBS += Number(usage.WrittenBytes) / 1e6 * weight
		processes[usage.Machine][name] = figures
	}
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		byName := func(a, b ProcessFigures) int { return cmp.Compare(a.Name, b.Name) }
		machines = append(
			machines,
			MachineFigures{name, rates[name], slices.SortedFunc(maps.Values(processes[name]), byName)},
		)
	}
	return machines
}
