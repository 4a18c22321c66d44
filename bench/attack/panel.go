package attack

import (
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

func (a *Alliance) getPanelRules() panel.Rules {
	return panel.Rules{ValidatorCount: a.SiteCount - 1, ColluderCount: a.ColluderCount, ToleratesFaultyValidator: true}
}

// drawPanel returns the order in which validators are invited.
func (a *Alliance) drawPanel(publisher, batchIndex int) []int {
	order := rand.New(rand.NewPCG(uint64(batchIndex), uint64(a.SiteCount+publisher))).Perm(a.SiteCount)
	return slices.DeleteFunc(order, func(site int) bool { return site == publisher })
}

// runPanel invites validators in order, as rules require, and returns the verdict. Each invited
// validator answers in its turn with isPassing.
func runPanel(rules panel.Rules, order []int, isPassing func(validator int) bool) protocol.ReleaseState {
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
