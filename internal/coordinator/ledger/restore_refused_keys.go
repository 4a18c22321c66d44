package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// initialKeys holds the key of each operator's first guarded command, if no join had recorded one by then. It
// identifies the founding operator's own key, and only exempts that key from listUnauthorizedKeys.
var initialKeys = newCollection[digest.Digest]("initial-key")

// earlierKeys holds the keys with which each member joined before its last join, since cluster version 4. It
// only exempts keys from listUnauthorizedKeys and HasSecondRedemption.
var earlierKeys = newCollection[[]digest.Digest]("earlier-key")

// recordEarlierKey adds the PreviousKeyDigest of a redeemed invitation to earlierKeys, unless ReplaceKey revoked it.
func (tx *transaction) recordEarlierKey(invitation invitationRecord) {
	keyDigest := invitation.PreviousKeyDigest
	if keyDigest.IsZero() || keyDigest == invitation.KeyDigest || invitation.AllowsNewKey ||
		!HasClusterVersion(tx, protocol.ClusterVersion4) {
		return
	}
	if keyDigests, _ := earlierKeys.get(tx, invitation.Name); !slices.Contains(keyDigests, keyDigest) {
		earlierKeys.set(tx, invitation.Name, append(slices.Clip(keyDigests), keyDigest))
	}
	tx.incrementRevision() // The directory has the result of listJoinedKeyDigests.
}

// listJoinedKeyDigests returns the named member's earlierKeys, and the key of its last join.
func listJoinedKeyDigests(store kv.Reader, name string) []digest.Digest {
	keyDigests, _ := earlierKeys.get(store, name)
	invitation, _ := invitations.get(store, name)
	if last := invitation.getJoinedKeyDigest(); !last.IsZero() && !slices.Contains(keyDigests, last) {
		keyDigests = append(slices.Clip(keyDigests), last)
	}
	return keyDigests
}

func hasUnknownOperatorKey(store kv.Reader, peer protocol.Peer) bool {
	if peer.Role != protocol.RoleOperator {
		return false
	}
	initialKeyDigest, _ := initialKeys.get(store, peer.Name)
	return initialKeyDigest.IsZero() && GetCertificateKeyDigest(store, peer.Name).IsZero()
}

// listUnauthorizedKeys returns the keys that got a certificate only by a join of changes that r.archive does not
// authorize. The member itself may have redeemed such an invitation, so the result omits its own keys, each key
// that overwrote one of them, and every key of a member whose own key is unknown.
func (r accessReplay) listUnauthorizedKeys(changes []accessChange) (keys []operatorKey) {
	isOwnKey := map[operatorKey]bool{}
	for _, change := range changes {
		if change.Kind != accessJoin {
			continue
		}
		initialKeyDigest, _ := initialKeys.get(r.archive, change.Name)
		ownKeyDigests := slices.DeleteFunc([]digest.Digest{
			initialKeyDigest, change.InitialKeyDigest, GetCertificateKeyDigest(r.archive, change.Name),
		}, digest.Digest.IsZero)
		earlierKeyDigests, _ := earlierKeys.get(r.archive, change.Name)
		for _, keyDigest := range earlierKeyDigests {
			if GetMember(r.archive, change.Name).CheckKey(keyDigest) == nil {
				ownKeyDigests = append(ownKeyDigests, keyDigest)
			}
		}
		for _, keyDigest := range ownKeyDigests {
			isOwnKey[operatorKey{change.Name, keyDigest}] = true
		}
		if r.hasAuthorizedJoin[change.Issuer] || isOwnKey[operatorKey{change.Name, change.PreviousKeyDigest}] {
			isOwnKey[change.Issuer] = true
		} else if len(ownKeyDigests) > 0 {
			keys = append(keys, change.Issuer)
		}
	}
	return slices.DeleteFunc(keys, func(key operatorKey) bool { return isOwnKey[key] })
}

// findSuccessorKey returns the last key of changes that overwrote key, directly or through other keys, and that
// r.archive does not revoke. The holder of key signed it, so the issuer of its invitation is irrelevant.
func (r accessReplay) findSuccessorKey(key operatorKey, changes []accessChange) (last digest.Digest, isFound bool) {
	revoked, _ := revokedKeys.get(r.archive, key.Name)
	isOwnKey := map[operatorKey]bool{key: !key.KeyDigest.IsZero()}
	for _, change := range changes {
		if change.Role != protocol.RoleOperator || !isOwnKey[operatorKey{change.Name, change.PreviousKeyDigest}] {
			continue
		}
		isOwnKey[change.Issuer] = true
		if !slices.Contains(revoked, change.Issuer.KeyDigest) {
			last, isFound = change.Issuer.KeyDigest, true
		}
	}
	return last, isFound
}

// refuseKey adds key to the RefusedKeyDigests of a member that would otherwise admit every key.
func (tx *transaction) refuseKey(key operatorKey) {
	member, _ := members.get(tx, key.Name)
	if !slices.Contains(invitableRoles, member.Role) || !member.KeyDigest.IsZero() ||
		member.CheckKey(key.KeyDigest) != nil || !HasClusterVersion(tx, protocol.ClusterVersion4) {
		return
	}
	member.RefusedKeyDigests = append(slices.Clip(member.RefusedKeyDigests), key.KeyDigest)
	tx.updateMember(member)
	tx.recordAction(protocol.Event{},
		"refused a key that joined as %s during the previous restore, because an archive does not authorize it",
		key.Name)
}

// ListRefusedJoins returns the member's name for each join of s whose key is in RefusedKeyDigests.
func (s SupersededRestore) ListRefusedJoins(store kv.Reader) (names []string) {
	for _, change := range s.AccessChanges {
		if change.Kind == accessJoin &&
			slices.Contains(GetMember(store, change.Name).RefusedKeyDigests, change.Issuer.KeyDigest) {
			names = append(names, change.Name)
		}
	}
	return names
}
