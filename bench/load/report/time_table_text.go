package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cirrus.example/cirrus/bench/load/history"
)

// TimeTableFileName is the name of FormatTimeTables' text in a run's output directory.
const TimeTableFileName = "time-table.md"

var shareCounters = []string{
	history.CounterUser, history.CounterKernel, history.CounterInterrupt, history.CounterStolen,
	history.CounterDiskWait, history.CounterIdle, history.CounterCPUPressure, history.CounterIOPressure,
}

// FormatTimeTables returns the time table of each phase with a traced release, as Markdown.
func (r *Report) FormatTimeTables() []byte {
	text := fmt.Appendf(nil, "# %s, seed %d\n", r.Name, r.Seed)
	for _, phase := range r.Phases {
		if table := phase.TimeTable; table.TracedCount > 0 {
			text = fmt.Appendf(text, "\n## %.0f a minute from %.0f s: %.0f accepted a minute, %d refused, %d traced\n",
				phase.BatchesPerMinute, phase.AtS, phase.AcceptedPerMinute, phase.Honest.Refused, table.TracedCount)
			text = table.appendMachines(table.appendSlowest(table.appendSteps(text)))
		}
	}
	return text
}

func appendHeader(text []byte, columns ...string) []byte {
	return fmt.Appendf(text, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func (t TimeTable) appendSteps(text []byte) []byte {
	text = appendHeader(text, "Step, ms", "p50", "p90", "p99", "Max", "Mean delay", "Delay of the slowest 1%",
		"Machines finished: half; 90%; last")
	appendLatency := func(name string, latency Latency) {
		text = fmt.Appendf(
			text,
			"| %s | %.1f | %.0f | %.0f | %.0f |",
			name,
			latency.P50,
			latency.P90,
			latency.P99,
			latency.Max,
		)
	}
	for _, figures := range t.Steps {
		appendLatency(figures.Name, figures.DurationMs)
		text = fmt.Appendf(text, " %.1f | %.0f | %.0f; %.0f; %.0f |\n", figures.MeanDelayMs, figures.SlowestDelayMs,
			figures.FinishMs.P50, figures.FinishMs.P90, figures.FinishMs.Max)
	}
	appendLatency("first_read", t.FirstReadMs)
	return append(text, " | | |\n"...)
}

func (t TimeTable) appendSlowest(text []byte) []byte {
	text = appendHeader(text, "Cause of the slowest 1%", "Step", "Releases", "Most on")
	for _, group := range t.Slowest {
		machine := slices.MaxFunc(slices.Sorted(maps.Keys(group.CountByMachine)), func(a, b string) int {
			return cmp.Compare(group.CountByMachine[a], group.CountByMachine[b])
		})
		text = fmt.Appendf(text, "| %s | %s | %d | %s: %d |\n",
			group.Cause, group.Step, group.Count, machine, group.CountByMachine[machine])
	}
	return text
}

func (t TimeTable) appendMachines(text []byte) []byte {
	text = appendHeader(text, slices.Concat(
		[]string{"Machine, % of time"}, shareCounters,
		[]string{"MB/s sent; received", "Processes: user + kernel cores, MB/s written"},
	)...)
	for _, machine := range t.Machines {
		text = fmt.Appendf(text, "| %s |", machine.Name)
		for _, counter := range shareCounters {
			text = fmt.Appendf(text, " %.0f |", 100*machine.Rates[counter])
		}
		var processes []string
		for _, process := range machine.Processes {
			processes = append(processes, fmt.Sprintf("%s %.1f + %.1f, %.0f",
				process.Name, process.UserCoreCount, process.KernelCoreCount, process.WrittenMBS))
		}
		text = fmt.Appendf(text, " %.0f; %.0f | %s |\n", machine.Rates[history.CounterSentBytes]/1e6,
			machine.Rates[history.CounterReceivedBytes]/1e6, strings.Join(processes, "; "))
	}
	return text
}
