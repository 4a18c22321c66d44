package ledger

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// InvitationLifetime is the time within which an invitation must be redeemed.
const InvitationLifetime = 14 * 24 * time.Hour

var (
	invitations = newCollection[invitationRecord]("invitation")
	// retiredKeys holds each site's earlier signing keys.
	retiredKeys = newCollection[[]ed25519.PublicKey]("retired-key")

	// revokedKeys holds the digests of each member's revoked certificate keys, since cluster version 4.
	revokedKeys = newCollection[[]digest.Digest]("revoked-key")

	// unassignedKeyDigest matches no key.
	unassignedKeyDigest = digest.Digest{1}
	// Nodes get their certificates from the operator, together with the exchange key.
	invitableRoles = []protocol.Role{
		protocol.RoleSite,
		protocol.RoleReader,
		protocol.RoleCache,
		protocol.RoleAuditor,
		protocol.RoleOperator,
	}
)

type invitationRecord struct {
	protocol.InviteRequest
	ExpiryMs int64
	// KeyDigest identifies the key that redeemed the invitation, or is zero.
	KeyDigest digest.Digest
	// PreviousKeyDigest is the last KeyDigest of the invitations that this one replaced.
	PreviousKeyDigest digest.Digest `cbor:",omitzero"`
}

// Invite records a one-time invitation. It replaces an unredeemed one for the same name.
type Invite protocol.InviteRequest

func (c Invite) apply(tx *transaction) (protocol.Empty, error) {
	request := protocol.InviteRequest(c)
	if existing, isFound := invitations.get(tx, c.Name); isFound && existing.InviteRequest == request {
		return protocol.Empty{}, nil
	}
	if err := c.validateRequest(tx); err != nil {
		return protocol.Empty{}, err
	}
	tx.saveInvitation(request)
	if c.IsRenewal {
		tx.recordAccessChange(accessRenewal, c.Peer, c.TokenDigest)
		tx.recordAction(protocol.Event{}, "invited %s to renew its certificate", c.Name)
	} else {
		tx.recordAccessChange(accessInvitation, c.Peer, c.TokenDigest)
		tx.recordAction(protocol.Event{}, "invited %s as %s", c.Name, c.Role)
	}
	return protocol.Empty{}, nil
}

func (c Invite) validateRequest(store kv.Reader) error {
	if err := protocol.ValidateIdentifier("name", c.Name); err != nil {
		return err
	}
	if !slices.Contains(invitableRoles, c.Role) {
		return protocol.NewError(protocol.CodeInvalid, "role is %.80q; expected one of %v", c.Role, invitableRoles)
	}
	if c.IsRenewal {
		return cmp.Or(Authorize(store, c.Peer), refuseUnassignedKey(store, c.Name))
	}
	if err := c.Cap.Validate(); c.Role == protocol.RoleSite && err != nil {
		return protocol.NewError(protocol.CodeInvalid, "cap: %v", err)
	}
	return refuseExistingMember(store, c.Name)
}

// refuseUnassignedKey refuses to act for a member whose key is revoked, and who has not joined with another.
func refuseUnassignedKey(store kv.Reader, name string) error {
	member, _ := members.getShared(store, name)
	if member.KeyDigest == unassignedKeyDigest && HasClusterVersion(store, protocol.ClusterVersion4) {
		return protocol.NewError(protocol.CodeForbidden,
			"the key of %s is revoked; it must redeem an invitation that the operator writes with --new-key", name)
	}
	return nil
}

func (tx *transaction) saveInvitation(request protocol.InviteRequest) {
	record := invitationRecord{InviteRequest: request, ExpiryMs: tx.timeMs + InvitationLifetime.Milliseconds()}
	if HasClusterVersion(tx, protocol.ClusterVersion4) {
		previous, _ := invitations.get(tx, request.Name)
		record.PreviousKeyDigest = previous.getJoinedKeyDigest()
	}
	invitations.set(tx, request.Name, record)
}

