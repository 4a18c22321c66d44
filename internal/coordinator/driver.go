package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/coordinator/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
)

// driver holds the leader's volatile state for one term of leadership.
type driver struct {
	server *Server
	term   uint64
	// ctx ends with the leadership.
	ctx  context.Context
	stop context.CancelFunc

	mutex sync.Mutex
	// pending is keyed by sequence.
	pending      map[uint64]*pendingRelease
	verdictWaits map[releaseKey]*verdictWait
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

// followLeadership keeps a driver running exactly while this replica leads.
func (s *Server) followLeadership(ctx context.Context) {
	var members []protocol.Node
	for {
		status, changed := s.replica.GetStatus()
		if !slices.Equal(members, status.Members) {
			members = status.Members
			s.invalidateDirectory()
		}
		if old := s.driver.Load(); old != nil && (!status.IsLeader || status.Term != old.term) {
			s.driver.Store(nil)
			old.stop()
		}
		if status.IsLeader && s.driver.Load() == nil {
			s.startDriver(ctx, status.Term)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) startDriver(ctx context.Context, term uint64) {
	d := &driver{
		server: s, term: term, pending: map[uint64]*pendingRelease{}, backlog: scheduler.NewBacklog(),
		claims: map[string]claimHistory{}, verdictWaits: map[releaseKey]*verdictWait{},
		reservations: map[releaseKey]int{},
		siteContacts: map[string]time.Time{}, latencies: map[string]*scheduler.LatencyWindow{},
	}
	d.ctx, d.stop = context.WithCancel(ctx)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Publishing the driver before the read means that every later result reaches it.
	s.driver.Store(d)
	states := readLocal(s, ledger.ListPanels)
	leaseEnd := time.Now().Add(leaseDuration)
	for _, state := range states {
		d.addPending(&state, leaseEnd)
	}
	slog.Info("leading", "name", s.client.Identity.Name, "term", term, "pending_count", len(states))
	s.background.Go(func() { s.upgradeLedger(d.ctx) })
	s.background.Go(func() { s.finishRemovals(d.ctx) })
	s.startSealers(d.ctx)
}

// getDriver returns the driver if this replica believes that it leads.
func (s *Server) getDriver() (*driver, error) {
	if driver := s.driver.Load(); driver != nil {
		return driver, nil
	}
	return nil, s.newNotLeaderError()
}

// confirmLeadership is getDriver, after which local reads are linearizable.
func (s *Server) confirmLeadership(ctx context.Context) (*driver, error) {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	return s.getDriver()
}

func (d *driver) addPending(state *panel.State, leaseEnd time.Time) {
	if d.pending[state.Sequence] == nil {
		site := state.Manifest.Site
		d.pending[state.Sequence] = &pendingRelease{
			site: site, timeMs: state.TimeMs, contentDigest: state.Manifest.ContentDigest,
			holder: state.Source, leaseEnd: leaseEnd,
		}
		d.endReservation(releaseKey{site, state.Manifest.ReleaseID})
		d.backlog.AddRelease(site)
		d.addVerdictWait(state)
	}
}

func (d *driver) handleResult(result *ledger.Result) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	leaseEnd := now.Add(leaseDuration)
	// Only a node that registers through a block runs the panel.
	_, isBlock := result.Value.([]ledger.BlockResult)
	for _, state := range result.Panels {
		if !isBlock {
			state.Source = ""
			d.server.changes.notify(topicPanels)
		}
		d.addPending(&state, leaseEnd)
	}
	for _, release := range result.Decided {
		latency := max(0, now.Sub(time.UnixMilli(release.TimeMs)))
		if d.pending[release.Sequence] != nil {
			delete(d.pending, release.Sequence)
			d.backlog.RemoveRelease(release.Site, latency)
			d.finishVerdictWait(release)
		}
		if !release.IsCalibration {
			d.getLatencies(release.Table).AddSample(latency)
		}
	}
}

func (d *driver) checkBacklog(site string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.backlog.CheckRelease(site, time.Now())
}

func (d *driver) getLatencies(table string) *scheduler.LatencyWindow {
	if d.latencies[table] == nil {
		d.latencies[table] = new(scheduler.LatencyWindow)
	}
	return d.latencies[table]
}
