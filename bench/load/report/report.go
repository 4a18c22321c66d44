// Package report computes the figures of a run from its history.
package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/checker"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/protocol"
)

// FileName is the name of the report in a run's output directory.
const FileName = "report.json"

// Report is the content of report.json.
type Report struct {
	Name       string              `json:"name"`
	Seed       uint64              `json:"seed"`
	Violations []checker.Violation `json:"violations"`
	Figures
	// LongestStallMs and LongestOutageMs are the longest times without a new version while an acknowledged,
	// or a scheduled, batch waited.
	LongestStallMs   Number `json:"longest_stall_ms"`
	LongestStallAtS  Number `json:"longest_stall_at_s"`
	LongestOutageMs  Number `json:"longest_outage_ms"`
	LongestOutageAtS Number `json:"longest_outage_at_s"`
	// RunnerDelayMs is how late publishes started. More than a few milliseconds means an overloaded machine.
	RunnerDelayMs Latency `json:"runner_delay_ms"`
	// ViewLagMs runs from a generator's first accepted batch until a consensus model covers it.
	ViewLagMs map[string]Latency `json:"view_lag_ms"`
	// PeakRSSMiB holds the largest process of each role.
	PeakRSSMiB map[string]Number `json:"peak_rss_mib"`
	// StoredBytesPerBatchByte is the storage nodes' disk use over the size of all files.
	StoredBytesPerBatchByte Number `json:"stored_bytes_per_batch_byte"`
	// StoredFileCount counts a stripe as one file, so it is below the number of batches if they were packed.
	StoredFileCount int64        `json:"stored_file_count"`
	FullRedundancy  []Redundancy `json:"full_redundancy"`
	// SkippedFaults lists the node faults of a run against an external cluster, without its hosts' histories.
	SkippedFaults []workload.Fault `json:"skipped_faults,omitempty"`
	// Attempts counts all publish calls by error code, with "ok" for success.
	Attempts map[protocol.Code]int `json:"attempts"`
	Checked  Evidence              `json:"checked"`
	Phases   []Phase               `json:"phases"`
}

// Figures describes an interval of the run.
type Figures struct {
	AcceptedPerMinute Number `json:"accepted_per_minute"`
	HonestFigures
	// QuietSites covers the less active half of the sites.
	QuietSites HonestFigures `json:"quiet_sites"`
	// SiteLinks covers the sites of each of the workload's site_links.
	SiteLinks []HonestFigures `json:"site_links,omitempty"`
	Poisoned  Counts          `json:"poisoned"`
	// FaultySites counts the releases whose own site was under a fault.
	FaultySites     Counts      `json:"faulty_sites"`
	OverBudgetCount int         `json:"over_budget"`
	Read            ReadFigures `json:"read"`
	CPUMsPerBatch   Number      `json:"cpu_ms_per_batch"`
	// CPUMsPerBatchByRole and BusyCoreCount include the runner and its readers, which CPUMsPerBatch omits.
	CPUMsPerBatchByRole map[string]Number `json:"cpu_ms_per_batch_by_role"`
	BusyCoreCount       Number            `json:"busy_cores"`
}

// HonestFigures describes a set of honest publishes. The maps are keyed by table.
type HonestFigures struct {
	// Honest counts results by release ID. It omits FaultySites and OverBudgetCount.
	Honest    Counts             `json:"honest"`
	LatencyMs map[string]Latency `json:"latency_ms"`
	// AcceptedLatencyMs is LatencyMs without the refused and unfinished publishes.
	AcceptedLatencyMs map[string]Latency `json:"accepted_latency_ms"`
	// AcknowledgementMs runs from the scheduled start to the acknowledgement.
	AcknowledgementMs map[string]Latency `json:"acknowledgement_ms"`
}

// ReadFigures describes the readers.
type ReadFigures struct {
	MbitS Number `json:"mbit_s"`
	// ServedShare is the part of their MaxMbitS that the readers in workload.ModeSample got.
	ServedShare     Number `json:"served_share"`
	FirstBatchP99Ms Number `json:"first_batch_p99_ms"`
	FailedCount     int    `json:"failed"`
	BatchCount      int    `json:"batches"`
}

// Phase describes one phase of the publish rate.
type Phase struct {
	workload.Phase
	Figures
	TimeTable TimeTable `json:"time_table"`
}

// Redundancy is the time from the return of storage nodes until no repair remained.
type Redundancy struct {
	Action     string `json:"action"`
	Node       string `json:"node"`
	ReturnAtS  Number `json:"return_at_s"`
	DurationMs Number `json:"duration_ms"`
}

