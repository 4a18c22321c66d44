package panel

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/fairshare"
	"cirrus.example/cirrus/internal/protocol"
)

// Scheduler is the leader's volatile view of the pending panels. It decides when to invite the
// next validator and when scores must be committed. It affects latency only: the ledger checks
// everything again, and a new leader rebuilds it from the ledger.
//
// It has no clock and is not safe for concurrent use.
type Scheduler struct {
	hooks      Hooks
	panels     map[uint64]*openPanel
	validators map[string]*validator
	// backlogs holds each publisher's panels, oldest first.
	backlogs map[string][]*openPanel
	spares   sparePolicy
	capacity capacityController
	shares   *fairshare.Tracker
	// arrivals holds the admitted uploads that are not yet registered, oldest first.
	arrivals []arrival
}

// Hooks are the outputs of a Scheduler. They must not block or call it.
type Hooks struct {
	// NotifyValidator reports that the named validator has a new assignment.
	NotifyValidator func(name string)
	// CommitScores asks for scores to be written to the ledger.
	CommitScores func(protocol.ScoreSet)
}

type validator struct {
	lastContact time.Time
	assignments map[uint64]*openPanel
}

type openPanel struct {
	State
	rules Rules
	tally Tally
	// order is a prefix of the validator order, at least as long as invitations.
	order       []string
	invitations []invitation
	workload    *workload
	openTime    time.Time
	// priority orders a validator's assignments, earliest first.
	priority time.Time
	// isDecided is set while the deciding scores are being committed.
	isDecided bool
}

type invitation struct {
	validator                         *validator
	time                              time.Time
	isAnswered, isOverdue, isReplaced bool
}

// NewScheduler returns a scheduler with no panels, which presumes every validator online.
func NewScheduler(hooks Hooks, now time.Time) *Scheduler {
	return &Scheduler{
		hooks: hooks, spares: newSparePolicy(now), capacity: newCapacityController(), shares: fairshare.NewTracker(),
		panels: map[uint64]*openPanel{}, validators: map[string]*validator{}, backlogs: map[string][]*openPanel{},
	}
}

func (s *Scheduler) getValidator(name string) *validator {
	if s.validators[name] == nil {
		s.validators[name] = &validator{assignments: map[uint64]*openPanel{}}
	}
	return s.validators[name]
}

// UpdatePanel opens a panel from its committed state, or merges that state into an open one.
func (s *Scheduler) UpdatePanel(committed State, now time.Time) {
	p := s.panels[committed.Sequence]
	if p == nil {
		p = &openPanel{State: committed, rules: committed.GetRules(), workload: s.spares.getWorkload(&committed.Manifest), openTime: now}
		p.InvitedCount, p.Scores = 0, nil
		s.panels[p.Sequence] = p
		s.addToBacklog(p)
	}
	oldTally := p.tally
	for p.InvitedCount < committed.InvitedCount {
		s.inviteNext(p, now)
	}
	for _, score := range committed.Scores {
		if invited := p.findInvitation(score.Validator); !invited.isAnswered {
			p.recordAnswer(invited, score)
		}
	}
	if !p.isDecided || p.tally != oldTally {
		s.evaluatePanel(p, false, now)
	}
}

// ClosePanel forgets a release whose verdict is committed.
func (s *Scheduler) ClosePanel(sequence uint64, now time.Time) {
	if p := s.panels[sequence]; p != nil {
		for _, invited := range p.invitations {
			delete(invited.validator.assignments, sequence)
		}
		s.removeFromBacklog(p, now)
		delete(s.panels, sequence)
	}
}

// CheckTimeouts invites spares for late validators. Call it every TickInterval.
func (s *Scheduler) CheckTimeouts(now time.Time) {
	s.spares.advanceClock(now)
	// The oldest panels get the spares first.
	for _, sequence := range slices.Sorted(maps.Keys(s.panels)) {
		if p := s.panels[sequence]; !p.isDecided {
			s.fillPanel(p, now)
		}
	}
}

// Assignment is a release that a validator should score.
type Assignment struct {
	State
	// Priority orders a validator's assignments, earliest first.
	Priority time.Time
}

