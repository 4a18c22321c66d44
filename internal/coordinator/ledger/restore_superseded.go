package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// SupersededRestore describes an unresumed restore whose state an archive of an earlier epoch has replaced.
// Storage nodes report each difference between its directory and that archive's as a lost decision, although
// the archive has undone those that the restore only inherited.
type SupersededRestore struct {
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

	// keyDigests has each member's KeyDigest, and lostNames the keys of lostMembers. Neither is stored.
	keyDigests map[string]digest.Digest
	lostNames  []string
	// lastRevision is the revision of its newest directory. It is not stored either.
	lastRevision uint64
}

// DescribeSupersededRestore returns the argument of SupersedeRestore for a state that replaces store. It
// includes each restore that store has itself replaced.
func DescribeSupersededRestore(store kv.Reader) SupersededRestore {
	baseline := restoreBaseline.get(store)
	superseded := SupersededRestore{StartRevision: baseline.StartRevision}
	if baseline.Superseded != nil {
		superseded = *baseline.Superseded
	}
	superseded.lastRevision = GetRevision(store)
	superseded.MayLackRequests = superseded.MayLackRequests || !baseline.RecordsRequests
	for _, invitation := range baseline.RedeemedInvitations {
		if slices.Contains(baseline.CancelledNames, invitation.Name) &&
			!slices.Contains(superseded.CancelledNames, invitation.Name) {
			superseded.RedeemedTokenDigests = append(superseded.RedeemedTokenDigests, invitation.TokenDigest)
		}
	}
	superseded.AccessChanges = slices.Concat(superseded.AccessChanges, baseline.AccessChanges)
	cancelledNames := slices.Concat(superseded.CancelledNames, baseline.CancelledNames)
	slices.Sort(cancelledNames)
	superseded.CancelledNames = slices.Compact(cancelledNames)
	// The replaced restore's suspensions were repeated, so an operator has since lifted these.
	superseded.SuspendedNames = slices.DeleteFunc(superseded.SuspendedNames, func(name string) bool {
		member, isMember := members.get(store, name)
		return isMember && !member.IsSuspended
	})
	superseded.keyDigests, superseded.lostNames = map[string]digest.Digest{}, lostMembers.listKeys(store)
	inherited := map[string]protocol.Member{}
	for _, member := range baseline.RestrictedMembers {
		inherited[member.Name] = member
	}
	for name, member := range members.scan(store, "") {
		superseded.keyDigests[name] = member.KeyDigest
		if member.IsSuspended && !inherited[name].IsSuspended {
			superseded.SuspendedNames = append(superseded.SuspendedNames, name)
		}
		if member.KeyDigest != inherited[name].KeyDigest {
			superseded.RevokedNames = append(superseded.RevokedNames, name)
		}
	}
	for _, name := range baseline.CoordinatorNames {
		if _, isMember := members.get(store, name); !isMember {
			superseded.RemovedCoordinators = append(superseded.RemovedCoordinators, name)
		}
	}
	return superseded
}

// SupersedeRestore follows BeginRestore on the state that replaces superseded. It returns the coordinators
// that remain.
func SupersedeRestore(store kv.ReadWriter, superseded SupersededRestore) []protocol.Node {
	// BeginRestore orders restores by the clock, which may have been ahead during the superseded one.
	if record := alliance.get(store); record.Revision <= superseded.lastRevision {
		record.Revision = superseded.lastRevision + 1
		alliance.set(store, record)
	}
	superseded.EndRevision = GetRevision(store)
	baseline := restoreBaseline.get(store)
	baseline.Superseded = &superseded
	restoreBaseline.set(store, baseline)
	return slices.DeleteFunc(alliance.get(store).Coordinators, func(node protocol.Node) bool {
		return slices.Contains(superseded.RemovedCoordinators, node.Name)
	})
}

// GetSupersededRestore returns nil unless SupersedeRestore was called during the last restore.
func GetSupersededRestore(store kv.Reader) *SupersededRestore {
	return restoreBaseline.get(store).Superseded
}

// isInheritedDecision reports that decision stems from a superseded restore's directory, but was not made
// during that restore.
func isInheritedDecision(store kv.Reader, decision protocol.LostDecision) bool {
	superseded := restoreBaseline.get(store).Superseded
	switch {
	case superseded == nil || decision.IsJoin ||
		decision.Revision < superseded.StartRevision || decision.Revision >= superseded.EndRevision:
		return false
	case decision.IsRemoval:
		return true // RepeatStorageChanges has repeated the others.
	case slices.Contains(superseded.RevokedNames, decision.Name):
		return false // A lost revocation also suspends its member.
	}
	return decision.IsRevocation || !slices.Contains(superseded.SuspendedNames, decision.Name)
}