// Evidence counts what the checker examined.
type Evidence struct {
	CallCount           int      `json:"calls"`
	ListingCount        int      `json:"version_reads"`
	VerdictCount        int      `json:"verdicts"`
	FetchCount          int      `json:"fetches"`
	StoppedStorageNodes []string `json:"stopped_storage_nodes"`
}

// Build checks h and computes its report. See checker.FindViolations for clockSkew.
func Build(h *history.History, clockSkew time.Duration) *Report {
	w := h.Runs[0].Workload
	releases := buildReleases(h)
	honest := slices.DeleteFunc(slices.Clone(releases), func(r *release) bool { return w.IsColluder(r.SiteIndex) })
	stall := findLongestStall(h, honest, func(r *release) time.Duration { return r.acknowledgedTime })
	honest = slices.DeleteFunc(honest, func(r *release) bool { return r.hasFaultySite })
	outage := findLongestStall(h, honest, func(r *release) time.Duration { return r.Time })
	report := &Report{
		Name: w.Name, Seed: w.Seed,
		Violations:       checker.FindViolations(h, clockSkew),
		Figures:          computeFigures(h, releases, 0, w.DurationS.Duration()),
		LongestStallMs:   measureInterval(stall, stall.End != infinity),
		LongestStallAtS:  Number(stall.Start.Seconds()),
		LongestOutageMs:  measureInterval(outage, outage.End != infinity),
		LongestOutageAtS: Number(outage.Start.Seconds()),
		RunnerDelayMs:    measureRunnerDelay(releases),
		ViewLagMs:        MeasureViewLag(h),
		PeakRSSMiB:       map[string]Number{},
		Attempts:         map[protocol.Code]int{},
	}
	timelines := buildTimelines(h, honest)
	for index, phase := range w.Publish.Phases {
		start, end := phase.AtS.Duration(), w.GetPhaseEnd(index).Duration()
		report.Phases = append(
			report.Phases,
			Phase{phase, computeFigures(h, releases, start, end), buildTimeTable(h, timelines, start, end)},
		)
	}
	for _, usage := range h.Usages {
		report.PeakRSSMiB[usage.Role] = max(report.PeakRSSMiB[usage.Role], Number(usage.PeakRSSBytes)/(1<<20))
	}
	for _, publish := range h.Publishes {
		report.Attempts[cmp.Or(publish.Code, "ok")]++
	}
	for _, fault := range w.Faults {
		if h.Runs[0].IsExternal && len(h.Hosts) == 0 && fault.Target != workload.TargetSite {
			report.SkippedFaults = append(report.SkippedFaults, fault)
		}
	}
	report.Checked = countEvidence(h)
	report.addStorageFigures(h)
	return report
}

func measureInterval(interval history.Interval, hasEnded bool) Number {
	if !hasEnded {
		return convertToMilliseconds(infinity)
	}
	return convertToMilliseconds(interval.End - interval.Start)
}

func countEvidence(h *history.History) Evidence {
	evidence := Evidence{
		CallCount:    len(h.Publishes) + len(h.Statuses) + len(h.Charges) + len(h.Accounts) + len(h.LatestReads),
		FetchCount:   len(h.Fetches),
		VerdictCount: len(h.Panels),
	}
	for _, listing := range h.Listings {
		if listing.Code == "" {
			evidence.ListingCount++
		}
	}
	for _, verification := range h.Verifications {
		evidence.StoppedStorageNodes = verification.StoppedNodes
	}
	return evidence
}

func (r *Report) addStorageFigures(h *history.History) {
	r.StoredBytesPerBatchByte = Number(math.NaN())
	for _, verification := range h.Verifications {
		if verification.FileBytes > 0 {
			r.StoredBytesPerBatchByte = Number(verification.StoredBytes) / Number(verification.FileBytes)
			r.StoredFileCount = verification.FileCount
		}
	}
	r.FullRedundancy = []Redundancy{}
	for _, repair := range h.Repairs {
		r.FullRedundancy = append(
			r.FullRedundancy,
			Redundancy{
				repair.Action,
				repair.Node,
				Number(repair.Start.Seconds()),
				measureInterval(repair.Interval, repair.IsComplete),
			},
		)
	}
}

