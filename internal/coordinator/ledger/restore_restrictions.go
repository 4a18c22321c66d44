package ledger

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// RepeatRestrictions follows SupersedeRestore, and repeats the suspensions and revocations of superseded.
// It exempts the last active operator, preferably founderName, because no other could resume the exchange.
// It returns the decisions that it repeated, and the name of the operator whose restriction it undid or "".
func RepeatRestrictions(
	store kv.ReadWriter, timeMs int64, superseded SupersededRestore, founderName string,
) (repeated []protocol.LostDecision, exemptName string) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	replay := replayAccessChanges(tx, superseded.AccessChanges)
	unauthorizedKeys := replay.listUnauthorizedKeys(superseded.AccessChanges)
	suspendedNames := superseded.SuspendedNames
	superseded.SuspendedNames = slices.Concat(suspendedNames, superseded.listRedeemedNames(tx))
	names := slices.Concat(superseded.SuspendedNames, superseded.RevokedNames, superseded.lostNames)
	slices.Sort(names)
	names = slices.Compact(names)
	if index := slices.Index(names, founderName); index >= 0 {
		names = append(slices.Delete(names, index, index+1), founderName)
	}
	for _, name := range names {
		decisions := superseded.listMissingDecisions(tx, name)
		if len(decisions) > 0 && slices.Equal(listActiveOperators(tx), []string{name}) {
			keyDigest, isReplaced := replay.replacementKeys[name]
			admittedKey := operatorKey{name, cmp.Or(keyDigest, GetMember(tx, name).KeyDigest)}
			if successor, isFound := replay.findSuccessorKey(admittedKey, superseded.AccessChanges); isFound {
				keyDigest, isReplaced = successor, true
			}
			if isReplaced {
				tx.repeatKeyReplacement(name, keyDigest)
			}
			if !isReplaced || keyDigest != superseded.keyDigests[name] || slices.Contains(suspendedNames, name) {
				exemptName = name
			}
			tx.discardSupersededDecisions(name)
			continue
		}
		for _, decision := range decisions {
			tx.repeatRestriction(decision)
		}
		repeated = append(repeated, decisions...)
	}
	for _, key := range unauthorizedKeys {
		tx.refuseKey(key)
	}
	return repeated, exemptName
}

// repeatKeyReplacement makes keyDigest the only valid key of the named operator.
func (tx *transaction) repeatKeyReplacement(name string, keyDigest digest.Digest) {
	if member := GetMember(tx, name); member.KeyDigest != keyDigest {
		tx.repeatRestriction(protocol.LostDecision{Name: name, IsRevocation: true})
		member.KeyDigest = keyDigest
		tx.updateMember(member)
		tx.recordAction(protocol.Event{}, "admitted the key with which %s joined during the previous restore", name)
	}
}

// RepeatCancellations follows RepeatRestrictions, and cancels the open invitations of superseded.CancelledNames.
// It returns their names.
func RepeatCancellations(store kv.ReadWriter, timeMs int64, superseded SupersededRestore) (names []string) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	for _, name := range superseded.CancelledNames {
		if invitation, _ := invitations.get(tx, name); invitation.ExpiryMs != 0 && invitation.KeyDigest.IsZero() {
			_, _ = CancelInvitation(name).apply(tx) // It refuses no open invitation.
			names = append(names, name)
		}
	}
	return names
}

// RepeatRenewals follows RepeatCancellations, and ends each open renewal invitation that was redeemed during
// superseded. If the member admits the key of that join, it records the redemption, so that a last operator that
// lost the response can repeat the join. It cancels the other invitations, and returns their names.
func RepeatRenewals(store kv.ReadWriter, timeMs int64, superseded SupersededRestore) (cancelledNames []string) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	for _, change := range superseded.AccessChanges {
		invitation, _ := invitations.get(tx, change.Name)
		isOpenRenewal := invitation.IsRenewal && invitation.ExpiryMs != 0 && invitation.KeyDigest.IsZero()
		if change.Kind != accessJoin || !isOpenRenewal || invitation.TokenDigest != change.TokenDigest {
			continue
		}
		member := GetMember(tx, change.Name)
		if invitation.AllowsNewKey || member.IsSuspended || member.CheckKey(change.Issuer.KeyDigest) != nil {
			// CancelInvitation would make a further restore cancel an invitation with another token too.
			invitation.ExpiryMs = 0
			cancelledNames = append(cancelledNames, change.Name)
			tx.recordAction(protocol.Event{},
				"cancelled the invitation that %s redeemed during the previous restore", change.Name)
		} else {
			invitation.KeyDigest = change.Issuer.KeyDigest
			tx.recordEarlierKey(invitation)
			tx.recordAction(protocol.Event{},
				"admitted the key with which %s joined during the previous restore", change.Name)
		}
		invitations.set(tx, change.Name, invitation)
	}
	return cancelledNames
}

