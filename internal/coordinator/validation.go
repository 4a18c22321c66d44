package coordinator

import (
	"cmp"
	"context"
	"time"

	"cirrus.example/cirrus/internal/ledger"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	// ticketLifetime also absorbs the clock skew between the leader and a storage node.
	ticketLifetime = time.Hour
	// maxAssignmentCount bounds both the assignments that a poll lists and those that it returns.
	maxAssignmentCount = 1024
)

func init() {
	addRoutes(func(s *Server) {
		rpc.Handle(s.router, protocol.PollAssignments, s.pollAssignments)
		rpc.Handle(s.router, protocol.SubmitScore, s.submitScore)
	})
}

func (s *Server) pollAssignments(ctx context.Context, peer protocol.Peer, request protocol.PollRequest) ([]protocol.Assignment, error) {
	if request.MaxCount < 0 || max(request.MaxCount, len(request.ActiveSequences)) > maxAssignmentCount {
		return nil, protocol.NewError(protocol.CodeInvalid, "max_count and the length of active_sequences must be 0 to %d", maxAssignmentCount)
	}
	driver, err := s.getDriver()
	if err != nil {
		return nil, err
	}
	// Only the start of a poll is a contact: the connection of a paused process stays open.
	driver.useScheduler(func(scheduler *panel.Scheduler, now time.Time) { scheduler.RecordContact(peer.Name, now) })
	var states []panel.Assignment
	err = driver.assignments.waitUntil(ctx, driver, peer.Name, func() bool {
		driver.useScheduler(func(scheduler *panel.Scheduler, _ time.Time) { states = scheduler.ListAssignments(peer.Name, request) })
		return len(states) > 0
	})
	if err := s.finishPoll(ctx, peer, err); err != nil {
		return nil, err
	}
	assignments := make([]protocol.Assignment, len(states))
	for index, state := range states {
		assignments[index] = protocol.Assignment{
			Sequence: state.Sequence, Table: state.Manifest.Table, Publisher: state.Manifest.Site,
			ContentDigest: state.Manifest.ContentDigest, FileDigest: state.FileDigest, FileSize: state.FileSize,
			Source:     s.loadDirectory().storageAddresses[state.Source],
			Ticket:     s.exchangeKey.IssueTicket(peer.Name, state.FileDigest.String(), time.Now().Add(ticketLifetime)),
			DeferralMs: time.Until(state.Priority).Milliseconds(),
		}
	}
	return assignments, nil
}

// submitScore acknowledges a failing score only once it is committed.
func (s *Server) submitScore(ctx context.Context, peer protocol.Peer, signed protocol.Signed[protocol.Score]) (empty protocol.Empty, err error) {
	if signed.Statement.Validator != peer.Name {
		return empty, protocol.NewError(protocol.CodeForbidden, "%s cannot submit the score of %.80q", peer.Name, signed.Statement.Validator)
	}
	driver, err := s.getDriver()
	if err != nil {
		return empty, err
	}
	var state *panel.State
	driver.useScheduler(func(scheduler *panel.Scheduler, now time.Time) {
		scheduler.RecordContact(peer.Name, now)
		state, err = scheduler.FindAssignment(peer.Name, signed.Statement.Sequence)
	})
	if state == nil {
		return empty, err
	}
	score, key := protocol.NewScoreRecord(signed), s.loadDirectory().members[peer.Name].SigningKey
	if err := cmp.Or(state.ValidateScore(score), ledger.VerifyScore(state.RestoreScore(score), key)); err != nil {
		return empty, err
	}
	var committed chan struct{}
	driver.useScheduler(func(scheduler *panel.Scheduler, now time.Time) {
		scheduler.AddScore(state.Sequence, score, now)
		committed = driver.commits[state.Sequence]
	})
	if committed == nil || state.IsPassing(score) {
		return empty, nil
	}
	select {
	case <-committed:
		return empty, nil
	case <-driver.ctx.Done():
	case <-ctx.Done():
	}
	return empty, protocol.NewError(protocol.CodeOutcomeUnknown, "the score for release %d may not have been committed", state.Sequence)
}
