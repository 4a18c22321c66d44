package ledger

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// The records of the open phase; see restore_replay.go. Their fields must encode as they always have.

var restoreBaseline = newSingleton[baselineRecord]("restore-baseline")

// baselineRecord describes the state from which the last restore began.
type baselineRecord struct {
	TargetNodes []protocol.Node
	// StorageNodes differs from TargetNodes during a migration.
	StorageNodes []protocol.Node `cbor:",omitempty"`
	// TokenDigests identify the unredeemed invitations.
	TokenDigests   []digest.Digest
	NeedsNewPoolID bool
	// StartRevision is at most the revision of each directory of the restore.
	StartRevision    uint64   `cbor:",omitempty"`
	CoordinatorNames []string `cbor:",omitempty"`
	// RestrictedMembers were suspended, or had a revoked key. SetSuspension clears their IsSuspended,
	// and ReplaceKey their KeyDigest. recordFirstKey adds members that have joined since.
	RestrictedMembers []protocol.Member  `cbor:",omitempty"`
	Superseded        *supersededRestore `cbor:",omitempty"`
	// RequestedNodeNames were named by a ChangeStorageNodes since, even one that changed nothing.
	RequestedNodeNames []string `cbor:",omitempty"`
	// RecordsRequests is false if the restore began below cluster version 4.
	RecordsRequests bool `cbor:",omitempty"`
	// CancelledNames were named by a CancelInvitation or a ReplaceKey since. Both end any earlier invitation.
	CancelledNames []string `cbor:",omitempty"`
	// RedeemedInvitations were redeemed before the restore began.
	RedeemedInvitations []redeemedInvitation `cbor:",omitempty"`
	// AccessChanges were applied since, in this order.
	AccessChanges []accessChange `cbor:",omitempty"`
	// RedeemingKeys have since joined as new members, with invitations of TokenDigests.
	RedeemingKeys []operatorKey `cbor:",omitempty"`
	// EarlierComparisons has the compared storage nodes of the unresumed restores that the last one repeats.
	EarlierComparisons [][]string `cbor:",omitempty"`
	// ContinuedRestores are the unresumed restores whose state the last one continues.
	ContinuedRestores []continuedRestore `cbor:",omitempty"`
}

// continuedRestore has the last directory revision of a restore that the ledger contains.
type continuedRestore struct {
	RestoreID int64
	Revision  uint64
}

type redeemedInvitation struct {
	Name        string
	TokenDigest digest.Digest
}

// supersededRestore describes an unresumed restore whose state an archive of an earlier epoch has replaced.
type supersededRestore struct {
	// The revisions of its directories are at least StartRevision, and below EndRevision.
	StartRevision, EndRevision uint64
	// These name the members that were suspended, got another key, or were removed during it.
	SuspendedNames, RevokedNames, RemovedCoordinators []string
	// MayLackRequests reports that it began below cluster version 4, which records no request.
	MayLackRequests bool `cbor:",omitempty"`
	// CancelledNames had an invitation cancelled, or replaced by ReplaceKey, during it.
	CancelledNames []string `cbor:",omitempty"`
	// RedeemedTokenDigests identify the invitations that CancelledNames had redeemed before the restore of their
	// first cancellation, which therefore did not end them.
	RedeemedTokenDigests []digest.Digest `cbor:",omitempty"`
	// AccessChanges were applied during it, in this order.
	AccessChanges []accessChange `cbor:",omitempty"`
	// ComparedNodeNames are the storage nodes whose archives it compared before they copied its ledger.
	ComparedNodeNames []string `cbor:",omitempty"`
}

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
	superseded := restoreBaseline.get(store).Superseded
	return superseded != nil && HasClusterVersion(store, protocol.ClusterVersion4) &&
		slices.ContainsFunc(superseded.AccessChanges, func(change accessChange) bool {
			return change.Kind == accessJoin && change.Name == name
		})
}

// isRecordingRequests reports that a command must leave a record even if it changes nothing, because it may
// change the state of an archive that replaces this one.
func isRecordingRequests(store kv.Reader) bool {
	return IsRestoring(store) && HasClusterVersion(store, protocol.ClusterVersion4)
}

