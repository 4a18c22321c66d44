package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const lostQuorumReason = "too many of its validators were suspended or removed from the table; " +
	"publish under a new release ID"

// hasLostQuorum reports whether too few validators of a pending release remain for a verdict. It is false
// during a restore, which may still recover the release's acceptance.
func hasLostQuorum(store kv.Reader, state *panel.State) bool {
	if !HasClusterVersion(store, protocol.ClusterVersion4) || IsRestoring(store) {
		return false
	}
	membership := getMembership(store, state.Manifest.Table)
	return !state.CanReachVerdict(func(site string) bool { return isActiveMember(store, membership, site) })
}

func (tx *transaction) rejectReleasesWithoutQuorum() {
	for _, state := range ListPanels(tx) {
		if hasLostQuorum(tx, &state) {
			tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(&state, lostQuorumReason)})
		}
	}
}

func isActiveMember(store kv.Reader, membership protocol.TableMembership, site string) bool {
	member, _ := members.getShared(store, site)
	return !member.IsSuspended && membership.HasMember(site)
}
