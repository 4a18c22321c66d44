package membership

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// findLostDecisions returns the suspensions and revocations that a restore took from the directory, and
// that no directory up to next has repeated. A lost revocation also suspends its member.
func (s *Snapshot) findLostDecisions(next *protocol.Directory) (decisions []protocol.LostDecision) {
	isRestored := next.RestoreID != s.RestoreID
	addDecision := func(name string, isRevocation, isNew bool) {
		index := slices.IndexFunc(s.lostDecisions, func(known protocol.LostDecision) bool {
			return known.Name == name && known.IsRevocation == isRevocation
		})
		if isNew {
			decision := protocol.LostDecision{Name: name, IsRevocation: isRevocation, Revision: s.Revision}
			decisions = append(decisions, decision)
		} else if index >= 0 {
			decisions = append(decisions, s.lostDecisions[index])
		}
	}
	for _, member := range next.Members {
		previous := s.members[member.Name]
		hasLostRevocation := isRestored && !previous.KeyDigest.IsZero() && previous.KeyDigest != member.KeyDigest
		if isRestored || previous.KeyDigest == member.KeyDigest {
			addDecision(member.Name, true, hasLostRevocation)
		}
		if !member.IsSuspended {
			addDecision(member.Name, false, hasLostRevocation || (isRestored && previous.IsSuspended))
		}
	}
	return decisions
}

func listSuspendedNames(decisions []protocol.LostDecision) (names []string) {
	for _, decision := range decisions {
		if !decision.IsRevocation {
			names = append(names, decision.Name)
		}
	}
	return names
}

// ListLostDecisions answers protocol.ListLostDecisions.
func (t *Tracker) ListLostDecisions(
	ctx context.Context, _ protocol.Peer, _ protocol.Empty,
) ([]protocol.LostDecision, error) {
	err := t.Refresh(ctx)
	return t.GetSnapshot().lostDecisions, err
}

// ListLostSuspensions answers protocol.ListLostSuspensions.
func (t *Tracker) ListLostSuspensions(ctx context.Context, peer protocol.Peer, _ protocol.Empty) ([]string, error) {
	decisions, err := t.ListLostDecisions(ctx, peer, protocol.Empty{})
	return listSuspendedNames(decisions), err
}
