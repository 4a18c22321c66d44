package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

// Releases 0.3.0 to 0.6.0 restored a ledger in an open phase, which ended with Resume. No coordinator proposes
// anything in that phase now. This file and restore_catalog.go replay its commands from stored logs and archives,
// and keep its records, which are in the state hash.

// A restored ledger may have forgotten charges, releases and versions. Until it is resumed, it
// runs only the commands that bring them back, and those with which the operator repeats lost
// administrative changes. In particular it issues no version and aborts no attempt.
var commandsDuringRestore = []string{
	"recover-catalog", "resume", "charge-artifact", "confirm-charges",
	"invite", "join", "add-table", "set-limits", "set-suspension", "set-colluder-count", "change-storage-nodes",
	"set-table-membership",
	"with-sealed-records", "restore-tile",
	"recover-key-change", "confirm-generation", "recover-revocation", "restore",
}

// revocationsDuringRestore extends commandsDuringRestore since cluster version 4.
var revocationsDuringRestore = []string{"cancel-invitation", "replace-key"}

// ErrRestoring is the refusal of a ledger that is in the open phase.
var ErrRestoring = protocol.NewError(
	protocol.CodeNotReady,
	"this ledger is in a restore that an earlier release began; resume it with that release, "+
		"or run 'cirrus alliance restore'; if another coordinator has finished it, start this one with an empty disk",
)

// isRestoring is apart from the alliance record because every command reads it.
var isRestoring = newSingleton[bool]("restoring")

// lostMembers names the members whose join a restore has lost. Their earlier certificates may be revoked
// ones, so their next join admits only its own key.
var lostMembers = newCollection[bool]("lost-member")

// IsRestoring reports whether the ledger is in the open phase.
func IsRestoring(store kv.Reader) bool { return isRestoring.get(store) }

func needsJoinRecovery(store kv.Reader, name string) bool {
	_, isRecorded := lostMembers.get(store, name)
	return !isRecorded || hasRestoredInvitation(store, name)
}

// mayReplaceLostJoin reports that name may have certificates that lostMembers does not record yet. It is false
// for an invitation that predates the restore, whose second redemption must not exclude the key of its first.
func mayReplaceLostJoin(store kv.Reader, name string) bool {
	return IsRestoring(store) && HasClusterVersion(store, protocol.ClusterVersion4) &&
		!hasRestoredInvitation(store, name)
}

// revokeLostJoin keeps an invitation that the operator has written since the restore.
func (tx *transaction) revokeLostJoin(name string) {
	lostMembers.set(tx, name, true)
	if hasRestoredInvitation(tx, name) {
		invitations.delete(tx, name)
	}
	tx.recordAction(protocol.Event{},
		"revoked the redeemed invitation and the certificates of %s, because the restore lost its join", name)
}

// RecoverRevocation revokes the key and the invitation that a restored ledger lists for the named member.
// Only ReplaceKey can then readmit it, or Invite if the ledger has lost its join.
type RecoverRevocation string

func (c RecoverRevocation) apply(tx *transaction) (empty protocol.Empty, _ error) {
	member, isMember := members.get(tx, string(c))
	if IsRestoring(tx) && !isMember && needsJoinRecovery(tx, string(c)) {
		tx.revokeLostJoin(string(c))
	}
	if !IsRestoring(tx) || !isMember || member.KeyDigest == unassignedKeyDigest {
		return empty, nil
	}
	tx.revokeKey(member)
	invitations.delete(tx, member.Name)
	tx.recordAction(
		protocol.Event{Revocation: &member.Peer},
		"revoked the certificates of %s again, because the restore lost that revocation",
		member.Name,
	)
	return empty, nil
}

// Resume ends the open phase, under NewPoolID if that is not empty.
type Resume struct {
	NewPoolID string
	// NewPoolKey is the members' pool_key for NewPoolID, which no node can derive after its retirement.
	NewPoolKey string `cbor:",omitempty" since:"4"`
}

func (c Resume) apply(tx *transaction) (empty protocol.Empty, err error) {
	if !IsRestoring(tx) {
		return empty, nil
	}
	if err := tx.adoptStorageEpoch(); err != nil {
		return empty, err
	}
	tx.finishRestore(c.NewPoolID, c.NewPoolKey)
	return empty, nil
}

// adoptStorageEpoch reconciles the storage membership with the newest recovered layout.
func (tx *transaction) adoptStorageEpoch() error {
	record := alliance.get(tx)
	for newest := range layoutlog.ScanLayouts(tx, max(layoutlog.GetTotals(tx).Revision, 1)-1) {
		holders := newest.ListHolders()
		for _, name := range holders {
			// A skipped layout keeps the slots of removed nodes, which are recorded from ClusterVersion4.
			_, isRemoved := removedStorageNodes.get(tx, name)
			if _, isMember := members.get(tx, name); !isMember && !isRemoved {
				return protocol.NewError(
					protocol.CodeConflict,
					"storage node %s holds shards but was added after the backup; repeat 'cirrus alliance add-node'",
					name,
				)
			}
		}
		record.StorageEpoch = max(record.StorageEpoch, newest.Epoch)
		targetNames := slices.Sorted(slices.Values(protocol.ListNames(record.getTargetNodes())))
		if !slices.Equal(holders, targetNames) {
			record.StorageEpoch = max(record.StorageEpoch, newest.Epoch+1)
		}
	}
	tx.updateAlliance(func(stored *allianceRecord) { stored.StorageEpoch = record.StorageEpoch })
	tx.finishMigrationIfDone()
	return nil
}
