// Package verdict runs a panel without a cluster, under the exchange's own rules.
package verdict

import (
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

// RunPanel invites validators in order, as rules require, and returns the verdict. Each invited
// validator answers in its turn with isPassing.
func RunPanel(rules panel.Rules, order []int, isPassing func(validator int) bool) protocol.ReleaseState {
	var tally panel.Tally
	for scoreCount := 0; ; scoreCount++ {
		for rules.NeedsInvitation(tally, tally.InvitedCount-scoreCount) {
			tally.InvitedCount++
		}
		if state := rules.DecideState(tally); state != protocol.StatePending || scoreCount == tally.InvitedCount {
			return state
		}
		tally.AddScore(isPassing(order[scoreCount]))
	}
}

// MeasureCalibration returns the medians that a calibration panel derives from measure.
func MeasureCalibration(rules panel.Rules, order []int, measure func(validator int) check.Statistics) check.Statistics {
	rules.IsCalibration = true
	var scores []protocol.ScoreRecord
	RunPanel(rules, order, func(validator int) bool {
		scores = append(scores, protocol.ScoreRecord{Statistics: measure(validator)})
		return true
	})
	return panel.ComputeMedians(scores)
}
