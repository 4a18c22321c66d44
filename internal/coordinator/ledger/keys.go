package ledger

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// maxListedMemberCount keeps a refusal short.
const maxListedMemberCount = 10

// introductionAction starts the action of the event that introduces a generation.
const introductionAction = "introduced the authority"

// The ledger holds public keys only, because storage nodes archive it.
var (
	keyHistory    = newSingleton[protocol.KeyHistory]("key-history")
	confirmations = newCollection[confirmationRecord]("key-confirmation")
)

type confirmationRecord struct {
	ConfirmGeneration
	// IsKeyProven marks a storage node's key that the leader found at the node's address. Before cluster
	// version 4, any holder of the authority's key could record another.
	IsKeyProven bool `cbor:",omitempty"`
}

// ChangeKeys introduces or retires a generation. The leader has verified the change's signature.
type ChangeKeys protocol.ChangeKeysRequest

func (c ChangeKeys) apply(tx *transaction) (empty protocol.Empty, _ error) {
	history := keyHistory.get(tx)
	if history.Contains(c.Change) {
		return empty, nil
	}
	if history.IsRotating() {
		if outdated := GetKeyStatus(tx).ListOutdatedMembers(); len(outdated) > 0 && !c.IsForced {
			return empty, protocol.NewError(protocol.CodeNotReady,
				"%d members have not moved to the new keys, among them %s; wait for them, or use --force",
				len(outdated), strings.Join(outdated[:min(len(outdated), maxListedMemberCount)], ", "))
		}
		return empty, tx.appendKeyChange(c.Change)
	}
	for _, node := range alliance.get(tx).Coordinators {
		if !slices.Contains(c.Coordinators, node.Name) {
			return empty, protocol.NewError(protocol.CodeConflict,
				"coordinator %s has not received the new keys; repeat the command", node.Name)
		}
	}
	if HasClusterVersion(tx, protocol.ClusterVersion4) && len(c.Coordinators) > len(alliance.get(tx).Coordinators) {
		return empty, protocol.NewError(protocol.CodeConflict,
			"a coordinator was removed after it received the new keys; repeat the command, which creates others")
	}
	if err := tx.appendKeyChange(c.Change); err != nil {
		return empty, err
	}
	tx.clearGenerationLimits()
	return empty, nil
}

// CheckNodesSinceIntroduction refuses change if it began the rotation in progress, and a node may have left
// with its secrets since. It reads the audit trail, which orders both in a ledger of any cluster version.
func CheckNodesSinceIntroduction(store kv.Reader, change protocol.KeyChange) error {
	history := keyHistory.get(store)
	if !history.IsRotating() || change.Index != len(history)-1 {
		return nil
	}
	for count := GetTrailHead(store).EventCount; count > 0; count-- {
		// A sealed event is no longer in the store, and may have been a change of nodes.
		event := getEvent(store, count-1)
		if event == nil || strings.HasPrefix(event.Action, "changed the coordinators") ||
			strings.HasPrefix(event.Action, "finished the migration") {
			break
		}
		if strings.HasPrefix(event.Action, introductionAction) {
			if event.Actor == "" {
				break // RecoverKeyChange recorded it, so a restore has lost the events that followed it.
			}
			return nil
		}
	}
	return protocol.NewError(protocol.CodeConflict,
		"no key was replaced: the rotation to generation %d is unfinished, and a node may have left with its keys; "+
			"run 'cirrus alliance retire-keys', then 'rotate-keys' and 'retire-keys' again "+
			"(after a theft, add --force to both retirements)", history.GetNewestGeneration())
}

// RecoverKeyChange records a change that the leader's profile holds, and that a restored ledger lacks.
type RecoverKeyChange protocol.KeyChange

func (c RecoverKeyChange) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if keyHistory.get(tx).Contains(protocol.KeyChange(c)) {
		return empty, nil
	}
	return empty, tx.appendKeyChange(protocol.KeyChange(c))
}

