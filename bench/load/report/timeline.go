package report

import (
	"cmp"
	"strconv"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/protocol"
)

// The runner observes these stages itself.
const (
	stageScheduled trace.Stage = "scheduled"
	stageReadable  trace.Stage = "readable"
)

// step is the part of a release's path that ends at a stage.
type step struct {
	name string
	end  trace.Stage
	// start is set if the step runs beside earlier ones, and does not start when the previous one ends.
	start    trace.Stage
	isAtSite bool
}

var steps = []step{
	{name: "request", end: trace.Requested, isAtSite: true},
	{name: "site_queue", end: trace.Dequeued, isAtSite: true},
	{name: "sampling", end: trace.Sampled, isAtSite: true},
	{name: "dispatch", end: trace.Arrived, isAtSite: true},
	{name: "ledger_check", end: trace.Checked},
	{name: "admission", end: trace.Admitted},
	{name: "upload", end: trace.Received},
	{name: "encoding", end: trace.Encoded},
	{name: "shard_writes", end: trace.Stored},
	{name: "inspection", start: trace.Received, end: trace.Inspected},
	{name: "registration", end: trace.Registered},
	{name: "panel", end: trace.Scored},
	{name: "verdict_commit", end: trace.Decided},
	{name: "visibility", end: stageReadable, isAtSite: true},
}

// stageTimes holds the stages that one release has reached.
type stageTimes map[trace.Stage]time.Duration

// timeline is the path of an accepted release, on its runner's clock.
type timeline struct {
	*release
	// node registered the release.
	node  string
	times stageTimes
	// ends holds the end of each step. Unlike times it never decreases, so its differences sum to the latency.
	ends []time.Duration
	// scoreSetCount exceeds 1 if a failing score or a stall made the panel commit more than once.
	scoreSetCount int
}

func (t *timeline) getMachine(stepIndex int) string {
	if steps[stepIndex].isAtSite {
		return history.FormatRunnerName(t.runner)
	}
	return t.node
}

// getDelay returns the part of the latency that a step accounts for.
func (t *timeline) getDelay(stepIndex int) time.Duration {
	if stepIndex == 0 {
		return t.ends[0] - t.Time
	}
	return t.ends[stepIndex] - t.ends[stepIndex-1]
}

func (t *timeline) getDuration(stepIndex int) time.Duration {
	if current := steps[stepIndex]; current.start != "" {
		return t.times[current.end] - t.times[current.start]
	}
	return t.getDelay(stepIndex)
}

// tracedRelease holds what one process recorded under one key.
type tracedRelease struct {
	process       string
	times         stageTimes
	scoreSetCount int
}

// indexTraces returns the sites' marks, and those of the attempts that ended in a registration or a verdict.
func indexTraces(traces []history.Trace) (requests, uploads, panels map[string]*tracedRelease) {
	requests, uploads, panels = map[string]*tracedRelease{}, map[string]*tracedRelease{}, map[string]*tracedRelease{}
	results := map[trace.Stage]map[string]*tracedRelease{
		trace.Sampled: requests, trace.Registered: uploads, trace.Decided: panels,
	}
	for _, recorded := range traces {
		attempts := map[string]*tracedRelease{}
		for _, mark := range recorded.Marks {
			attempt := attempts[mark.Key]
			if attempt == nil {
				attempt = &tracedRelease{process: recorded.Process.Name, times: stageTimes{}}
				attempts[mark.Key] = attempt
			}
			// A retry replaces the marks of a failed attempt, whose time thus counts as dispatch.
			if _, isRepeat := attempt.times[mark.Stage]; !isRepeat || recorded.Process.Role != protocol.RoleSite {
				attempt.times[mark.Stage] = mark.Time
			}
			if mark.Stage == trace.Scored {
				attempt.scoreSetCount++
			}
			if finished := results[mark.Stage]; finished != nil {
				if first := finished[mark.Key]; first == nil || mark.Time < first.times[mark.Stage] {
					finished[mark.Key] = attempt
				}
				delete(attempts, mark.Key)
			}
		}
	}
	return requests, uploads, panels
}

type runnerAndNode struct {
	runner int
	node   string
}

// estimateClockOffsets returns each node's clock minus each runner's. Like NTP, it takes the fastest
// upload and the fastest acknowledgement between the two to be equally fast.
func estimateClockOffsets(
	releases []*release,
	requests, uploads map[string]*tracedRelease,
) map[runnerAndNode]time.Duration {
	outbound, inbound := map[runnerAndNode]time.Duration{}, map[runnerAndNode]time.Duration{}
	for _, r := range releases {
		request, upload := requests[r.releaseID], uploads[r.releaseID]
		if request == nil || upload == nil || r.acknowledgedTime == infinity || len(r.Repeats) > 0 {
			continue
		}
		pair := runnerAndNode{r.runner, upload.process}
		outbound[pair] = min(cmp.Or(outbound[pair], infinity), upload.times[trace.Arrived]-request.times[trace.Sampled])
		inbound[pair] = min(cmp.Or(inbound[pair], infinity), r.acknowledgedTime-upload.times[trace.Registered])
	}
	for pair := range outbound {
		outbound[pair] = (outbound[pair] - inbound[pair]) / 2
	}
	return outbound
}

// buildTimelines leaves out a release whose marks were lost when its site or node was killed.
func buildTimelines(h *history.History, releases []*release) (timelines []*timeline) {
	requests, uploads, panels := indexTraces(h.Traces)
	offsets := estimateClockOffsets(releases, requests, uploads)
	for _, r := range releases {
		request, upload, panel := requests[r.releaseID], uploads[r.releaseID], panels[strconv.FormatUint(r.sequence, 10)]
		if request == nil || upload == nil || panel == nil || r.readableTime == infinity {
			continue
		}
		path := &timeline{
			release: r, node: upload.process, scoreSetCount: panel.scoreSetCount,
			times: stageTimes{stageScheduled: r.Time, stageReadable: r.readableTime},
		}
		for _, part := range []*tracedRelease{request, upload, panel} {
			for stage, offset := range part.times {
				path.times[stage] = offset - offsets[runnerAndNode{r.runner, part.process}]
			}
		}
		end := r.Time
		for _, current := range steps {
			end = min(max(end, path.times[current.end]), r.readableTime)
			path.ends = append(path.ends, end)
		}
		timelines = append(timelines, path)
	}
	return timelines
}
