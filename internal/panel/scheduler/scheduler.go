// Package scheduler decides when a storage node invites validators and commits their scores, and how
// many pending releases the leader admits. Nothing here is replicated or stored, so any release of
// Cirrus may tune it. The frozen rules are in package panel.
package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// priorityStep defers a release, in validators' queues, for each earlier open panel of its publisher.
// Under overload, only the busiest publishers thus see their backlog age.
const priorityStep = 4 * time.Second

// maxDeferral bounds the time for which later releases can overtake one. It leaves 20 s of the minute
// after which the alliance's status fails. Below 30 s, the busiest publishers delay most others.
const maxDeferral = 40 * time.Second

// stallCommitDelay is how long a panel must be stalled, with no new score, before its passing scores are
// committed. Without a spare, one late answer stalls a panel briefly, which must not cost a ledger command.
const stallCommitDelay = 2 * time.Second

// Scheduler is a storage node's volatile view of the panels that it runs. It decides when to invite the
// next validator and when scores must be committed. It affects latency only: the ledger checks
// everything again, and another node rebuilds it from the ledger.
//
// It has no clock and is not safe for concurrent use.
type Scheduler struct {
	hooks      Hooks
	panels     map[uint64]*openPanel
	validators map[string]*validator
	// panelCounts is keyed by publisher.
	panelCounts map[string]int
	hedges      hedgePolicy
}

// Hooks are the outputs of a Scheduler. They must not block or call it.
type Hooks struct {
	// NotifyValidator reports that the named validator has a new assignment, or one fewer.
	NotifyValidator func(name string)
	// CommitScores asks for scores to be written to the ledger.
	CommitScores func(protocol.ScoreSet)
}

type validator struct {
	lastContact time.Time
	// quietUntil takes the place of an earlier lastContact in the decision to skip the validator.
	quietUntil     time.Time
	isDisconnected bool
	lastAnswer     time.Time
	assignments    map[uint64]*openPanel
}

// Assignment is a release that validators should score. It is immutable, and has no scores.
type Assignment struct {
	panel.State
	// Summary is nil if the validators must score the file.
	Summary []byte
}

type openPanel struct {
	panel.State
	assignment *Assignment
	rules      panel.Rules
	tally      panel.Tally
	// order is a prefix of the validator order, at least as long as invitations.
	order       []string
	invitations []invitation
	workload    *workload
	openTime    time.Time
	// priority orders a validator's assignments, earliest first.
	priority time.Time
	// isDecided is set while the deciding scores are being committed.
	isDecided bool
	// isStalled is set while every validator is invited, and too few are expected to answer.
	isStalled bool
	// hasUnsubmittedScores is set if AddScore has counted a score since the last CommitScores.
	hasUnsubmittedScores bool
	// progressTime is the time of the last new score, or of the last tick at which isStalled was false.
	progressTime time.Time
}

type invitation struct {
	validator *validator
	time      time.Time
	// sendTime is zero while the assignment waits at the node.
	sendTime                          time.Time
	isAnswered, isOverdue, isReplaced bool
}

// NewScheduler returns a scheduler with no panels, which presumes every validator online.
func NewScheduler(hooks Hooks, now time.Time) *Scheduler {
	return &Scheduler{
		hooks: hooks, hedges: newHedgePolicy(now),
		panels: map[uint64]*openPanel{}, validators: map[string]*validator{}, panelCounts: map[string]int{},
	}
}

func (s *Scheduler) getValidator(name string) *validator {
	if s.validators[name] == nil {
		s.validators[name] = &validator{assignments: map[uint64]*openPanel{}}
	}
	return s.validators[name]
}

// UpdatePanel opens a panel from its committed state, or merges that state into an open one.
// Only the summary of the opening call is used.
func (s *Scheduler) UpdatePanel(committed panel.State, summary []byte, now time.Time) {
	p := s.panels[committed.Sequence]
	// A restored ledger can give the sequence to another release.
	if p == nil || p.Seed != committed.Seed {
		s.ClosePanel(committed.Sequence)
		p = s.addPanel(committed, summary, now)
	}
	oldTally := p.tally
	for p.InvitedCount < committed.InvitedCount {
		s.inviteNext(p, now)
	}
	for _, score := range committed.Scores {
		if invited := p.findInvitation(score.Validator); !invited.isAnswered {
			p.recordAnswer(invited, score)
		} else {
			p.replaceScore(score)
		}
	}
	if !p.isDecided || p.tally != oldTally {
		s.evaluatePanel(p, false, now)
	}
}

