package ledger

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
)

// A restored ledger may have forgotten charges, releases and versions. Until it is resumed, it
// runs only the commands that bring them back, and those with which the operator repeats lost
// administrative changes. In particular it issues no version and aborts no attempt.
var commandsDuringRestore = []string{
	"recover-catalog", "resume", "charge-artifact", "confirm-charges",
	"invite", "join", "add-table", "set-limits", "set-suspension", "set-colluder-count", "change-storage-nodes",
	"set-table-membership",
	"with-sealed-records", "restore-tile",
	"recover-key-change", "confirm-generation", "recover-revocation",
}

// revocationsDuringRestore extends commandsDuringRestore since cluster version 4.
var revocationsDuringRestore = []string{"cancel-invitation", "replace-key"}

// ErrRestoring is the refusal of a restored ledger that has not been resumed.
var ErrRestoring = protocol.NewError(
	protocol.CodeNotReady,
	"the exchange was restored, and is read-only until its operator runs 'cirrus alliance resume'",
)

// isRestoring is apart from the alliance record because every command reads it.
var isRestoring = newSingleton[bool]("restoring")

// restoredRevision is the revision that the directory had before the last restore.
var restoredRevision = newSingleton[uint64]("restored-revision")

// GetRestoredRevision returns the revision that the directory had before the last restore.
func GetRestoredRevision(store kv.Reader) uint64 { return restoredRevision.get(store) }

// lostMembers names the members whose join a restore has lost. Their earlier certificates may be revoked
// ones, so their next join admits only its own key.
var lostMembers = newCollection[bool]("lost-member")

// IsRestoring reports whether the ledger is between BeginRestore and Resume.
func IsRestoring(store kv.Reader) bool { return isRestoring.get(store) }

// BeginRestore makes a ledger that was taken from source read-only, and requires every site to
// confirm its charges. It returns the coordinators that the ledger lists.
func BeginRestore(store kv.ReadWriter, timeMs int64, source string) []protocol.Node {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	// The directories of an unfinished restore have not yet recovered anything.
	if !IsRestoring(tx) {
		restoredRevision.set(tx, GetRevision(tx))
	}
	if !IsRestoring(tx) || !HasBaseline(tx) {
		tx.saveBaseline()
	} else {
		tx.saveEarlierComparison()
	}
	if IsRestoring(tx) {
		tx.saveContinuedRestore()
	}
	if outcome := restoreOutcome.get(tx); outcome.HasWaivedArchives || len(outcome.ReportLines) > 0 ||
		len(outcome.ComparedNodeNames) > 0 {
		restoreOutcome.set(tx, RestoreOutcome{})
	}
	if restoreID := alliance.get(tx).RestoreID; restoreID != 0 {
		earlierRestoreIDs.set(tx, append(earlierRestoreIDs.get(tx), restoreID))
	}
	isRestoring.set(tx, true)
	// Nodes ignore a directory whose revision is below one that they saw before the restore.
	tx.updateAlliance(func(record *allianceRecord) {
		record.Revision = max(record.Revision, uint64(timeMs))
		record.RestoreID = timeMs
	})
	for _, site := range accounts.listKeys(tx) {
		accounts.update(tx, site, func(account *accountRecord) { account.RestoreID = timeMs })
	}
	tx.recordAction(
		protocol.Event{Restore: protocol.RestoreStarted},
		"restored the ledger from %s; later events are lost",
		source,
	)
	return alliance.get(tx).Coordinators
}

// RaiseRevision raises the directory's revision to minRevision, outside the log. Like BeginRestore, it returns
// the coordinators.
func RaiseRevision(store kv.ReadWriter, minRevision uint64) []protocol.Node {
	record := alliance.get(store)
	record.Revision = max(record.Revision, minRevision)
	alliance.set(store, record)
	return record.Coordinators
}

