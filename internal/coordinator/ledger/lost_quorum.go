package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const lostQuorumReason = "too many of its validators were suspended or removed from the table; " +
	"publish under a new release ID"

// hasLostQuorum reports whether too few validators of a pending release remain for a verdict. It is false
// during a restore, which may still recover the release's acceptance. spareCount is state.CountSpareValidators().
func (tx *transaction) hasLostQuorum(state *panel.State, spareCount int) bool {
	if !HasClusterVersion(tx, protocol.ClusterVersion4) || IsRestoring(tx) {
		return false
	}
	// No site leaves a roster, so it has every validator of the policy.
	if tx.memory != nil && getRoster(tx, state.Manifest.Table, state.Manifest.Revision).inactiveCount <= spareCount {
		return false
	}
	membership := getMembership(tx, state.Manifest.Table)
	return !state.CanReachVerdict(func(site string) bool { return isActiveMember(tx, membership, site) })
}

func (tx *transaction) rejectReleasesWithoutQuorum() {
	for _, state := range ListPanels(tx) {
		if tx.hasLostQuorum(&state, state.CountSpareValidators()) {
			tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(&state, lostQuorumReason)})
		}
	}
}

func isActiveMember(store kv.Reader, membership protocol.TableMembership, site string) bool {
	member, _ := members.getShared(store, site)
	return !member.IsSuspended && membership.HasMember(site)
}
