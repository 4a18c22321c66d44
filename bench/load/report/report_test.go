package report

import (
	"encoding/json"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/protocol"
)

type fixture struct {
	*history.History
	schedule []workload.ScheduledPublish
}

// newFixture schedules 100 publishes in 10 minutes, and records none of them.
func newFixture(t *testing.T) fixture {
	w, err := workload.Parse([]byte(`{"duration_s": 600, "cluster": {"coordinators": 1, "storage_nodes": 1, "sites": 6},
		"publish": {"phases": [{"at_s": 0, "batches_per_minute": 20}, {"at_s": 300, "batches_per_minute": 0}]}}`))
	require.NoError(t, err)
	f := fixture{
		&history.History{Runs: []history.Run{{Workload: w, RunnerCount: 1, Directory: new(protocol.Directory)}}},
		w.BuildSchedule(),
	}
	for index := range w.Cluster.SiteCount {
		f.Sites = append(f.Sites, history.Site{Name: strconv.Itoa(index), Index: index})
	}
	return f
}

// recordPublish records an attempt that starts 40 ms late and returns 10 ms later.
func (f fixture) recordPublish(index int, code protocol.Code) history.ReleaseKey {
	scheduled := f.schedule[index]
	publish := history.Publish{
		Interval: history.Interval{
			Start: scheduled.Time + 40*time.Millisecond,
			End:   scheduled.Time + 50*time.Millisecond,
		},
		ReleaseKey: history.ReleaseKey{
			Site:      strconv.Itoa(scheduled.SiteIndex),
			ReleaseID: f.Runs[0].FormatReleaseID(index),
		},
		Outcome: history.Outcome{Code: code},
	}
	if code == "" {
		publish.Release = &protocol.Release{State: protocol.StatePending}
	}
	f.Publishes = append(f.Publishes, publish)
	return publish.ReleaseKey
}

func (f fixture) recordAcceptance(index int, latency time.Duration) {
	key := f.recordPublish(index, "")
	readableTime := f.schedule[index].Time + latency
	f.Statuses = append(f.Statuses, history.Status{
		Interval: history.Interval{
			Start: readableTime,
			End:   readableTime,
		},
		ReleaseKey: key,
		Release:    &protocol.Release{State: protocol.StateAccepted},
	})
	f.Entries = append(f.Entries, history.Entry{
		Time:  readableTime,
		Entry: protocol.Entry{Index: int64(index), Kind: protocol.EntryBatch, Site: key.Site, ReleaseID: key.ReleaseID},
	})
}