// ListInvalidInvitations returns the names whose token in tokenDigests cannot be redeemed at timeMs, sorted.
func ListInvalidInvitations(store kv.Reader, tokenDigests map[string]digest.Digest, timeMs int64) (names []string) {
	for name, tokenDigest := range tokenDigests {
		invitation, _ := invitations.get(store, name)
		if invitation.TokenDigest != tokenDigest || !invitation.KeyDigest.IsZero() || timeMs > invitation.ExpiryMs {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// getJoinedKeyDigest identifies the key with which the member last redeemed an invitation, or is zero.
func (r invitationRecord) getJoinedKeyDigest() digest.Digest {
	return cmp.Or(r.KeyDigest, r.PreviousKeyDigest)
}

// ReplaceKey revokes every certificate of a member, and invites it to join with new keys. It also
// applies to a suspended member, so that lifting the suspension readmits no stolen key.
type ReplaceKey protocol.InviteRequest

func (c ReplaceKey) apply(tx *transaction) (empty protocol.Empty, _ error) {
	request := protocol.InviteRequest{Peer: c.Peer, TokenDigest: c.TokenDigest, IsRenewal: true, AllowsNewKey: true}
	existing, _ := invitations.get(tx, c.Name)
	member := GetMember(tx, c.Name)
	switch {
	case existing.InviteRequest == request:
		if IsRestoring(tx) && !slices.Contains(restoreBaseline.get(tx).CancelledNames, c.Name) {
			return empty, ErrRestoring // The request predates the restore, so a repeated restore would not keep it.
		}
		return empty, nil
	case member.Peer != c.Peer || !slices.Contains(invitableRoles, c.Role):
		return empty, protocol.NewError(
			protocol.CodeNotFound,
			"no member %.80q has joined with role %.80q; check --name and --role",
			c.Name,
			c.Role,
		)
	case member.Peer == tx.actor:
		return empty, protocol.NewError(protocol.CodeInvalid, "an operator cannot revoke its own key")
	}
	tx.recordRevocationRequest(c.Name)
	tx.recordAccessChange(accessKeyReplacement, c.Peer, c.TokenDigest)
	tx.revokeKey(member)
	tx.saveInvitation(request)
	tx.recordAction(
		protocol.Event{Revocation: &member.Peer},
		"revoked the certificates of %s, and invited it to join with new keys",
		c.Name,
	)
	return empty, nil
}

func (tx *transaction) revokeKey(member protocol.Member) {
	if key := GetCertificateKeyDigest(tx, member.Name); key != unassignedKeyDigest && !key.IsZero() &&
		HasClusterVersion(tx, protocol.ClusterVersion4) {
		revokedKeys.update(tx, member.Name, func(keys *[]digest.Digest) { *keys = append(*keys, key) })
	}
	member.KeyDigest = unassignedKeyDigest
	tx.updateMember(member)
}

func refuseExistingMember(store kv.Reader, name string) error {
	if member, exists := members.get(store, name); exists {
		return protocol.NewError(
			protocol.CodeConflict,
			"%s is already a member, with role %s; choose another name, or use --renew if its certificate has expired",
			name,
			member.Role,
		)
	}
	if isSuspendedRecoveredSite(store, name) {
		return protocol.NewError(protocol.CodeForbidden,
			"%s is suspended; the operator must first run 'cirrus alliance suspend --lift'", name)
	}
	return CheckRemovedName(store, name)
}

// Join redeems an invitation and returns the new member. A repeat succeeds only with the same keys.
type Join struct {
	Name        string
	TokenDigest digest.Digest
	// KeyDigest identifies the public key of the requested certificate.
	KeyDigest  digest.Digest
	SigningKey ed25519.PublicKey
	// PreviousKeyDigest identifies the key that signed protocol.JoinRequest.PreviousKeyProof, or is zero.
	PreviousKeyDigest digest.Digest `cbor:",omitzero" since:"4"`
}

// CheckInvitation returns the error with which the command would be refused.
func (c Join) CheckInvitation(store kv.Reader, timeMs int64) error {
	invitation, isFound := invitations.get(store, c.Name)
	member, _ := members.get(store, c.Name)
	switch isRedeemed := !invitation.KeyDigest.IsZero(); {
	case !isFound || invitation.TokenDigest != c.TokenDigest || c.KeyDigest.IsZero():
		return protocol.NewError(
			protocol.CodeForbidden,
			"%.80q has no invitation with this token; ask the operator for a new one",
			c.Name,
		)
	case isRedeemed && (invitation.KeyDigest != c.KeyDigest || !member.SigningKey.Equal(c.SigningKey)):
		return protocol.NewError(
			protocol.CodeForbidden,
			"the invitation of %s was already redeemed with other keys",
			c.Name,
		)
	case isRedeemed:
		return Authorize(store, invitation.Peer)
	case timeMs > invitation.ExpiryMs:
		return protocol.NewError(
			protocol.CodeForbidden,
			"the invitation of %s has expired; ask the operator for a new one",
			c.Name,
		)
	case invitation.Role == protocol.RoleSite && len(c.SigningKey) != ed25519.PublicKeySize:
		return protocol.NewError(
			protocol.CodeInvalid,
			"signing_key has %d bytes; a site needs %d",
			len(c.SigningKey),
			ed25519.PublicKeySize,
		)
	case invitation.Role != protocol.RoleSite && len(c.SigningKey) != 0:
		return protocol.NewError(
			protocol.CodeInvalid,
			"the invitation is for role %s, but only a site has a signing_key",
			invitation.Role,
		)
	case invitation.IsRenewal && !invitation.AllowsNewKey && !member.SigningKey.Equal(c.SigningKey):
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s joined with another signing key; redeem the invitation in its original directory, "+
				"or, if that is lost, ask the operator for one with --new-key",
			c.Name,
		)
	case invitation.IsRenewal:
		return cmp.Or(Authorize(store, invitation.Peer), c.refuseRevokedKey(store, member, invitation.AllowsNewKey))
	}
	return refuseExistingMember(store, c.Name)
}

// refuseRevokedKey does not rely on revokedKeys alone, which lacks the keys that were revoked before cluster
// version 4. After a revocation, only ReplaceKey lets a member change its key.
func (c Join) refuseRevokedKey(store kv.Reader, member protocol.Member, allowsNewKey bool) error {
	revoked, _ := revokedKeys.get(store, c.Name)
	isRefused := slices.Contains(revoked, c.KeyDigest) || (!allowsNewKey && member.CheckKey(c.KeyDigest) != nil)
	if isRefused && HasClusterVersion(store, protocol.ClusterVersion4) {
		return protocol.NewError(protocol.CodeForbidden,
			"this key of %s is revoked, or is not the one that replaced a revoked key; "+
				"redeem the invitation in the newest directory, or ask the operator for one with --new-key", c.Name)
	}
	return nil
}

func (c Join) apply(tx *transaction) (protocol.Peer, error) {
	if err := c.CheckInvitation(tx, tx.timeMs); err != nil {
		return protocol.Peer{}, err
	}
	invitation, _ := invitations.get(tx, c.Name)
	if !invitation.KeyDigest.IsZero() {
		return invitation.Peer, nil
	}
	invitation.KeyDigest = c.KeyDigest
	invitations.set(tx, c.Name, invitation)
	tx.actor = invitation.Peer
	tx.recordJoin(c)
	if invitation.IsRenewal {
		tx.recordEarlierKey(invitation)
		tx.renewMember(c)
		return invitation.Peer, nil
	}
	member := protocol.Member{Peer: invitation.Peer, SigningKey: c.SigningKey}
	_, isLost := lostMembers.get(tx, c.Name) // Only cluster version 4 records any.
	// After a new pool, the name may belong to a lost member, whose earlier keys must stay invalid.
	if isLost || hasSupersededJoin(tx, c.Name) || GetLineage(tx) != 0 {
		member.KeyDigest = c.KeyDigest
	} else if mayReplaceLostJoin(tx, c.Name) {
		member.KeyDigest = c.KeyDigest
		tx.recordFirstKey(member)
	} else {
		tx.recordRedeemingKey(operatorKey{c.Name, c.KeyDigest})
	}
	tx.updateMember(member)
	tx.recordAction(protocol.Event{Member: &member}, "joined as %s", member.Role)
	if member.Role == protocol.RoleSite {
		tx.actor = protocol.Peer{}
		tx.setLimits(
			protocol.Limits{Site: c.Name, Cap: budget.Cap{Budget: invitation.Cap}, QuotaBytes: DefaultQuotaBytes},
		)
		tx.requestLostCharges(c.Name)
		tx.raiseColluderCount()
	}
	return member.Peer, nil
}

// requestLostCharges follows the join of site, which in a restored pool may be a lost member with charges to send again.
func (tx *transaction) requestLostCharges(site string) {
	if GetLineage(tx) != 0 && HasClusterVersion(tx, protocol.ClusterVersion6) {
		restoreID := alliance.get(tx).RestoreID
		accounts.update(tx, site, func(account *accountRecord) { account.RestoreID = restoreID })
		tx.admitRecoveredSite(site)
	}
}

// requestChargesOfEarlierJoins follows a raise from previousVersion. A new pool deletes every invitation, so an ordinary
// one, or a renewal that replaced a redeemed one, marks a site that may have joined since.
func (tx *transaction) requestChargesOfEarlierJoins(previousVersion protocol.ClusterVersion) {
	if previousVersion >= protocol.ClusterVersion6 {
		return
	}
	for _, site := range accounts.listKeys(tx) {
		invitation, isFound := invitations.get(tx, site)
		if isFound && (!invitation.IsRenewal || !invitation.PreviousKeyDigest.IsZero()) {
			tx.requestLostCharges(site)
		}
	}
}

func (tx *transaction) renewMember(join Join) {
	member := GetMember(tx, join.Name)
	if !member.KeyDigest.IsZero() {
		member.KeyDigest = join.KeyDigest
		tx.updateMember(member)
	}
	if member.SigningKey.Equal(join.SigningKey) {
		tx.recordAction(protocol.Event{}, "renewed its certificate by invitation")
		return
	}
	retiredKeys.update(tx, join.Name, func(keys *[]ed25519.PublicKey) { *keys = append(*keys, member.SigningKey) })
	member.SigningKey = join.SigningKey
	tx.updateMember(member)
	tx.recordAction(protocol.Event{NewKey: &member}, "replaced its signing key by invitation")
}
