// Package leader holds what a coordinator keeps in memory for one term of leadership: the pending releases, their
// leases and their backlog. A new leader rebuilds it from the ledger.
package leader

import (
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
)

// State is safe for concurrent use.
type State struct {
	// onOrphan reports a pending panel without a lease. It must not block.
	onOrphan func()

	mutex sync.Mutex
	// pending is keyed by sequence.
	pending      map[uint64]*pendingRelease
	verdictWaits map[releaseKey]*VerdictWait
	// reservations counts the attempts of each release that wait for their commit.
	reservations map[releaseKey]int
	backlog      *scheduler.Backlog
	// siteContacts holds the last time at which a storage node reported each site's stream.
	siteContacts map[string]time.Time
	// firstClaimTime is when a storage node first reported its sites in this term, or zero.
	firstClaimTime time.Time
	// claims is keyed by storage node.
	claims map[string]claimHistory
	// latencies holds, by table, the times from registration to verdict.
	latencies map[string]*scheduler.LatencyWindow
}

// NewState returns a state without releases.
func NewState(onOrphan func()) *State {
	return &State{
		onOrphan: onOrphan, pending: map[uint64]*pendingRelease{}, backlog: scheduler.NewBacklog(),
		claims: map[string]claimHistory{}, verdictWaits: map[releaseKey]*VerdictWait{},
		reservations: map[releaseKey]int{},
		siteContacts: map[string]time.Time{}, latencies: map[string]*scheduler.LatencyWindow{},
	}
}

// LoadPanels adds the pending releases that listPanels reads. Every other method waits meanwhile.
func (s *State) LoadPanels(listPanels func() []panel.State) (pendingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leaseEnd := time.Now().Add(leaseDuration)
	for _, state := range listPanels() {
		s.addPending(&state, leaseEnd)
	}
	return len(s.pending)
}

func (s *State) addPending(state *panel.State, leaseEnd time.Time) {
	if s.pending[state.Sequence] == nil {
		site := state.Manifest.Site
		s.pending[state.Sequence] = &pendingRelease{
			site: site, timeMs: state.TimeMs, contentDigest: state.Manifest.ContentDigest,
			holder: state.Source, leaseEnd: leaseEnd, isCalibration: state.Manifest.IsCalibration,
		}
		s.endReservation(releaseKey{site, state.Manifest.ReleaseID})
		s.backlog.AddRelease(site)
		s.addVerdictWait(state)
	}
	s.pending[state.Sequence].scores = state.Scores
}

// HandleResult follows each applied command that changes panels.
func (s *State) HandleResult(result *ledger.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	leaseEnd := now.Add(leaseDuration)
	// Only a node that registers through a block runs the panel.
	_, isBlock := result.Value.([]ledger.BlockResult)
	for _, state := range result.Panels {
		if !isBlock {
			state.Source = ""
			s.onOrphan()
		}
		s.addPending(&state, leaseEnd)
	}
	for _, release := range result.Decided {
		latency := max(0, now.Sub(time.UnixMilli(release.TimeMs)))
		if s.pending[release.Sequence] != nil {
			delete(s.pending, release.Sequence)
			s.backlog.RemoveRelease(release.Site, latency)
			s.finishVerdictWait(release)
		}
		if !release.IsCalibration {
			s.getLatencies(release.Table).AddSample(latency)
		}
	}
}

// CheckBacklog refuses a release of site while too many wait.
func (s *State) CheckBacklog(site string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlog.CheckRelease(site, time.Now())
}

func (s *State) getLatencies(table string) *scheduler.LatencyWindow {
	if s.latencies[table] == nil {
		s.latencies[table] = new(scheduler.LatencyWindow)
	}
	return s.latencies[table]
}

// PrepareScores sets the ContentDigest of each entry with scores for a pending release. It also deletes the scores
// of validators that have a committed one, which every replica would store and verify, and then ignore.
func (s *State) PrepareScores(entries ledger.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, entry := range entries {
		if entry.Scores == nil {
			continue
		}
		if release := s.pending[entry.Scores.Sequence]; release != nil {
			entries[index].ContentDigest = &release.contentDigest
			committed := panel.State{Scores: release.scores}
			entry.Scores.Scores = slices.DeleteFunc(entry.Scores.Scores, func(score protocol.ScoreRecord) bool {
				return committed.HasScore(score.Validator)
			})
		}
	}
}

// AddStatus completes status with what only the leader knows.
func (s *State) AddStatus(status *protocol.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	status.TimeMs = now.UnixMilli()
	status.PendingCount = len(s.pending)
	status.IsAwaitingSiteReports = s.firstClaimTime.IsZero() || now.Sub(s.firstClaimTime) < scheduler.OfflineTimeout
	for _, release := range s.pending {
		status.OldestPendingAgeMs = max(status.OldestPendingAgeMs, status.TimeMs-release.timeMs)
	}
	for index, site := range status.Sites {
		status.Sites[index].PendingCount = s.backlog.GetSiteCount(site.Name)
		status.Sites[index].IsOnline = now.Sub(s.siteContacts[site.Name]) <= scheduler.OfflineTimeout
	}
	for index, table := range status.Tables {
		status.Tables[index].VerdictLatency = summarizeLatencies(s.getLatencies(table.Name))
	}
}

func summarizeLatencies(window *scheduler.LatencyWindow) protocol.LatencySummary {
	return protocol.LatencySummary{
		SampleCount: window.GetSampleCount(),
		P50Ms:       window.GetQuantile(0.5).Milliseconds(),
		P99Ms:       window.GetQuantile(0.99).Milliseconds(),
		MaxMs:       window.GetQuantile(1).Milliseconds(),
	}
}