func (tx *transaction) appendKeyChange(change protocol.KeyChange) error {
	history := keyHistory.get(tx)
	if change.Index != len(history) || change.PreviousDigest != history.ComputeDigest() {
		return protocol.NewError(protocol.CodeConflict,
			"key change %d does not follow the ledger's %d changes; repeat the command", change.Index, len(history))
	}
	history = append(slices.Clip(history), change)
	keyHistory.set(tx, history)
	tx.incrementRevision()
	if generation := history.GetNewestGeneration(); history.IsRotating() {
		tx.recordAction(protocol.Event{}, introductionAction+" and pool key of generation %d, with fingerprint %s",
			generation, change.GetFingerprint())
	} else {
		tx.recordAction(protocol.Event{}, "retired the authority and pool key of generation %d", generation-1)
	}
	return nil
}

// ConfirmGeneration records the generation and the key of the certificate that the actor presented.
// Since cluster version 4, the leader has verified that a storage node serves with that key.
type ConfirmGeneration struct {
	Generation int
	KeyDigest  digest.Digest
}

func (c ConfirmGeneration) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if newest := keyHistory.get(tx).GetNewestGeneration(); c.Generation != newest {
		return empty, protocol.NewError(protocol.CodeUnavailable,
			"the certificate has generation %d; expected %d", c.Generation, newest)
	}
	existing, _ := confirmations.get(tx, tx.actor.Name)
	record, isNode := confirmationRecord{ConfirmGeneration: c}, slices.Contains(protocol.NodeRoles, tx.actor.Role)
	if HasClusterVersion(tx, protocol.ClusterVersion4) {
		record.IsKeyProven = tx.actor.Role == protocol.RoleStorage
		if !isNode {
			// Only an invitation assigns a member's key. A certificate may come from a stolen authority.
			record.KeyDigest = existing.KeyDigest
		}
	}
	// A member could otherwise fill the log with certificates for ever new keys.
	if existing != record && (existing.Generation != c.Generation || isNode) {
		confirmations.set(tx, tx.actor.Name, record)
	}
	if existing.IsKeyProven && existing.KeyDigest != record.KeyDigest {
		tx.recordAction(protocol.Event{}, "serves at its address with another certificate key than before")
	}
	return empty, nil
}

// GetKeyHistory returns the record of every rotation.
func GetKeyHistory(store kv.Reader) protocol.KeyHistory { return keyHistory.get(store) }

// GetKeyStatus returns the key history and each member's generation.
func GetKeyStatus(store kv.Reader) protocol.KeyStatus {
	status := protocol.KeyStatus{History: keyHistory.get(store)}
	for _, member := range members.scan(store, "") {
		confirmation, _ := confirmations.get(store, member.Name)
		status.Members = append(status.Members, protocol.MemberGeneration{
			Peer:            member.Peer,
			Generation:      max(confirmation.Generation, protocol.FoundingGeneration),
			IsSuspended:     member.IsSuspended,
			NeedsInvitation: needsInvitation(store, member),
		})
	}
	return status
}

// needsInvitation reports that member's key is revoked, or that a renewal invitation overwrote its record
// before cluster version 4.
func needsInvitation(store kv.Reader, member protocol.Member) bool {
	_, wasInvited := invitations.get(store, member.Name)
	keyDigest := GetCertificateKeyDigest(store, member.Name)
	return keyDigest == unassignedKeyDigest ||
		(keyDigest.IsZero() && wasInvited && slices.Contains(invitableRoles, member.Role))
}

// GetCertificateKeyDigest identifies the key of a member independently of any certificate. It is zero
// for the founding operator and for a storage node before its first proven confirmation.
func GetCertificateKeyDigest(store kv.Reader, name string) digest.Digest {
	member := GetMember(store, name)
	if !member.KeyDigest.IsZero() {
		return member.KeyDigest
	}
	// A node's name may have been on an invitation that was never redeemed, which has no digest.
	if invitation, _ := invitations.get(store, name); !invitation.getJoinedKeyDigest().IsZero() {
		return invitation.getJoinedKeyDigest()
	}
	if member.Role == protocol.RoleOperator {
		// The founding operator issues its own certificate. A stolen copy of its key must get none.
		return digest.Digest{}
	}
	confirmation, _ := confirmations.get(store, name)
	if member.Role == protocol.RoleStorage && !confirmation.IsKeyProven {
		return digest.Digest{}
	}
	return confirmation.KeyDigest
}