func (s *Scheduler) addPanel(state panel.State, summary []byte, now time.Time) *openPanel {
	state.InvitedCount = 0
	state.Scores = nil
	p := &openPanel{
		State: state, assignment: &Assignment{state, summary}, rules: state.GetRules(), openTime: now,
		workload: s.hedges.getWorkload(workloadKey{state.Manifest.Table, state.Manifest.IsCalibration, summary != nil}),
		priority: now.Add(min(maxDeferral, priorityStep*time.Duration(s.panelCounts[state.Manifest.Site]))),
	}
	s.panels[p.Sequence] = p
	s.panelCounts[p.Manifest.Site]++
	return p
}

// HasPanel reports whether the panel of a release is open.
func (s *Scheduler) HasPanel(sequence uint64) bool { return s.panels[sequence] != nil }

// IsIdle reports that no panel is open, so that CheckTimeouts needs only one call in IdleTickInterval.
func (s *Scheduler) IsIdle() bool { return len(s.panels) == 0 }

// ListPanels returns the sequences of the open panels.
func (s *Scheduler) ListPanels() (running, stalled []uint64) {
	for sequence, p := range s.panels {
		if p.isStalled && !p.isDecided {
			stalled = append(stalled, sequence)
		} else {
			running = append(running, sequence)
		}
	}
	return running, stalled
}

// ListRequiredFiles returns the files of the open panels that have no summary.
func (s *Scheduler) ListRequiredFiles() (fileDigests []digest.Digest) {
	for _, p := range s.panels {
		if p.assignment.Summary == nil {
			fileDigests = append(fileDigests, p.FileDigest)
		}
	}
	return fileDigests
}

// FindAssignment returns the assignment of a release that the named validator has not answered, or nil.
func (s *Scheduler) FindAssignment(name string, sequence uint64) *Assignment {
	if p := s.getValidator(name).assignments[sequence]; p != nil {
		return p.assignment
	}
	return nil
}

// ClosePanel forgets a release.
func (s *Scheduler) ClosePanel(sequence uint64) {
	p := s.panels[sequence]
	if p == nil {
		return
	}
	for index, invited := range p.invitations {
		if !invited.isAnswered {
			delete(invited.validator.assignments, sequence)
			s.hooks.NotifyValidator(p.order[index])
		}
	}
	s.panelCounts[p.Manifest.Site]--
	delete(s.panels, sequence)
}

// CheckTimeouts hedges late validators, by inviting the next ones, and commits the scores of stalled panels.
// Call it every TickInterval.
func (s *Scheduler) CheckTimeouts(now time.Time) {
	s.hedges.advanceClock(now)
	// The oldest panels get the hedges first.
	for _, sequence := range slices.Sorted(maps.Keys(s.panels)) {
		if p := s.panels[sequence]; !p.isDecided {
			s.fillPanel(p, now)
			s.commitStalledScores(p, now)
		}
	}
}

// commitStalledScores lets the ledger merge the scores of nodes that reach a quorum only together.
func (s *Scheduler) commitStalledScores(p *openPanel, now time.Time) {
	if !p.isStalled {
		p.progressTime = now
	} else if p.hasUnsubmittedScores && now.Sub(p.progressTime) >= stallCommitDelay {
		s.commitScores(p)
	}
}

// TakeAssignment returns the release that the named validator should score next, other than those whose
// sequences isExcluded, or nil. Its timeout starts now.
func (s *Scheduler) TakeAssignment(name string, isExcluded func(sequence uint64) bool, now time.Time) *Assignment {
	var first *openPanel
	for sequence, p := range s.getValidator(name).assignments {
		if (first == nil || comparePriority(p, first) < 0) && !p.isDecided && !isExcluded(sequence) {
			first = p
		}
	}
	if first == nil {
		return nil
	}
	if invited := first.findInvitation(name); invited.sendTime.IsZero() {
		invited.sendTime = now
	}
	return first.assignment
}

