package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/protocol"
)

// infinity is the time of an event that did not happen.
const infinity = time.Duration(math.MaxInt64)

// release is the result of one scheduled publish, over all attempts.
type release struct {
	workload.ScheduledPublish
	runner    int
	releaseID string
	// sequence is zero without an acknowledgement.
	sequence uint64
	// state is empty if the release was never registered.
	state protocol.ReleaseState
	// lastCode is the error code of the attempt with the original content that ended last.
	lastCode                                             protocol.Code
	startTime, acknowledgedTime, finalTime, readableTime time.Duration
	// hasFaultySite is set if the site was under a fault between the scheduled start and the
	// acknowledgement, after which the release no longer depends on it.
	hasFaultySite bool
	// hasScores is set if a validator scored the release, which the inspection had thus passed.
	hasScores bool
}

// buildReleases starts from the schedule, so that a publish that was never attempted counts too.
func buildReleases(h *history.History) []*release {
	siteNames := map[int]string{}
	for _, site := range h.Sites {
		siteNames[site.Index] = site.Name
	}
	var releases []*release
	releasesByKey := map[history.ReleaseKey]*release{}
	acknowledgements := h.FindAcknowledgements()
	entries := h.GroupBatchEntries()
	for _, scheduled := range h.Runs[0].Workload.BuildSchedule() {
		key := history.ReleaseKey{
			Site:      siteNames[scheduled.SiteIndex],
			ReleaseID: h.Runs[0].FormatReleaseID(scheduled.Index),
		}
		r := &release{
			ScheduledPublish: scheduled,
			releaseID:        key.ReleaseID,
			startTime:        infinity,
			acknowledgedTime: infinity,
			finalTime:        infinity,
			readableTime:     infinity,
		}
		if publish := acknowledgements[key]; publish != nil {
			r.runner, r.sequence = publish.Runner, publish.Release.Sequence
			r.acknowledgedTime = publish.End
		}
		for _, observed := range entries[key] {
			if observed.Runner == r.runner {
				r.readableTime = min(r.readableTime, observed.Time)
			}
		}
		r.hasFaultySite = slices.ContainsFunc(h.Faults, func(fault history.Fault) bool {
			return fault.Victim.Name == key.Site && fault.Start <= r.acknowledgedTime && r.Time <= fault.End
		})
		releases = append(releases, r)
		releasesByKey[key] = r
	}
	for _, publish := range h.Publishes {
		if r := releasesByKey[publish.ReleaseKey]; r != nil && !publish.IsConflict {
			r.lastCode = publish.Code
			r.startTime = min(r.startTime, publish.Start)
		}
	}
	for _, panel := range h.Panels {
		manifest := panel.Submission.Manifest
		if r := releasesByKey[history.ReleaseKey{Site: manifest.Site, ReleaseID: manifest.ReleaseID}]; r != nil {
			r.hasScores = len(panel.Scores) > 0
		}
	}
	for status := range h.IterateReleaseAnswers() {
		if r := releasesByKey[status.ReleaseKey]; r != nil && status.Release.State != protocol.StatePending {
			r.state = status.Release.State
			r.finalTime = min(r.finalTime, status.End, r.readableTime)
		} else if r != nil {
			r.state = cmp.Or(r.state, protocol.StatePending)
		}
	}
	return releases
}

// isOverBudget relies on the checker to report a refusal that the budget did not justify.
func (r *release) isOverBudget() bool { return r.state == "" && r.lastCode == protocol.CodeOverBudget }

func (r *release) computeLatency() time.Duration {
	if r.readableTime == infinity {
		return infinity
	}
	return r.readableTime - r.Time
}

// Counts classifies publishes by their result.
type Counts struct {
	Published int `json:"published"`
	Accepted  int `json:"accepted"`
	Rejected  int `json:"rejected"`
	// RejectedByPanel leaves out the releases that the inspection rejected.
	RejectedByPanel int `json:"rejected_by_panel"`
	Refused         int `json:"refused"`
	Unfinished      int `json:"unfinished"`
}

func (c *Counts) addRelease(r *release) {
	c.Published++
	switch {
	case r.readableTime != infinity:
		c.Accepted++
	case r.state == protocol.StateRejected:
		c.Rejected++
		if r.hasScores {
			c.RejectedByPanel++
		}
	case r.state == "" && r.lastCode != "" && r.lastCode != protocol.CodeOutcomeUnknown:
		c.Refused++
	default:
		c.Unfinished++
	}
}

// measureRunnerDelay summarizes how late publishes started, which shows an overloaded machine.
func measureRunnerDelay(releases []*release) Latency {
	var delays []time.Duration
	for _, r := range releases {
		if r.startTime != infinity {
			delays = append(delays, r.startTime-r.Time)
		}
	}
	return summarizeLatency(delays)
}

// findLongestStall returns the longest interval without a new version in which one of releases
// was waiting for its verdict. getWaitStart returns the time from which a release waits.
func findLongestStall(
	h *history.History,
	releases []*release,
	getWaitStart func(*release) time.Duration,
) (longest history.Interval) {
	for _, run := range h.Runs {
		var versionTimes []time.Duration
		for _, observed := range h.Entries {
			if observed.Runner == run.Runner && observed.Entry.Index >= run.FirstVersion {
				versionTimes = append(versionTimes, observed.Time)
			}
		}
		versionTimes = append(versionTimes, infinity)
		slices.Sort(versionTimes)
		for _, waiting := range mergeWaitingIntervals(releases, run.Runner, getWaitStart) {
			index, _ := slices.BinarySearch(versionTimes, waiting.Start)
			for start := waiting.Start; start < waiting.End; start, index = versionTimes[index], index+1 {
				if end := min(versionTimes[index], waiting.End); end-start > longest.End-longest.Start {
					longest = history.Interval{Start: start, End: end}
				}
			}
		}
	}
	return longest
}

func mergeWaitingIntervals(
	releases []*release,
	runner int,
	getWaitStart func(*release) time.Duration,
) (merged []history.Interval) {
	byWaitStart := func(a, b *release) int { return cmp.Compare(getWaitStart(a), getWaitStart(b)) }
	for _, r := range slices.SortedFunc(slices.Values(releases), byWaitStart) {
		switch last := len(merged) - 1; {
		case r.runner != runner || r.acknowledgedTime == infinity || r.finalTime <= getWaitStart(r):
		case last >= 0 && getWaitStart(r) <= merged[last].End:
			merged[last].End = max(merged[last].End, r.finalTime)
		default:
			merged = append(merged, history.Interval{Start: getWaitStart(r), End: r.finalTime})
		}
	}
	return merged
}