func (tx *transaction) amendBaseline(amend func(*baselineRecord)) {
	if isRecordingRequests(tx) {
		baseline := restoreBaseline.get(tx)
		amend(&baseline)
		restoreBaseline.set(tx, baseline)
	}
}

// recordSuspensionRequest makes any suspension of the named member a decision of the current restore.
func (tx *transaction) recordSuspensionRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		for index, member := range baseline.RestrictedMembers {
			if member.Name == name {
				baseline.RestrictedMembers[index].IsSuspended = false
			}
		}
	})
}

// recordRevocationRequest makes the named member's revocation a decision of the current restore, even if
// its key was already unassigned.
func (tx *transaction) recordRevocationRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		for index, member := range baseline.RestrictedMembers {
			if member.Name == name {
				baseline.RestrictedMembers[index].KeyDigest = digest.Digest{}
			}
		}
	})
	tx.recordCancellationRequest(name)
}

// recordFirstKey keeps a repeated restore from treating the KeyDigest of a new member as a revocation.
func (tx *transaction) recordFirstKey(member protocol.Member) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		baseline.RestrictedMembers = append(baseline.RestrictedMembers, member)
	})
}

func (tx *transaction) recordRedeemingKey(key operatorKey) {
	tx.amendBaseline(func(baseline *baselineRecord) { baseline.RedeemingKeys = append(baseline.RedeemingKeys, key) })
}

func (tx *transaction) recordCancellationRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		if !slices.Contains(baseline.CancelledNames, name) {
			baseline.CancelledNames = append(baseline.CancelledNames, name)
		}
	})
}

func (tx *transaction) recordStorageRequest(change ChangeStorageNodes) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		names := slices.Concat(baseline.RequestedNodeNames, protocol.ListNames(change.Add), change.Remove)
		slices.Sort(names)
		baseline.RequestedNodeNames = slices.Compact(names)
	})
}

// hasRestoredInvitation reports an invitation for name that predates the restore.
func hasRestoredInvitation(store kv.Reader, name string) bool {
	invitation, isFound := invitations.get(store, name)
	if len(restoreBaseline.get(store).TargetNodes) == 0 {
		return isFound && predatesRestore(store, invitation)
	}
	return isFound && slices.Contains(restoreBaseline.get(store).TokenDigests, invitation.TokenDigest)
}

// predatesRestore relies on the clocks, and serves only a restore that began without a baseline.
func predatesRestore(store kv.Reader, invitation invitationRecord) bool {
	return invitation.ExpiryMs-InvitationLifetime.Milliseconds() < alliance.get(store).RestoreID
}

var (
	limitsRequests    = newSingleton[[]limitsRequest]("restore-limits-requests")
	earlierRestoreIDs = newSingleton[[]int64]("earlier-restore-ids")
)

// limitsRequest is a SetLimits that succeeded during a restore. TimeMs distinguishes equal commands.
type limitsRequest struct {
	Command SetLimits
	TimeMs  int64
	// PrecedingRestoreIDs identifies the restores in the history of the request.
	PrecedingRestoreIDs []int64 `cbor:",omitempty"`
	// Issuer sent Command after AccessChangeCount accessChanges, including those of superseded restores.
	Issuer            operatorKey
	AccessChangeCount int `cbor:",omitempty"`
}

func (tx *transaction) recordLimitsRequest(command SetLimits) {
	if !isRecordingRequests(tx) {
		return
	}
	baseline := restoreBaseline.get(tx)
	request := limitsRequest{
		Command: command, TimeMs: tx.timeMs, Issuer: tx.getActorKey(), AccessChangeCount: len(baseline.AccessChanges),
		PrecedingRestoreIDs: append(earlierRestoreIDs.get(tx), alliance.get(tx).RestoreID),
	}
	if baseline.Superseded != nil {
		request.AccessChangeCount += len(baseline.Superseded.AccessChanges)
	}
	limitsRequests.set(tx, append(limitsRequests.get(tx), request))
}

// initialKeys holds the key of each operator's first guarded command, if no join had recorded one by then.
var initialKeys = newCollection[digest.Digest]("initial-key")

// earlierKeys holds the keys with which each member joined before its last join, since cluster version 4.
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