// ListAssignments returns the releases that the named validator should score next.
func (s *Scheduler) ListAssignments(name string, request protocol.PollRequest) []Assignment {
	var open []*openPanel
	for sequence, p := range s.getValidator(name).assignments {
		if !p.isDecided && !slices.Contains(request.ActiveSequences, sequence) {
			open = append(open, p)
		}
	}
	slices.SortFunc(open, func(a, b *openPanel) int {
		return cmp.Or(a.priority.Compare(b.priority), cmp.Compare(a.Sequence, b.Sequence))
	})
	assignments := make([]Assignment, min(len(open), max(0, request.MaxCount)))
	for index := range assignments {
		assignments[index] = Assignment{open[index].State, open[index].priority}
	}
	return assignments
}

// RecordContact notes that the named validator is online.
func (s *Scheduler) RecordContact(name string, now time.Time) { s.getValidator(name).lastContact = now }

// IsOnline reports whether the named validator has recently polled or answered.
func (s *Scheduler) IsOnline(name string, now time.Time) bool {
	return now.Sub(s.getValidator(name).lastContact) <= OfflineTimeout
}

// FindAssignment returns the release that the named validator was invited to score, nil if that
// release is not pending, or an error if the validator is not invited.
func (s *Scheduler) FindAssignment(name string, sequence uint64) (*State, error) {
	p := s.panels[sequence]
	if p == nil {
		return nil, nil
	}
	if p.findInvitation(name) == nil {
		return nil, newUninvitedError(name, sequence)
	}
	state := p.State
	return &state, nil
}

// AddScore counts a verified score. It ignores one that is late, repeated or not invited.
func (s *Scheduler) AddScore(sequence uint64, score protocol.ScoreRecord, now time.Time) {
	p := s.panels[sequence]
	if p == nil || p.isDecided {
		return
	}
	if invited := p.findInvitation(score.Validator); invited != nil && !invited.isAnswered {
		s.spares.recordAnswer(p.workload, invited, now)
		p.recordAnswer(invited, score)
		s.evaluatePanel(p, !p.IsPassing(score), now)
	}
}

// evaluatePanel commits the scores if they decide the panel, or if a failover must not forget
// them. A lost passing score is merely requested again.
func (s *Scheduler) evaluatePanel(p *openPanel, hasNewFailure bool, now time.Time) {
	if p.isDecided = p.rules.CountMissingScores(p.tally) == 0; !p.isDecided {
		s.fillPanel(p, now)
	}
	if p.isDecided || hasNewFailure {
		s.hooks.CommitScores(protocol.ScoreSet{Sequence: p.Sequence, InvitedCount: p.InvitedCount, Scores: slices.Clone(p.Scores)})
	}
}

// fillPanel invites validators until the expected answers can decide the panel. A validator
// known to be away is invited all the same, so that skipping it raises the quorum.
func (s *Scheduler) fillPanel(p *openPanel, now time.Time) {
	expectedCount := 0
	for index := 0; index < p.InvitedCount || p.rules.NeedsInvitation(p.tally, expectedCount); index++ {
		if index == p.InvitedCount {
			s.inviteNext(p, now)
		}
		if s.spares.expectsAnswer(p.workload, &p.invitations[index], now) {
			expectedCount++
		}
	}
}

func (s *Scheduler) inviteNext(p *openPanel, now time.Time) {
	if p.InvitedCount == len(p.order) {
		p.order = p.ListValidators(2 * max(MinScoreCount, p.InvitedCount))
	}
	name := p.order[p.InvitedCount]
	p.InvitedCount++
	p.tally.InvitedCount++
	p.invitations = append(p.invitations, invitation{validator: s.getValidator(name), time: now})
	s.getValidator(name).assignments[p.Sequence] = p
	s.hooks.NotifyValidator(name)
}

func (p *openPanel) findInvitation(name string) *invitation {
	if index := slices.Index(p.order[:p.InvitedCount], name); index >= 0 {
		return &p.invitations[index]
	}
	return nil
}

func (p *openPanel) recordAnswer(invited *invitation, score protocol.ScoreRecord) {
	invited.isAnswered = true
	delete(invited.validator.assignments, p.Sequence)
	p.Scores = append(p.Scores, score)
	p.tally.AddScore(p.IsPassing(score))
}