func TestMissingPublishesCountAsInfiniteLatency(t *testing.T) {
	f := newFixture(t)
	f.recordPublish(0, protocol.CodeOverloaded)
	f.recordPublish(1, protocol.CodeOverBudget)
	for index := 3; index < len(f.schedule); index++ {
		f.recordAcceptance(index, 80*time.Millisecond)
	}
	result := Build(f.History, 0)
	require.Equal(t, Counts{Published: 99, Accepted: 97, Refused: 1, Unfinished: 1}, result.Honest)
	require.Equal(t, 1, result.OverBudgetCount)
	require.InDelta(t, 9.7, float64(result.AcceptedPerMinute), 1e-6)
	require.InDelta(t, 19.4, float64(result.Phases[0].AcceptedPerMinute), 1e-6)
	require.Equal(t, Number(40), result.RunnerDelayMs.Max)
	require.Zero(t, result.Phases[1].Honest)

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"labs":{"p50":80,"p90":80,"p99":null,"max":null,"count":99}`)
}

func TestStallExcludesTimeInWhichNothingWaits(t *testing.T) {
	f := newFixture(t)
	f.recordAcceptance(0, 150*time.Millisecond)
	f.recordAcceptance(50, 750*time.Millisecond)
	require.Equal(t, Number(700), Build(f.History, 0).LongestStallMs)
	require.Equal(t, Number(750), Build(f.History, 0).LongestOutageMs)

	f.Entries = append(
		f.Entries,
		history.Entry{Time: f.schedule[50].Time + 250*time.Millisecond, Entry: protocol.Entry{Index: 1}},
	)
	require.Equal(t, Number(500), Build(f.History, 0).LongestStallMs)

	f.recordPublish(99, "")
	require.True(t, math.IsInf(float64(Build(f.History, 0).LongestStallMs), 1))
}

func TestOnlyPublishesDuringTheirSitesFaultAreSetApart(t *testing.T) {
	f := newFixture(t)
	for index := range f.schedule {
		f.recordAcceptance(index, time.Second)
	}
	f.Faults = []history.Fault{{Interval: f.Publishes[7].Interval, Victim: protocol.Peer{Name: f.Publishes[7].Site}}}
	result := Build(f.History, 0)
	require.Equal(t, Counts{Published: 1, Accepted: 1}, result.FaultySites)
	require.Equal(t, 99, result.Honest.Published)
}

// recordTracedAcceptance records a release in which each of the 15 steps takes 10 ms, and the shard writes
// extraDelay more. The clock of its node is clockOffset ahead of the runner's.
func (f fixture) recordTracedAcceptance(index int, node string, clockOffset, extraDelay time.Duration) {
	const stepDuration = 10 * time.Millisecond
	f.recordAcceptance(index, time.Duration(len(steps))*stepDuration+extraDelay)
	publish := &f.Publishes[len(f.Publishes)-1]
	publish.Release.Sequence = uint64(index + 1)
	site := history.Trace{Process: protocol.Peer{Name: publish.Site, Role: protocol.RoleSite}}
	storage := history.Trace{Process: protocol.Peer{Name: node, Role: protocol.RoleStorage}}
	mark := history.Mark{Time: f.schedule[index].Time, Key: publish.ReleaseID}
	for _, current := range steps[:len(steps)-1] {
		mark.Time, mark.Stage = mark.Time+stepDuration, current.end
		switch current.end {
		case trace.Stored:
			mark.Time += extraDelay
		case trace.Registered:
			publish.End = mark.Time + stepDuration
		case trace.Scored:
			mark.Key = strconv.Itoa(index + 1)
		}
		if current.isAtSite && current.end != trace.Arrived {
			site.Marks = append(site.Marks, mark)
		} else {
			storage.Marks = append(
				storage.Marks,
				history.Mark{Time: mark.Time + clockOffset, Stage: mark.Stage, Key: mark.Key},
			)
		}
	}
	f.Traces = append(f.Traces, site, storage)
}

func TestTimeTableCorrectsClocksAndAttributesTheSlowestRelease(t *testing.T) {
	f := newFixture(t)
	f.recordTracedAcceptance(0, "slow", -3*time.Second, time.Second)
	for index := 1; index < len(f.schedule); index++ {
		f.recordTracedAcceptance(index, "fast", 7*time.Second, 0)
	}
	table := Build(f.History, 0).Phases[0].TimeTable
	require.Equal(t, 100, table.TracedCount)
	for _, figures := range table.Steps {
		expectedMean := map[bool]float64{false: 10, true: 20}[figures.Name == "shard_writes"]
		require.InDelta(t, expectedMean, float64(figures.MeanDelayMs), 1e-6, figures.Name)
		// The inspection starts with the encoding.
		require.Equal(t, map[bool]Number{false: 10, true: 30}[figures.Name == "inspection"], figures.DurationMs.P50)
	}
	require.Equal(t, []SlowGroup{{CauseSlowerMachine, "shard_writes", 1, map[string]int{"slow": 1}}}, table.Slowest)

	f.Faults = []history.Fault{{Interval: f.Publishes[0].Interval, Victim: protocol.Peer{Role: protocol.RoleStorage}}}
	require.Equal(t, CauseFault, Build(f.History, 0).Phases[0].TimeTable.Slowest[0].Cause)
}
