package ledger

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

// revisionMargin exceeds the revisions that a leader of cluster version 4 can have disclosed without the archives.
const revisionMargin = 1 << 16

// poolOrigin is absent until a Restore has changed the pool ID.
var poolOrigin = newSingleton[*protocol.PoolOrigin]("pool-origin")

// GetLineage returns the Lineage of the last protocol.PoolOrigin, or zero.
func GetLineage(store kv.Reader) uint64 { return poolOrigin.getShared(store).GetLineage() }

// GetRestoreID returns protocol.Directory.RestoreID.
func GetRestoreID(store kv.Reader) int64 { return alliance.getShared(store).RestoreID }

// Restore is the only command of 'cirrus alliance restore'. It follows the adopted log. Its caller discards the
// state after a refusal.
type Restore struct {
	// Source describes where the log came from.
	Source string
	// RemovedStorageNodes start to leave.
	RemovedStorageNodes []string
	// NewPool is nil if the log holds everything that was acknowledged.
	NewPool *NewPool
}

// NewPool continues a log that may lack acknowledged commands.
type NewPool struct {
	// Key is the members' pool_key, whose name is ID.
	ID, Key string
	// Lineage must exceed every earlier one, and every directory revision that a node holds.
	Lineage uint64
	// Reason says why the log is not known to be complete.
	Reason string
	// Operator is the only member that can join, with the token of TokenDigest.
	Operator    string
	TokenDigest digest.Digest
}

func (c Restore) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if c.NewPool == nil {
		if IsRestoring(tx) {
			return empty, ErrRestoring
		}
		tx.updateAlliance(func(record *allianceRecord) { record.Revision += revisionMargin })
		tx.recordAction(protocol.Event{}, "restored the ledger from %s, with every acknowledged command", c.Source)
	} else if err := tx.beginPool(c.Source, c.NewPool); err != nil {
		return empty, err
	}
	if len(c.RemovedStorageNodes) > 0 {
		if _, err := (ChangeStorageNodes{Remove: c.RemovedStorageNodes}).apply(tx); err != nil {
			return empty, err
		}
	}
	if c.NewPool != nil {
		tx.limitLeavingNodes()
	}
	return empty, nil
}

// beginPool assumes that the lost commands held any revocation, cancellation, verdict or charge.
func (tx *transaction) beginPool(source string, pool *NewPool) error {
	operator := GetMember(tx, pool.Operator)
	if operator.Role != protocol.RoleOperator {
		return protocol.NewError(protocol.CodeNotFound, "the restored ledger has no operator %.80q", pool.Operator)
	}
	if IsRestoring(tx) {
		if err := tx.adoptStorageEpoch(); err != nil {
			return err
		}
	}
	poolOrigin.set(tx, &protocol.PoolOrigin{
		Lineage: pool.Lineage, PreviousLineage: GetLineage(tx), Start: layoutlog.GetPosition(tx),
	})
	restoreID := int64(pool.Lineage)
	tx.updateAlliance(func(record *allianceRecord) {
		record.Revision, record.RestoreID = max(record.Revision, pool.Lineage), restoreID
	})
	for _, site := range accounts.listKeys(tx) {
		accounts.update(tx, site, func(account *accountRecord) { account.RestoreID = restoreID })
	}
	tx.recordAction(protocol.Event{Restore: protocol.RestoreStarted},
		"restored the ledger from %s; later events may be lost, because %s", source, pool.Reason)
	tx.finishRestore(pool.ID, pool.Key)

	for _, name := range members.listKeys(tx) {
		if member := GetMember(tx, name); slices.Contains(invitableRoles, member.Role) {
			tx.revokeKey(member)
		}
	}
	for _, name := range invitations.listKeys(tx) {
		invitations.delete(tx, name)
	}
	tx.recordAction(protocol.Event{}, "revoked the certificates of every member, and cancelled every invitation")
	tx.saveInvitation(protocol.InviteRequest{
		Peer: operator.Peer, TokenDigest: pool.TokenDigest, IsRenewal: true, AllowsNewKey: true,
	})
	tx.recordAction(protocol.Event{}, "invited %s to join with new keys", operator.Name)
	if operator.IsSuspended {
		_, err := SetSuspension{Name: operator.Name, Reason: "named by the restore"}.apply(tx)
		return err
	}
	return nil
}

// finishRestore changes the pool ID unless poolID is empty.
func (tx *transaction) finishRestore(poolID, poolKey string) {
	// The lost ledger may have rejected these, and a rejected batch must never be accepted.
	for _, state := range ListPanels(tx) {
		verdict := tx.cancelRelease(
			&state,
			"the exchange was restored and may have lost the verdict; publish under a new release ID",
		)
		tx.appendEvent(&protocol.Event{Restore: protocol.RestoreRecovered, Verdict: verdict})
	}
	if poolID != "" {
		entry := &protocol.Entry{Kind: protocol.EntryPool, TimeMs: tx.timeMs, PoolID: poolID}
		tx.appendEntry(entry)
		tx.recordAction(
			protocol.Event{Entry: entry},
			"changed the pool ID to %s, because versions after %d may be lost",
			poolID,
			entry.Index,
		)
	}
	if poolKey != "" {
		newPoolKey.set(tx, poolKey)
	}
	isRestoring.set(tx, false)
	tx.recordAction(protocol.Event{Restore: protocol.RestoreFinished}, "resumed the exchange")
	tx.adoptViews()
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

// newPoolKey is the key of the last new pool ID.
var newPoolKey = newSingleton[string]("new-pool-key")

// GetNewPoolKey returns the pool_key that a restore recorded for poolID, or "" if there is none.
func GetNewPoolKey(store kv.Reader, poolID string) string {
	if poolKey := newPoolKey.get(store); strings.HasPrefix(poolKey, poolID+"+") {
		return poolKey
	}
	return ""
}

// ListRevokedMembers returns the members that have no valid key.
func ListRevokedMembers(store kv.Reader) []string {
	names := []string{}
	for name, member := range members.scan(store, "") {
		if member.KeyDigest == unassignedKeyDigest {
			names = append(names, name)
		}
	}
	return names
}

// HasActiveOperator reports that an operator has a valid key, and is not suspended.
func HasActiveOperator(store kv.Reader) bool {
	for _, member := range members.scan(store, "") {
		if member.Role == protocol.RoleOperator && !member.IsSuspended && member.KeyDigest != unassignedKeyDigest {
			return true
		}
	}
	return false
}
