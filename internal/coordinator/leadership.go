package coordinator

import (
	"context"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/leader"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// leadership is one term in which this coordinator leads.
type leadership struct {
	*leader.State
	term    uint64
	tickets leader.TicketQueue
	uploads ledger.UploadFilter
	// ctx ends with the leadership.
	ctx  context.Context
	stop context.CancelFunc
}

// followLeadership keeps s.leadership set exactly while this replica leads.
func (s *Server) followLeadership(ctx context.Context) {
	var members []protocol.Node
	for {
		status, changed := s.replica.GetStatus()
		if !slices.Equal(members, status.Members) {
			members = status.Members
			s.invalidateDirectory()
		}
		if old := s.leadership.Load(); old != nil && (!status.IsLeader || status.Term != old.term) {
			s.leadership.Store(nil)
			old.stop()
		}
		if status.IsLeader && s.leadership.Load() == nil {
			s.startLeadership(ctx, status.Term)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) startLeadership(ctx context.Context, term uint64) {
	current := &leadership{State: leader.NewState(func() { s.changes.notify(topicPanels) }), term: term}
	current.ctx, current.stop = context.WithCancel(ctx)
	pendingCount := current.LoadPanels(func() []panel.State {
		// Publishing the state before the read means that every later result reaches it.
		s.leadership.Store(current)
		return readLocal(s, ledger.ListPanels)
	})
	slog.Info("leading", "name", s.client.Identity.Name, "term", term, "pending_count", pendingCount)
	s.background.Go(func() { s.upgradeLedger(current.ctx) })
	s.background.Go(func() { s.finishRemovals(current.ctx) })
	s.background.Go(func() { s.cancelStalledCalibrations(current) })
	sealer := tiles.Sealer{
		Policy: s.SealPolicy, Store: s.tiles, ViewLedger: s.replica.View,
		Propose: s.proposeSeal, ProposeReplacement: s.proposeTileReplacement,
	}
	s.background.Go(func() { sealer.Run(current.ctx) })
}

// getLeadership returns the leadership if this replica believes that it leads.
func (s *Server) getLeadership() (*leadership, error) {
	if current := s.leadership.Load(); current != nil {
		return current, nil
	}
	return nil, s.newNotLeaderError()
}

// confirmLeadership is getLeadership, after which local reads are linearizable.
func (s *Server) confirmLeadership(ctx context.Context) (*leadership, error) {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	return s.getLeadership()
}
