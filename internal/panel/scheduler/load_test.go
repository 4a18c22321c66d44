package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// scenario is a load on the Scheduler in simulated time. Publishers follow a Zipf law. Each site
// scores two batches at a time, with log-normal durations.
type scenario struct {
	name                                  string
	siteCount, releasesPerMinute          int
	scoreTime                             time.Duration
	colluderCount, pausedCount, slowCount int
	// slowdown multiplies every score time once the faults start.
	slowdown float64
	// sharedCoreCount, if set, is the number of processors that all sites share.
	sharedCoreCount int
	// warmUp is simulated before the measured minute. Refusals of quiet sites count during it too.
	warmUp time.Duration
}

const (
	simulatedDuration = time.Minute
	faultStart        = 10 * time.Second
	slowSiteDelay     = 500 * time.Millisecond
	scoreSlotCount    = 2
)

type loadResult struct {
	// The quiet sites are the less active half of the publishers.
	latencies, quietLatencies       []time.Duration
	scoreCount, commitCount         int
	refusedCount, quietRefusalCount int
	// maxPendingAge covers the releases that have no verdict at the end, and so no latency.
	maxPendingAge time.Duration
}

type loadSimulation struct {
	scenario
	loadResult
	random    *rand.Rand
	policy    *protocol.Policy
	scheduler *recordingScheduler
	backlog   *Backlog
	elapsed   time.Duration
	timers    map[time.Duration][]func()
	active    [][]uint64
}

func simulateLoad(load scenario, seed uint64) loadResult {
	s := &loadSimulation{
		scenario: load,
		random:   rand.New(rand.NewPCG(seed, 0)),
		policy:   newPolicy(load.siteCount),
		backlog:  NewBacklog(),
		scheduler: newRecordingScheduler(
			startTime,
		),
		timers: map[time.Duration][]func(){},
		active: make([][]uint64, load.siteCount),
	}
	publishers := rand.NewZipf(s.random, 1.1, 1, uint64(load.siteCount-1))
	for ; s.elapsed < load.warmUp+simulatedDuration; s.elapsed += time.Millisecond {
		if s.elapsed == load.warmUp {
			s.loadResult = loadResult{quietRefusalCount: s.quietRefusalCount}
		}
		if s.random.IntN(60_000) < load.releasesPerMinute {
			s.publishRelease(int(publishers.Uint64()))
		}
		s.runMillisecond()
	}
	for _, open := range s.scheduler.panels {
		s.maxPendingAge = max(s.maxPendingAge, s.getTime().Sub(open.openTime))
	}
	return s.loadResult
}

func (s *loadSimulation) getTime() time.Time { return startTime.Add(s.elapsed) }

func (s *loadSimulation) isPaused(site int) bool {
	return s.elapsed >= faultStart && site < s.pausedCount
}

func (s *loadSimulation) publishRelease(site int) {
	if name := s.policy.Validators[site]; s.backlog.CheckRelease(name, s.getTime()) == nil {
		s.backlog.AddRelease(name)
		s.scheduler.UpdatePanel(newTestState(s.policy, name, s.random.Uint64()), nil, s.getTime())
	} else if s.refusedCount++; site >= s.siteCount/2 {
		s.quietRefusalCount++
	}
}

func (s *loadSimulation) runMillisecond() {
	for _, fire := range s.timers[s.elapsed] {
		fire()
	}
	if s.elapsed%TickInterval == 0 {
		s.scheduler.CheckTimeouts(s.getTime())
	}
	for site, name := range s.policy.Validators {
		if s.elapsed%protocol.PingInterval == 0 && !s.isPaused(site) {
			s.scheduler.RecordContact(name, s.getTime())
		}
	}
	for _, name := range s.scheduler.invited {
		s.startScores(slices.Index(s.policy.Validators, name))
	}
	for _, scores := range s.scheduler.commits {
		if open := s.scheduler.panels[scores.Sequence]; open != nil && open.isDecided {
			s.latencies = append(s.latencies, s.getTime().Sub(open.openTime))
			if open.Manifest.Site >= s.policy.Validators[s.siteCount/2] {
				s.quietLatencies = append(s.quietLatencies, s.getTime().Sub(open.openTime))
			}
			s.backlog.RemoveRelease(open.Manifest.Site, s.getTime().Sub(open.openTime))
			s.scheduler.ClosePanel(scores.Sequence)
		}
	}
	s.commitCount += len(s.scheduler.commits)
	s.scheduler.invited = nil
	s.scheduler.commits = nil
}

func (s *loadSimulation) startScores(site int) {
	if s.isPaused(site) {
		return
	}
	name := s.policy.Validators[site]
	isColluder := site >= s.siteCount-s.colluderCount
	isActive := func(sequence uint64) bool { return slices.Contains(s.active[site], sequence) }
	for len(s.active[site]) < max(scoreSlotCount, s.sharedCoreCount) {
		state := s.scheduler.TakeAssignment(name, isActive, s.getTime())
		if state == nil {
			return
		}
		s.active[site] = append(s.active[site], state.Sequence)
		endTime := s.elapsed + time.Millisecond
		if !isColluder {
			s.scoreCount++
			endTime += s.drawScoreTime(site).Round(time.Millisecond)
		}
		s.timers[endTime] = append(s.timers[endTime], func() {
			s.active[site] = slices.DeleteFunc(
				s.active[site],
				func(sequence uint64) bool { return sequence == state.Sequence },
			)
			s.scheduler.AddScore(state.Sequence, newScore(name, !isColluder), s.getTime())
			s.startScores(site)
		})
	}
}

