package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/ledger"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const commitRetryInterval = 50 * time.Millisecond

// driver runs the panels for one term of leadership. It connects a panel.Scheduler to the
// clock, the long polls and the replicated log.
type driver struct {
	server *Server
	term   uint64
	// ctx ends with the leadership.
	ctx  context.Context
	stop context.CancelFunc
	// assignments wakes the long polls of a validator.
	assignments notifier[string]

	mutex     sync.Mutex
	scheduler *panel.Scheduler
	// commits holds, by sequence, a channel that closes once the newest scores are committed.
	commits map[uint64]chan struct{}
	// latencies holds, by table, the times from registration to verdict.
	latencies map[string]*panel.LatencyWindow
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
	d := &driver{server: s, term: term, commits: map[uint64]chan struct{}{}, latencies: map[string]*panel.LatencyWindow{}}
	d.ctx, d.stop = context.WithCancel(ctx)
	d.scheduler = panel.NewScheduler(panel.Hooks{NotifyValidator: d.assignments.notify, CommitScores: d.startCommit}, time.Now())
	d.useScheduler(func(scheduler *panel.Scheduler, now time.Time) {
		// Publishing the driver before the read means that every later result reaches it.
		s.driver.Store(d)
		states := readLocal(s, ledger.ListPanels)
		for _, state := range states {
			scheduler.UpdatePanel(state, now)
		}
		slog.Info("leading", "name", s.client.Identity.Name, "term", term, "pending_count", len(states))
	})
	s.background.Go(func() { s.upgradeLedger(d.ctx) })
	go func() {
		for rpc.Sleep(d.ctx, panel.TickInterval) == nil {
			d.useScheduler((*panel.Scheduler).CheckTimeouts)
		}
	}()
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

// useScheduler calls use with the driver's mutex held.
func (d *driver) useScheduler(use func(scheduler *panel.Scheduler, now time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	use(d.scheduler, time.Now())
}

func (d *driver) handleResult(result *ledger.Result) {
	d.useScheduler(func(scheduler *panel.Scheduler, now time.Time) {
		for _, state := range result.Panels {
			scheduler.UpdatePanel(state, now)
		}
		for _, release := range result.Decided {
			scheduler.ClosePanel(release.Sequence, now)
			if !release.IsCalibration {
				d.getLatencies(release.Table).AddSample(max(0, now.Sub(time.UnixMilli(release.TimeMs))))
			}
		}
	})
}

func (d *driver) getLatencies(table string) *panel.LatencyWindow {
	if d.latencies[table] == nil {
		d.latencies[table] = new(panel.LatencyWindow)
	}
	return d.latencies[table]
}

// startCommit proposes scores in the background. The scheduler calls it with the mutex held.
func (d *driver) startCommit(scores protocol.ScoreSet) {
	committed := make(chan struct{})
	d.commits[scores.Sequence] = committed
	go func() {
		if d.commitScores(scores) != nil {
			return
		}
		close(committed)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.commits[scores.Sequence] == committed {
			delete(d.commits, scores.Sequence)
		}
	}()
}

// commitScores retries for as long as the leadership lasts.
func (d *driver) commitScores(scores protocol.ScoreSet) error {
	for {
		_, err := proposeCommand(d.ctx, d.server, d.server.client.Identity.Peer, ledger.RecordScores(scores))
		if err == nil {
			return nil
		}
		if !protocol.IsTransient(err) && protocol.GetCode(err) != protocol.CodeOverloaded {
			slog.Error("the ledger refused verified scores", "sequence", scores.Sequence, "error", err)
			return err
		}
		if err := rpc.Sleep(d.ctx, commitRetryInterval); err != nil {
			return err
		}
	}
}