// NeedsRecovery reports that the restored ledger predates decision, and has not repeated it yet.
func NeedsRecovery(store kv.Reader, decision protocol.LostDecision) bool {
	member, isMember := members.get(store, decision.Name)
	switch {
	case decision.Revision <= restoredRevision.get(store) || isInheritedDecision(store, decision) ||
		isContainedDecision(store, decision):
		return false
	case decision.IsRemoval:
		return slices.Contains(protocol.ListNames(GetRestoredTargetNodes(store)), decision.Name) &&
			slices.Contains(protocol.ListNames(GetDirectory(store).GetTargetNodes()), decision.Name)
	case decision.IsJoin && isMember:
		// Without the last active operator, nobody could resume the exchange.
		return HasSecondRedemption(store, decision) &&
			!slices.Equal(listActiveOperators(store), []string{decision.Name})
	case decision.IsJoin:
		return needsJoinRecovery(store, decision.Name)
	case !isMember:
		return false
	case decision.IsRevocation:
		return member.KeyDigest != unassignedKeyDigest && !hasLaterKeyReplacement(store, decision)
	}
	return !member.IsSuspended
}

// HasSecondRedemption reports that another key has redeemed the invitation of lostJoin during the restore,
// and that both keys are valid.
func HasSecondRedemption(store kv.Reader, lostJoin protocol.LostDecision) bool {
	return lostJoin.Revision > restoredRevision.get(store) && GetMember(store, lostJoin.Name).KeyDigest.IsZero() &&
		slices.ContainsFunc(restoreBaseline.get(store).RedeemingKeys, func(key operatorKey) bool {
			return key.Name == lostJoin.Name && lostJoin.IsOtherKey(key.KeyDigest)
		})
}

// hasLaterKeyReplacement reports that a ReplaceKey has repeated the lost revocation. A backup of an unresumed
// restore keeps its baseline, whose AccessChanges may therefore precede a revocation from StartRevision on.
func hasLaterKeyReplacement(store kv.Reader, revocation protocol.LostDecision) bool {
	baseline := restoreBaseline.get(store)
	return revocation.Revision < baseline.StartRevision &&
		slices.ContainsFunc(baseline.AccessChanges, func(change accessChange) bool {
			return change.Kind == accessKeyReplacement && change.Name == revocation.Name
		})
}

// HasUnassignedKey reports that the named member's key is revoked, and that it has not joined with another.
func HasUnassignedKey(store kv.Reader, name string) bool {
	return GetMember(store, name).KeyDigest == unassignedKeyDigest
}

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

// ConfirmCharges lets the actor publish again after a restore.
type ConfirmCharges protocol.ChargeConfirmation

func (c ConfirmCharges) apply(tx *transaction) (protocol.Empty, error) {
	accounts.update(tx, tx.actor.Name, func(account *accountRecord) {
		if account.RestoreID == c.RestoreID {
			account.RestoreID = 0
		}
	})
	return protocol.Empty{}, nil
}

// ListUnconfirmedSites returns the sites that have not confirmed their charges since a restore.
func ListUnconfirmedSites(store kv.Reader) []string {
	sites := []string{}
	for site, account := range accounts.scan(store, "") {
		if account.RestoreID != 0 {
			sites = append(sites, site)
		}
	}
	return sites
}

// newPoolKey is the last NewPoolKey of a Resume.
var newPoolKey = newSingleton[string]("new-pool-key")

// GetNewPoolKey returns the pool_key that Resume recorded for poolID, or "" if there is none.
func GetNewPoolKey(store kv.Reader, poolID string) string {
	if poolKey := newPoolKey.get(store); strings.HasPrefix(poolKey, poolID+"+") {
		return poolKey
	}
	return ""
}

// Resume makes a restored ledger writable, under NewPoolID if that is not empty.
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
	// The lost ledger may have rejected these, and a rejected batch must never be accepted.
	for _, state := range ListPanels(tx) {
		verdict := tx.cancelRelease(
			&state,
			"the exchange was restored and may have lost the verdict; publish under a new release ID",
		)
		tx.appendEvent(&protocol.Event{Restore: protocol.RestoreRecovered, Verdict: verdict})
	}
	if c.NewPoolID != "" {
		entry := &protocol.Entry{Kind: protocol.EntryPool, TimeMs: tx.timeMs, PoolID: c.NewPoolID}
		tx.appendEntry(entry)
		tx.recordAction(
			protocol.Event{Entry: entry},
			"changed the pool ID to %s, because versions after %d may be lost",
			c.NewPoolID,
			entry.Index,
		)
	}
	if c.NewPoolKey != "" {
		newPoolKey.set(tx, c.NewPoolKey)
	}
	isRestoring.set(tx, false)
	tx.recordAction(protocol.Event{Restore: protocol.RestoreFinished}, "resumed the exchange")
	tx.adoptViews()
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