func comparePriority(a, b *openPanel) int {
	return cmp.Or(a.priority.Compare(b.priority), cmp.Compare(a.Sequence, b.Sequence))
}

// NeedsScore reports whether the panel of assignment is open, and the named validator has not answered.
func (s *Scheduler) NeedsScore(name string, assignment *Assignment) bool {
	return s.FindAssignment(name, assignment.Sequence) == assignment
}

// RecordContact notes that the named validator is online.
func (s *Scheduler) RecordContact(name string, now time.Time) {
	s.getValidator(name).lastContact = now
	s.getValidator(name).isDisconnected = false
}

// AllowSilence notes that the named validator has to send nothing before endTime.
func (s *Scheduler) AllowSilence(name string, endTime time.Time) {
	s.getValidator(name).quietUntil = endTime
}

// RecordDisconnect notes that the named validator is offline until its next contact.
func (s *Scheduler) RecordDisconnect(name string) { s.getValidator(name).isDisconnected = true }

// IsOnline reports whether the named validator has recently sent anything.
func (s *Scheduler) IsOnline(name string, now time.Time) bool {
	return now.Sub(s.getValidator(name).lastContact) <= OfflineTimeout
}

// AddScore counts a verified score. It ignores one that is late, repeated or not invited.
func (s *Scheduler) AddScore(sequence uint64, score protocol.ScoreRecord, now time.Time) {
	p := s.panels[sequence]
	if p == nil || p.isDecided {
		return
	}
	if invited := p.findInvitation(score.Validator); invited != nil && !invited.isAnswered {
		s.hedges.recordAnswer(p.workload, invited, now)
		p.recordAnswer(invited, score)
		p.hasUnsubmittedScores, p.progressTime = true, now
		s.evaluatePanel(p, !p.IsPassing(score), now)
	}
}

// evaluatePanel commits the scores if they decide the panel, or if a failure of this node must not forget
// them. A lost passing score is merely requested again.
func (s *Scheduler) evaluatePanel(p *openPanel, hasNewFailure bool, now time.Time) {
	p.isDecided = p.rules.CountMissingScores(p.tally) == 0
	if !p.isDecided {
		s.fillPanel(p, now)
	}
	if p.isDecided || hasNewFailure {
		s.commitScores(p)
	}
}

func (s *Scheduler) commitScores(p *openPanel) {
	p.hasUnsubmittedScores = false
	s.hooks.CommitScores(
		protocol.ScoreSet{Sequence: p.Sequence, InvitedCount: p.InvitedCount, Scores: slices.Clone(p.Scores)},
	)
}

// fillPanel invites validators until the expected answers can decide the panel. A validator
// known to be away is invited all the same, so that skipping it raises the quorum.
func (s *Scheduler) fillPanel(p *openPanel, now time.Time) {
	expectedCount := 0
	for index := 0; index < p.InvitedCount || p.rules.NeedsInvitation(p.tally, expectedCount); index++ {
		if index == p.InvitedCount {
			s.inviteNext(p, now)
		}
		if s.hedges.expectsAnswer(p.workload, &p.invitations[index], now) {
			expectedCount++
		}
	}
	p.isStalled = expectedCount < p.rules.CountMissingScores(p.tally)
}

func (s *Scheduler) inviteNext(p *openPanel, now time.Time) {
	if p.InvitedCount == len(p.order) {
		p.order = p.ListValidators(2 * max(panel.MinScoreCount, p.InvitedCount))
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

// replaceScore adopts the score that the ledger counts. Its validator may have sent this node another.
func (p *openPanel) replaceScore(committed protocol.ScoreRecord) {
	p.tally = panel.Tally{InvitedCount: p.InvitedCount}
	for index, score := range p.Scores {
		if score.Validator == committed.Validator {
			p.Scores[index] = committed
		}
		p.tally.AddScore(p.IsPassing(p.Scores[index]))
	}
}

func (p *openPanel) recordAnswer(invited *invitation, score protocol.ScoreRecord) {
	invited.isAnswered = true
	delete(invited.validator.assignments, p.Sequence)
	p.Scores = append(p.Scores, score)
	p.tally.AddScore(p.IsPassing(score))
}
