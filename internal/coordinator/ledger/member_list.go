package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// ListMembers returns the members, and the invitations that can be redeemed at timeMs.
func ListMembers(store kv.Reader, timeMs int64) protocol.MemberList {
	list := protocol.MemberList{Members: []protocol.Member{}, Invitations: []protocol.OpenInvitation{}}
	for _, node := range alliance.get(store).Coordinators {
		list.Members = append(
			list.Members,
			protocol.Member{Peer: protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}},
		)
	}
	for _, member := range members.scan(store, "") {
		if member.Role != protocol.RoleCoordinator {
			list.Members = append(list.Members, member)
		}
	}
	for _, invitation := range invitations.scan(store, "") {
		if invitation.KeyDigest.IsZero() && timeMs <= invitation.ExpiryMs {
			open := protocol.OpenInvitation{
				Peer:      invitation.Peer,
				ExpiryMs:  invitation.ExpiryMs,
				IsRenewal: invitation.IsRenewal,
			}
			list.Invitations = append(list.Invitations, open)
		}
	}
	return list
}

// CancelInvitation ends the invitation of a name. The record stays, so that a delayed repeat of its
// Invite does not renew it.
type CancelInvitation string

func (c CancelInvitation) apply(tx *transaction) (empty protocol.Empty, _ error) {
	name := string(c)
	invitation, isFound := invitations.get(tx, name)
	switch {
	case !isFound:
		return empty, protocol.NewError(
			protocol.CodeNotFound,
			"%.80q has no invitation; 'cirrus alliance members' lists them",
			name,
		)
	case !invitation.KeyDigest.IsZero():
		return empty, protocol.NewError(
			protocol.CodeConflict,
			"%s has already joined; use 'cirrus alliance suspend'",
			name,
		)
	}
	tx.recordCancellationRequest(name)
	if invitation.ExpiryMs == 0 {
		return empty, nil
	}
	invitation.ExpiryMs = 0
	invitations.set(tx, name, invitation)
	tx.recordAction(protocol.Event{}, "cancelled the invitation of %s", name)
	return empty, nil
}
