package membership

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// findLostDecisions returns the decisions that a restore took from the directory, and
// that no directory up to next has repeated. A lost revocation also suspends its member.
func (s *Snapshot) findLostDecisions(next *protocol.Directory) (decisions []protocol.LostDecision) {
	isRestored := next.RestoreID != s.RestoreID
	addDecision := func(decision protocol.LostDecision, isNew bool) {
		decision.Revision = s.Revision
		index := slices.IndexFunc(s.lostDecisions, func(known protocol.LostDecision) bool {
			return known.Name == decision.Name && known.IsRevocation == decision.IsRevocation &&
				known.IsJoin == decision.IsJoin && known.IsRemoval == decision.IsRemoval
		})
		// A decision that replaces a known one also stands for it, and the restore of s has not recovered that one.
		if s.IsRestoring && index < 0 && !decision.IsJoin {
			decision.RestoreID = s.RestoreID
		}
		if isNew {
			decisions = append(decisions, decision)
		} else if index >= 0 {
			decisions = append(decisions, s.lostDecisions[index])
		}
	}
	isListed := map[string]bool{}
	for _, member := range next.Members {
		isListed[member.Name] = true
		previous, wasListed := s.members[member.Name]
		hasLostRevocation := isRestored && !previous.KeyDigest.IsZero() && previous.KeyDigest != member.KeyDigest
		// A join before resume may assign the revoked key itself, so its KeyDigest repeats no revocation.
		if isRestored || (!wasListed && next.IsRestoring) || previous.KeyDigest == member.KeyDigest {
			addDecision(protocol.LostDecision{Name: member.Name, IsRevocation: true}, hasLostRevocation)
		}
		// The node may have missed every restored directory before a second redemption.
		if lostJoin := newLostJoin(previous); isRestored && hasOtherKey(next, lostJoin) {
			addDecision(lostJoin, true)
		}
		if !member.IsSuspended {
			addDecision(
				protocol.LostDecision{Name: member.Name},
				hasLostRevocation || (isRestored && previous.IsSuspended),
			)
		}
	}
	// The decisions about an unlisted member apply if it joins again before the exchange is resumed.
	for _, known := range s.lostDecisions {
		if (!isListed[known.Name] && !known.IsRemoval) || hasOtherKey(next, known) {
			decisions = append(decisions, known)
		}
	}
	for _, member := range s.Members {
		isNode := member.Role == protocol.RoleCoordinator || member.Role == protocol.RoleStorage
		if isRestored && !isListed[member.Name] && !isNode {
			addDecision(newLostJoin(member), true)
			addDecision(protocol.LostDecision{Name: member.Name, IsRevocation: true}, !member.KeyDigest.IsZero())
			addDecision(protocol.LostDecision{Name: member.Name}, member.IsSuspended)
		}
	}
	previousTargets := protocol.ListNames(s.GetTargetNodes())
	for _, node := range next.GetTargetNodes() {
		wasRemoved := len(previousTargets) > 0 && !slices.Contains(previousTargets, node.Name)
		addDecision(protocol.LostDecision{Name: node.Name, IsRemoval: true}, isRestored && wasRemoved)
	}
	return decisions
}

func newLostJoin(member protocol.Member) protocol.LostDecision {
	return protocol.LostDecision{Name: member.Name, IsJoin: true, JoinedKeyDigests: member.JoinedKeyDigests}
}

// hasOtherKey reports that directory is unresumed, and lists a key of the member that lostJoin lacks.
func hasOtherKey(directory *protocol.Directory, lostJoin protocol.LostDecision) bool {
	return directory.IsRestoring && slices.ContainsFunc(directory.Members, func(member protocol.Member) bool {
		return member.Name == lostJoin.Name && slices.ContainsFunc(member.JoinedKeyDigests, lostJoin.IsOtherKey)
	})
}

func (s *Snapshot) listSuspendedNames(decisions []protocol.LostDecision) (names []string) {
	for _, decision := range decisions {
		_, isMember := s.members[decision.Name]
		if isMember && !decision.IsRevocation && !decision.IsJoin && !decision.IsRemoval {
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
	return t.GetSnapshot().listSuspendedNames(decisions), err
}
