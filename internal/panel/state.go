package panel

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

// State is a pending release and the scores that it has received.
type State struct {
	*protocol.Submission
	Policy *protocol.Policy
	// Effects is that of the registration event. A storage node's State lacks it.
	Effects []check.Effect
	// Source is the name of the storage node that took the upload.
	Source string
	// TimeMs is the time of the registration, in Unix milliseconds.
	TimeMs       int64
	InvitedCount int
	Scores       []protocol.ScoreRecord
}

// NewState returns the panel that a registration event opens.
func NewState(event *protocol.Event, policy *protocol.Policy) State {
	return State{
		Submission: event.Submission,
		Policy:     policy,
		Effects:    event.Effects,
		Source:     event.Actor,
		TimeMs:     event.TimeMs,
	}
}

// GetRules returns the rules that the release froze.
func (s *State) GetRules() Rules { return NewRules(s.Policy, &s.Manifest) }

// ListValidators returns the first count validators in the release's order.
func (s *State) ListValidators(count int) []string {
	return DrawValidators(s.Seed, s.Policy.Validators, s.Manifest.Site, count)
}

// IsPassing reports whether score is within the frozen thresholds. A calibration cannot fail.
func (s *State) IsPassing(score protocol.ScoreRecord) bool {
	return s.Manifest.IsCalibration || IsPassing(score.Statistics, s.Policy.ReferenceThresholds)
}

// GetExemptions returns the effects that validators expect. A calibration has none, so that thresholds do not
// depend on the order in which sites calibrate.
func (s *State) GetExemptions() []check.Effect {
	if s.Manifest.IsCalibration {
		return nil
	}
	return s.Policy.Exemptions
}

// ComputeCalibration returns the result of a calibration batch whose panel has ended.
func (s *State) ComputeCalibration() protocol.Calibration {
	return protocol.Calibration{
		Reference: s.GetRules().ComputeCalibration(s.Scores), Inspection: s.Inspection, Effects: s.Effects,
	}
}

// ComputeTally counts the scores.
func (s *State) ComputeTally() Tally {
	tally := Tally{InvitedCount: s.InvitedCount}
	for _, score := range s.Scores {
		tally.AddScore(s.IsPassing(score))
	}
	return tally
}

// DecideState returns the verdict that the scores imply, or protocol.StatePending.
func (s *State) DecideState() protocol.ReleaseState {
	return s.GetRules().DecideState(s.ComputeTally())
}

// CanReachVerdict reports whether the validators that have not answered, and are still active, suffice for a
// verdict once the whole roster is invited.
func (s *State) CanReachVerdict(isActive func(validator string) bool) bool {
	missingCount := s.countMissingScoresOfRoster()
	for _, validator := range s.Policy.Validators {
		if missingCount == 0 {
			break
		}
		if validator != s.Manifest.Site && !s.HasScore(validator) && isActive(validator) {
			missingCount--
		}
	}
	return missingCount == 0
}

// CountSpareValidators returns a number of inactive validators up to which CanReachVerdict holds.
func (s *State) CountSpareValidators() int {
	return s.GetRules().ValidatorCount - len(s.Scores) - s.countMissingScoresOfRoster()
}

// IsCalibrationWithoutSpares reports whether this is a calibration batch that the colluders can stall by silence.
func (s *State) IsCalibrationWithoutSpares() bool {
	return s.Manifest.IsCalibration && s.CountSpareValidators() < max(1, s.Policy.ColluderCount)
}

// OmitsValidator reports whether site is neither the publisher nor in the policy's validator set.
func (s *State) OmitsValidator(site string) bool {
	_, isListed := slices.BinarySearch(s.Policy.Validators, site)
	return !isListed && site != s.Manifest.Site
}

func (s *State) countMissingScoresOfRoster() int {
	rules := s.GetRules()
	tally := s.ComputeTally()
	tally.InvitedCount = rules.ValidatorCount
	return rules.CountMissingScores(tally)
}

// HasScore reports whether validator has answered.
func (s *State) HasScore(validator string) bool {
	return slices.ContainsFunc(s.Scores, func(score protocol.ScoreRecord) bool { return score.Validator == validator })
}

// AddScores adds the scores of the validators that have not answered yet, and returns those.
// Each must be valid, signed, and from an invited validator; otherwise nothing changes.
// listValidators must return what ListValidators does.
func (s *State) AddScores(
	set *protocol.ScoreSet,
	listValidators func(count int) []string,
	verifySignature func(protocol.Signed[protocol.Score]) error,
) ([]protocol.ScoreRecord, error) {
	if limit := s.GetRules().ValidatorCount; set.InvitedCount < 0 || set.InvitedCount > limit {
		return nil, protocol.NewError(
			protocol.CodeInvalid,
			"invited_count is %d; expected 0 to %d",
			set.InvitedCount,
			limit,
		)
	}
	next := *s
	next.InvitedCount = max(s.InvitedCount, set.InvitedCount)
	next.Scores = slices.Grow(slices.Clip(s.Scores), len(set.Scores))
	invited := listValidators(next.InvitedCount)
	for _, score := range set.Scores {
		if next.HasScore(score.Validator) {
			continue
		}
		if !slices.Contains(invited, score.Validator) {
			return nil, newUninvitedError(score.Validator, s.Sequence)
		}
		if err := cmp.Or(s.ValidateScore(score), verifySignature(s.RestoreScore(score))); err != nil {
			return nil, err
		}
		next.Scores = append(next.Scores, score)
	}
	added := next.Scores[len(s.Scores):]
	*s = next
	return added, nil
}

// ValidateScore checks that score has one bounded statistic for each threshold.
func (s *State) ValidateScore(score protocol.ScoreRecord) error {
	if err := score.Statistics.ValidateCount(len(s.Policy.ReferenceThresholds)); err != nil {
		return protocol.NewError(protocol.CodeInvalid, "score of %s: %v", score.Validator, err)
	}
	return nil
}

func newUninvitedError(validator string, sequence uint64) error {
	return protocol.NewError(protocol.CodeForbidden, "%.80q is not invited to score release %d", validator, sequence)
}
