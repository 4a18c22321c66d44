package ledger

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Invariant: a repeated restore assigns an operator a new key only if a chain of accessChanges leads to that key
// from a key or an open invitation that the newer archive admits. The superseded restore's own authorization
// does not suffice, because it lacked that archive's suspensions and revocations. A link of that chain is an
// invitation, or the signature of the key that a join overwrote.

// accessChangeKind values are stored.
type accessChangeKind uint8

const (
	accessInvitation accessChangeKind = iota + 1
	accessRenewal
	accessKeyReplacement
	accessJoin
	accessReinstatement
)

// operatorKey identifies one certificate key of an operator or, for accessJoin, of any member.
type operatorKey struct {
	Name      string
	KeyDigest digest.Digest
}

// accessChange records a command that gave the named member access during a restore.
type accessChange struct {
	Kind accessChangeKind
	Name string
	Role protocol.Role
	// Issuer sent the command. For accessJoin, it is the key that redeemed the invitation.
	Issuer operatorKey
	// TokenDigest identifies the invitation, and is zero for accessReinstatement.
	TokenDigest digest.Digest
	// For accessJoin, these are Join.PreviousKeyDigest and the operator's entry in initialKeys.
	PreviousKeyDigest digest.Digest `cbor:",omitzero"`
	InitialKeyDigest  digest.Digest `cbor:",omitzero"`
}

func (tx *transaction) getActorKey() operatorKey {
	return operatorKey{tx.actor.Name, cmp.Or(tx.actorKeyDigest, GetCertificateKeyDigest(tx, tx.actor.Name))}
}

func (tx *transaction) recordAccessChange(kind accessChangeKind, peer protocol.Peer, tokenDigest digest.Digest) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		change := accessChange{
			Kind: kind, Name: peer.Name, Role: peer.Role, Issuer: tx.getActorKey(), TokenDigest: tokenDigest,
		}
		baseline.AccessChanges = append(baseline.AccessChanges, change)
	})
}

func (tx *transaction) recordJoin(join Join) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		initialKeyDigest, _ := initialKeys.get(tx, join.Name)
		baseline.AccessChanges = append(baseline.AccessChanges, accessChange{
			Kind: accessJoin, Name: join.Name, Role: tx.actor.Role, Issuer: operatorKey{join.Name, join.KeyDigest},
			TokenDigest:       join.TokenDigest,
			PreviousKeyDigest: join.PreviousKeyDigest, InitialKeyDigest: initialKeyDigest,
		})
	})
}

// hasSupersededJoin reports that a superseded restore issued a certificate for name.
func hasSupersededJoin(store kv.Reader, name string) bool {
	superseded := GetSupersededRestore(store)
	return superseded != nil && HasClusterVersion(store, protocol.ClusterVersion4) &&
		slices.ContainsFunc(superseded.AccessChanges, func(change accessChange) bool {
			return change.Kind == accessJoin && change.Name == name
		})
}

// accessReplay decides which accessChanges the state of an archive authorizes.
type accessReplay struct {
	archive kv.Reader
	// isJoinAuthorized has an entry for each key that has redeemed an invitation.
	isJoinAuthorized map[operatorKey]bool
	// hasAuthorizedJoin stays true after a later join of the same key that is not authorized.
	hasAuthorizedJoin map[operatorKey]bool
	isReinstated      map[string]bool
	// lastInvitations is indexed by the invited name.
	lastInvitations map[string]replayedInvitation
	// replacementKeys has the key that redeemed each operator's last authorized ReplaceKey.
	replacementKeys map[string]digest.Digest
}

type replayedInvitation struct {
	accessChange
	isAuthorized bool
}

func replayAccessChanges(archive kv.Reader, changes []accessChange) accessReplay {
	replay := accessReplay{
		archive:           archive,
		isJoinAuthorized:  map[operatorKey]bool{},
		hasAuthorizedJoin: map[operatorKey]bool{},
		isReinstated:      map[string]bool{},
		lastInvitations:   map[string]replayedInvitation{},
		replacementKeys:   map[string]digest.Digest{},
	}
	for _, change := range changes {
		replay.applyChange(change)
	}
	return replay
}

func (r accessReplay) applyChange(change accessChange) {
	if change.Role != protocol.RoleOperator && change.Role != GetMember(r.archive, change.Name).Role {
		return // The archive may have an operator with this name.
	}
	switch change.Kind {
	case accessJoin:
		r.applyJoin(change.Issuer, change.TokenDigest)
		r.hasAuthorizedJoin[change.Issuer] = r.hasAuthorizedJoin[change.Issuer] || r.isJoinAuthorized[change.Issuer]
	case accessReinstatement:
		r.isReinstated[change.Name] = r.isReinstated[change.Name] || r.isAuthorized(change.Issuer)
	case accessInvitation, accessRenewal, accessKeyReplacement:
		isAuthorized := r.isAuthorized(change.Issuer)
		r.lastInvitations[change.Name] = replayedInvitation{change, isAuthorized}
		if isAuthorized && change.Kind == accessKeyReplacement {
			delete(r.replacementKeys, change.Name)
		}
	}
}

func (r accessReplay) applyJoin(key operatorKey, tokenDigest digest.Digest) {
	revoked, _ := revokedKeys.get(r.archive, key.Name)
	invitation, isRecorded := r.lastInvitations[key.Name]
	switch {
	case slices.Contains(revoked, key.KeyDigest):
		r.isJoinAuthorized[key] = false
	case !isRecorded || invitation.TokenDigest != tokenDigest: // The invitation predates the restore.
		archived, _ := invitations.get(r.archive, key.Name)
		isOpen := archived.TokenDigest == tokenDigest && archived.ExpiryMs != 0 && archived.KeyDigest.IsZero()
		r.isJoinAuthorized[key] = !r.isSuspended(key.Name) &&
			(isOpen || GetCertificateKeyDigest(r.archive, key.Name) == key.KeyDigest)
	case invitation.Kind == accessRenewal: // A renewal ends no suspension or revocation.
		r.isJoinAuthorized[key] = r.isAuthorizedAs(key, invitation.Role) &&
			(invitation.isAuthorized || GetCertificateKeyDigest(r.archive, key.Name) == key.KeyDigest)
	default:
		r.isJoinAuthorized[key] = invitation.isAuthorized
		if invitation.isAuthorized && invitation.Kind == accessKeyReplacement {
			r.replacementKeys[key.Name] = key.KeyDigest
		}
	}
}

func (r accessReplay) isAuthorized(key operatorKey) bool {
	return r.isAuthorizedAs(key, protocol.RoleOperator)
}

func (r accessReplay) isAuthorizedAs(key operatorKey, role protocol.Role) bool {
	if isAuthorized, hasJoined := r.isJoinAuthorized[key]; hasJoined {
		return isAuthorized
	}
	member := GetMember(r.archive, key.Name)
	return member.Role == role && !r.isSuspended(key.Name) && member.CheckKey(key.KeyDigest) == nil
}

func (r accessReplay) isSuspended(name string) bool {
	return GetMember(r.archive, name).IsSuspended && !r.isReinstated[name]
}