// listRedeemedNames returns the CancelledNames whose invitation was redeemed in the history of store. Only a
// suspension can exclude the holder of such an invitation.
func (s SupersededRestore) listRedeemedNames(store kv.Reader) (names []string) {
	for _, name := range s.CancelledNames {
		member, isMember := members.get(store, name)
		invitation, _ := invitations.get(store, name)
		keyDigest, wasMember := s.keyDigests[name]
		isRedeemed := !invitation.KeyDigest.IsZero() && !slices.Contains(s.RedeemedTokenDigests, invitation.TokenDigest)
		if isMember && (isRedeemed || !wasMember || keyDigest != member.KeyDigest) {
			names = append(names, name)
		}
	}
	return names
}

// listMissingDecisions returns the decisions about the named member that store lacks. Below cluster version 4
// it omits revocations, which the recovery before Resume repeats.
func (s SupersededRestore) listMissingDecisions(store kv.Reader, name string) (decisions []protocol.LostDecision) {
	canRevoke := HasClusterVersion(store, protocol.ClusterVersion4)
	member, isMember := members.get(store, name)
	if !isMember {
		// The member could otherwise redeem its invitation a second time, and a new one would readmit its old keys.
		if canRevoke && needsJoinRecovery(store, name) {
			decisions = append(decisions, protocol.LostDecision{Name: name, IsJoin: true})
		}
		return decisions
	}
	keyDigest, hasKeyDigest := s.keyDigests[name]
	hasLostRevocation := slices.Contains(s.RevokedNames, name) && (!hasKeyDigest || keyDigest != member.KeyDigest)
	if hasLostRevocation && canRevoke && member.KeyDigest != unassignedKeyDigest {
		decisions = append(decisions, protocol.LostDecision{Name: name, IsRevocation: true})
	}
	if !member.IsSuspended && (hasLostRevocation || slices.Contains(s.SuspendedNames, name)) {
		decisions = append(decisions, protocol.LostDecision{Name: name})
	}
	return decisions
}

// repeatRestriction ignores errors: neither command refuses a result of listMissingDecisions.
func (tx *transaction) repeatRestriction(decision protocol.LostDecision) {
	if decision.IsRevocation || decision.IsJoin {
		_, _ = RecoverRevocation(decision.Name).apply(tx)
		return
	}
	// At every cluster version, the catalogs may still supply the acceptance of a pending release.
	_, _ = NewLostSuspension(decision.Name).applySuspension(tx, false)
}

// NewLostSuspension returns the command that repeats a lost suspension of the named member.
func NewLostSuspension(name string) SetSuspension {
	return SetSuspension{
		Name: name, IsSuspended: true, IgnoresCalibrations: true, Reason: "suspended before the restore",
	}
}

// discardSupersededDecisions makes isInheritedDecision true for the named member.
func (tx *transaction) discardSupersededDecisions(name string) {
	isName := func(candidate string) bool { return candidate == name }
	baseline := restoreBaseline.get(tx)
	baseline.Superseded.SuspendedNames = slices.DeleteFunc(baseline.Superseded.SuspendedNames, isName)
	baseline.Superseded.RevokedNames = slices.DeleteFunc(baseline.Superseded.RevokedNames, isName)
	restoreBaseline.set(tx, baseline)
}

func listActiveOperators(store kv.Reader) (names []string) {
	for name, member := range members.scan(store, "") {
		if member.Role == protocol.RoleOperator && !member.IsSuspended && member.KeyDigest != unassignedKeyDigest {
			names = append(names, name)
		}
	}
	return names
}
