package membership

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// findLostSuspensions returns the members that were suspended before a restore, or whose revoked key
// it made valid again, and that no directory up to next has shown as suspended since.
func (s *Snapshot) findLostSuspensions(next *protocol.Directory) (names []string) {
	for _, member := range next.Members {
		previous := s.members[member.Name]
		hasLostRevocation := !previous.KeyDigest.IsZero() && previous.KeyDigest != member.KeyDigest
		wasSuspended := next.RestoreID != s.RestoreID && (previous.IsSuspended || hasLostRevocation)
		if !member.IsSuspended && (wasSuspended || slices.Contains(s.lostSuspensions, member.Name)) {
			names = append(names, member.Name)
		}
	}
	return names
}

// ListLostSuspensions answers protocol.ListLostSuspensions.
func (t *Tracker) ListLostSuspensions(ctx context.Context, _ protocol.Peer, _ protocol.Empty) ([]string, error) {
	err := t.Refresh(ctx)
	return t.GetSnapshot().lostSuspensions, err
}