func (s *loadSimulation) drawScoreTime(site int) time.Duration {
	duration := float64(s.scoreTime) * math.Exp(0.3*s.random.NormFloat64())
	if s.sharedCoreCount > 0 {
		duration *= max(1, float64(len(slices.Concat(s.active...)))/float64(s.sharedCoreCount))
	}
	if s.elapsed < faultStart {
		return time.Duration(duration)
	}
	if site < s.pausedCount+s.slowCount {
		// The assignment, the file and the score are each delayed.
		duration += float64(3 * slowSiteDelay)
	}
	return time.Duration(duration * max(1, s.slowdown))
}

func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(latencies))[int(quantile*float64(len(latencies)-1))]
}

func (r loadResult) getScoresPerRelease() float64 {
	return float64(r.scoreCount) / float64(len(r.latencies))
}

var (
	healthyLabs = scenario{name: "healthy", siteCount: 60, releasesPerMinute: 10_000, scoreTime: 20 * time.Millisecond}
	peakLabs    = scenario{
		name:              "peak_labs",
		siteCount:         60,
		releasesPerMinute: 450,
		scoreTime:         20 * time.Millisecond,
		colluderCount:     6,
		pausedCount:       3,
		slowCount:         3,
	}
	peakScans = scenario{
		name:              "peak_scans",
		siteCount:         60,
		releasesPerMinute: 50,
		scoreTime:         200 * time.Millisecond,
		colluderCount:     6,
		pausedCount:       3,
		slowCount:         3,
	}
	allSlow = scenario{
		name:              "all_slow",
		siteCount:         60,
		releasesPerMinute: 2_000,
		scoreTime:         20 * time.Millisecond,
		slowdown:          20,
	}
	overload = scenario{
		name:              "overload",
		siteCount:         60,
		releasesPerMinute: 4_600,
		scoreTime:         500 * time.Millisecond,
		warmUp:            30 * time.Second,
	}
	sharedCores = scenario{
		name:              "shared_cores",
		siteCount:         60,
		releasesPerMinute: 16_000,
		scoreTime:         40 * time.Millisecond,
		sharedCoreCount:   32,
	}
	largeCluster = scenario{
		name:              "600_sites",
		siteCount:         600,
		releasesPerMinute: 10_000,
		scoreTime:         20 * time.Millisecond,
		colluderCount:     60,
		pausedCount:       30,
	}
)

func TestPausedAndSlowSitesDoNotDelayVerdicts(t *testing.T) {
	require.Less(t, getQuantile(simulateLoad(peakLabs, 1).latencies, 0.99), 250*time.Millisecond)
	require.Less(t, getQuantile(simulateLoad(peakScans, 1).latencies, 0.99), 1500*time.Millisecond)
}

func TestUniformSlownessIsNotAmplified(t *testing.T) {
	result := simulateLoad(allSlow, 1)
	require.Less(t, result.getScoresPerRelease(), 6*1.05, "hedges may add 5% to the six scores")
	require.Zero(t, result.refusedCount)
}

func TestOverloadRefusesOnlyBusySites(t *testing.T) {
	result := simulateLoad(overload, 1)
	capacity := overload.releasesPerMinute / 2
	require.Greater(t, len(result.latencies), capacity*9/10)
	require.Positive(t, result.refusedCount)
	require.Zero(t, result.quietRefusalCount)
	require.Less(t, getQuantile(result.quietLatencies, 0.5), 3*overload.scoreTime)
}

func TestOverloadOfSharedProcessorsKeepsQueuesShort(t *testing.T) {
	result := simulateLoad(sharedCores, 1)
	require.Greater(t, len(result.latencies), sharedCores.releasesPerMinute/2*9/10)
	require.Less(t, getQuantile(result.quietLatencies, 0.5), time.Second)
	require.Less(t, getQuantile(result.latencies, 0.5), time.Second, "busy sites are refused, and not delayed")
}

// BenchmarkSimulatedLoad reports simulated latency and work. Each iteration is one seed.
func BenchmarkSimulatedLoad(b *testing.B) {
	for _, load := range []scenario{healthyLabs, peakLabs, peakScans, allSlow, overload, sharedCores, largeCluster} {
		b.Run(load.name, func(b *testing.B) {
			var total loadResult
			for seed := range b.N {
				result := simulateLoad(load, uint64(100+seed))
				total.latencies = append(total.latencies, result.latencies...)
				total.quietLatencies = append(total.quietLatencies, result.quietLatencies...)
				total.scoreCount += result.scoreCount
				total.commitCount += result.commitCount
				total.quietRefusalCount += result.quietRefusalCount
			}
			b.ReportMetric(float64(getQuantile(total.latencies, 0.5).Milliseconds()), "p50-ms")
			b.ReportMetric(float64(getQuantile(total.latencies, 0.99).Milliseconds()), "p99-ms")
			b.ReportMetric(float64(getQuantile(total.quietLatencies, 0.5).Milliseconds()), "quiet-p50-ms")
			b.ReportMetric(float64(total.quietRefusalCount)/float64(b.N), "quiet-refusals")
			b.ReportMetric(total.getScoresPerRelease(), "scores/release")
			b.ReportMetric(float64(total.commitCount)/float64(len(total.latencies)), "commits/release")
			b.ReportMetric(float64(len(total.latencies)/b.N), "releases/min")
		})
	}
}

func TestNoAdmittedReleaseWaitsAMinuteInAnOverload(t *testing.T) {
	result := simulateLoad(overload, 1)
	require.Less(t, slices.Max(result.latencies), time.Minute)
	require.Less(t, result.maxPendingAge, time.Minute)
}
