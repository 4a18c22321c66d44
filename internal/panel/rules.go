// Package panel holds the rules that choose the validators of a release and turn their scores
// into a verdict. It is pure: the ledger, the storage nodes and the offline audit all call it.
//
// Everything here is frozen: replicas of different versions must derive the same verdicts, and an audit
// repeats old ones. A change needs a cluster version. What can be tuned is in package scheduler.
// See docs/design/panels.md, and package storage/panels for the safety argument.
package panel

import (
	"slices"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// MinScoreCount is the fewest scores behind any verdict of a panel.
	MinScoreCount = 5
	// honestMargin is the number by which skipping validators can raise a quorum above the
	// colluder count.
	honestMargin = 4
	// sitesPerColluder sets the default colluder count to a tenth of the sites.
	sitesPerColluder = 10
)

// GetDefaultColluderCount returns the number of dishonest sites tolerated among siteCount.
func GetDefaultColluderCount(siteCount int) int {
	return (siteCount + sitesPerColluder - 1) / sitesPerColluder
}

// Rules are the parameters that a release freezes.
type Rules struct {
	// ValidatorCount is the number of validators without the publisher.
	ValidatorCount int
	ColluderCount  int
	// IsCalibration selects a panel that only measures, and ends in protocol.StateCalibrated.
	IsCalibration bool
	// ToleratesFaultyValidator is that of protocol.Policy.
	ToleratesFaultyValidator bool
}

// NewRules returns the rules for the release that manifest describes.
func NewRules(policy *protocol.Policy, manifest *protocol.Manifest) Rules {
	rules := Rules{
		len(policy.Validators),
		policy.ColluderCount,
		manifest.IsCalibration,
		policy.ToleratesFaultyValidator,
	}
	if _, isListed := slices.BinarySearch(policy.Validators, manifest.Site); isListed {
		rules.ValidatorCount--
	}
	return rules
}

// GetMinValidatorCount returns the ValidatorCount below which a release is refused.
func (r Rules) GetMinValidatorCount() int { return max(MinScoreCount, 2*r.ColluderCount+1) }

// Tally is the progress of one panel. Silent validators count in InvitedCount only.
type Tally struct{ InvitedCount, PassCount, FailCount int }

// IsPassing reports whether no statistic exceeds its threshold.
func IsPassing(statistics check.Statistics, thresholds []float64) bool {
	return slices.EqualFunc(statistics, thresholds, func(value, threshold float64) bool { return value <= threshold })
}

// AddScore counts one score.
func (t *Tally) AddScore(isPassing bool) {
	if isPassing {
		t.PassCount++
	} else {
		t.FailCount++
	}
}

// GetQuorum returns the number of passing scores that accept a release with no failing score.
// A dishonest publisher is itself one of the colluders.
func (r Rules) GetQuorum(invitedCount int) int {
	otherColluders := hypergeometric{r.ValidatorCount, max(0, r.ColluderCount-1), invitedCount}
	return max(MinScoreCount, otherColluders.getSafeCount(), r.getSkipFloor(invitedCount))
}

// GetMajority returns the number of agreeing scores that decide a panel with a failing score.
func (r Rules) GetMajority(invitedCount int) int {
	return max(r.getSafeMajority(invitedCount), r.getSkipFloor(invitedCount))
}

// GetPanelSize returns the number of scores whose lower median the colluders cannot control. With an even
// number, they cannot raise it together with one faulty validator either.
func (r Rules) GetPanelSize(invitedCount int) int {
	size := 2*r.getSafeMajority(invitedCount) - 1
	if r.ToleratesFaultyValidator && size < min(2*r.ColluderCount+2, r.ValidatorCount) {
		size++
	}
	return size
}

// getSkipFloor keeps a panel with many silent validators from being decided by one honest site.
func (r Rules) getSkipFloor(invitedCount int) int {
	return min((invitedCount+1)/2, r.ColluderCount+honestMargin)
}

// getSafeMajority returns the smallest majority of a panel that the colluders cannot fill.
func (r Rules) getSafeMajority(invitedCount int) int {
	majority := (MinScoreCount + 1) / 2
	for {
		safeCount := hypergeometric{r.ValidatorCount, r.ColluderCount, max(invitedCount, 2*majority-1)}.getSafeCount()
		if safeCount <= majority {
			return majority
		}
		majority = safeCount
	}
}

// CountMissingScores returns the fewest further scores that can end the panel without widening
// it. Zero means that it has ended.
func (r Rules) CountMissingScores(t Tally) int {
	scoreCount := t.PassCount + t.FailCount
	switch {
	case r.IsCalibration:
		return max(0, r.GetPanelSize(t.InvitedCount)-scoreCount)
	case t.FailCount == 0:
		return max(0, r.GetQuorum(t.InvitedCount)-t.PassCount)
	}
	return max(0, r.GetMajority(t.InvitedCount)-max(t.PassCount, t.FailCount), MinScoreCount-scoreCount)
}

// DecideState returns the verdict, or protocol.StatePending. A tie, which only the merged scores
// of two nodes can produce, rejects.
func (r Rules) DecideState(t Tally) protocol.ReleaseState {
	switch {
	case r.CountMissingScores(t) > 0:
		return protocol.StatePending
	case r.IsCalibration:
		return protocol.StateCalibrated
	case t.PassCount > t.FailCount:
		return protocol.StateAccepted
	}
	return protocol.StateRejected
}

// NeedsInvitation reports whether the next validator should be invited, given that
// expectedCount of the invited ones are still expected to answer.
func (r Rules) NeedsInvitation(t Tally, expectedCount int) bool {
	return t.InvitedCount < r.ValidatorCount && expectedCount < r.CountMissingScores(t)
}

// ComputeCalibration returns each check's lower median over scores, which must not be empty.
func (r Rules) ComputeCalibration(scores []protocol.ScoreRecord) check.Statistics {
	rank := (len(scores) - 1) / 2
	// The colluders and a faulty validator are a majority of 2c + 1 scores. A value that is too low is the safer error.
	if r.ToleratesFaultyValidator && len(scores) == 2*r.ColluderCount+1 {
		rank--
	}
	medians := make(check.Statistics, len(scores[0].Statistics))
	values := make([]float64, len(scores))
	for checkIndex := range medians {
		for index, score := range scores {
			values[index] = score.Statistics[checkIndex]
		}
		slices.Sort(values)
		medians[checkIndex] = values[rank]
	}
	return medians
}