// computeFigures attributes results and latencies to the scheduled start of a publish, and
// throughput and CPU to the time of its verdict.
func computeFigures(h *history.History, releases []*release, start, end time.Duration) Figures {
	w := h.Runs[0].Workload
	isInside := func(offset time.Duration) bool { return start <= offset && offset < end }
	figures := Figures{Read: computeReadFigures(h.Reads, start, end), CPUMsPerBatchByRole: map[string]Number{}}
	figures.Read.ServedShare = computeServedShare(h, start, end)
	var honest []*release
	var screenedCount Number
	for _, r := range releases {
		if isInside(r.readableTime) {
			figures.AcceptedPerMinute += Number(1 / (end - start).Minutes())
		}
		if isInside(r.finalTime) {
			screenedCount++
		}
		switch {
		case !isInside(r.Time):
		case r.isOverBudget():
			figures.OverBudgetCount++
		case w.IsColluder(r.SiteIndex) && w.Colluders.Attack != workload.AttackNone:
			figures.Poisoned.addRelease(r)
		case r.hasFaultySite:
			figures.FaultySites.addRelease(r)
		default:
			honest = append(honest, r)
		}
	}
	figures.HonestFigures = computeHonestFigures(honest)
	for index := range w.Cluster.SiteLinks {
		hasOtherLink := func(r *release) bool { return w.FindSiteLink(r.SiteIndex) != index }
		figures.SiteLinks = append(
			figures.SiteLinks,
			computeHonestFigures(slices.DeleteFunc(slices.Clone(honest), hasOtherLink)),
		)
	}
	figures.QuietSites = computeHonestFigures(
		slices.DeleteFunc(honest, func(r *release) bool { return !w.IsQuietSite(r.SiteIndex) }),
	)
	for _, usage := range h.Usages {
		cpuMs := convertToMilliseconds(usage.CPU) * computeOverlap(usage.Interval, start, end)
		figures.BusyCoreCount += cpuMs / convertToMilliseconds(end-start)
		figures.CPUMsPerBatchByRole[usage.Role] += cpuMs / screenedCount
		if usage.Role != history.RoleRunner && usage.Role != history.RoleReader {
			figures.CPUMsPerBatch += cpuMs / screenedCount
		}
	}
	return figures
}

// computeOverlap returns the fraction of interval that lies between start and end.
func computeOverlap(interval history.Interval, start, end time.Duration) Number {
	return Number(
		max(0, min(interval.End, end)-max(interval.Start, start)),
	) / Number(
		max(1, interval.End-interval.Start),
	)
}

func computeHonestFigures(releases []*release) HonestFigures {
	figures := HonestFigures{
		LatencyMs: map[string]Latency{}, AcceptedLatencyMs: map[string]Latency{},
		AcknowledgementMs: map[string]Latency{},
	}
	latencies := map[string][]time.Duration{}
	acceptedLatencies := map[string][]time.Duration{}
	acknowledgements := map[string][]time.Duration{}
	for _, r := range releases {
		figures.Honest.addRelease(r)
		if r.state != protocol.StateRejected {
			latencies[r.Table] = append(latencies[r.Table], r.computeLatency())
		}
		if r.state == protocol.StateAccepted {
			acceptedLatencies[r.Table] = append(acceptedLatencies[r.Table], r.computeLatency())
		}
		if r.acknowledgedTime != infinity {
			acknowledgements[r.Table] = append(acknowledgements[r.Table], r.acknowledgedTime-r.Time)
		}
	}
	for _, table := range []string{workload.TableLabs, workload.TableScans, workload.TableStays} {
		figures.LatencyMs[table] = summarizeLatency(latencies[table])
		figures.AcceptedLatencyMs[table] = summarizeLatency(acceptedLatencies[table])
		figures.AcknowledgementMs[table] = summarizeLatency(acknowledgements[table])
	}
	return figures
}

func computeReadFigures(reads []history.Read, start, end time.Duration) (figures ReadFigures) {
	for _, read := range reads {
		figures.MbitS += Number(
			read.ByteCount,
		) * computeOverlap(
			read.Interval,
			start,
			end,
		) * 8 / 1e6 / Number(
			(end - start).Seconds(),
		)
		if read.Start < start || read.Start >= end {
			continue
		}
		figures.BatchCount += read.BatchCount
		if read.Code != "" {
			figures.FailedCount++
		}
	}
	figures.FirstBatchP99Ms = summarizeLatency(listFirstBatchLatencies(reads, start, end)).P99
	return figures
}

func listFirstBatchLatencies(reads []history.Read, start, end time.Duration) (latencies []time.Duration) {
	for _, read := range reads {
		if start <= read.Start && read.Start < end && read.FirstBatch > 0 {
			latencies = append(latencies, read.FirstBatch)
		}
	}
	return latencies
}
