package protocol

import (
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
)

// BackupRoute streams a consistent backup of the ledger from the leader, by GET.
var BackupRoute = newRoute("/v1/backup", RoleOperator)

var (
	// VerifyPool changes nothing. The leader answers once the exchange acknowledges commands.
	VerifyPool = newEndpoint[VerifyPoolRequest, PoolReport]("verify-pool", RoleOperator)
	// ConfirmCharges states that the caller has re-sent its charges since Account.RestoreID.
	ConfirmCharges = newEndpoint[ChargeConfirmation, Empty]("confirm-charges", RoleSite)
	// GetCatalogTree returns the size and the root of a storage node's pool log.
	GetCatalogTree = newEndpoint[Empty, tlog.Tree]("get-catalog-tree", RoleCoordinator)
)

// VerifyPoolRequest holds signed notes of members. The pool log must contain each of them.
type VerifyPoolRequest struct {
	Checkpoints []string `json:"checkpoints,omitempty"`
	// TokenDigests identifies invitations to check, by the name of the member.
	TokenDigests map[string]digest.Digest `json:"token_digests,omitempty"`
}

// PoolReport describes a writable exchange.
type PoolReport struct {
	Version int64 `json:"version"`
	// UnconfirmedSites cannot publish until they have re-sent their charges.
	UnconfirmedSites []string `json:"unconfirmed_sites"`
	// RevokedMembers have not redeemed an invitation since their keys were revoked.
	RevokedMembers []string `json:"revoked_members"`
	// InvalidInvitations names the TokenDigests that cannot be redeemed.
	InvalidInvitations []string `json:"invalid_invitations,omitempty"`
}

// PoolOrigin describes the restore that gave the pool its ID.
type PoolOrigin struct {
	// Lineage orders the pools of one alliance, and PreviousLineage is that of the restored ledger.
	Lineage         uint64 `json:"lineage"`
	PreviousLineage uint64 `json:"previous_lineage,omitempty"`
	// Start is the end of what this pool shares with the previous one.
	Start CatalogPosition `json:"start"`
}

// GetLineage returns zero if o is nil.
func (o *PoolOrigin) GetLineage() uint64 {
	if o == nil {
		return 0
	}
	return o.Lineage
}

// ChargeConfirmation names the restore that a site has reconciled its charges with.
type ChargeConfirmation struct {
	RestoreID int64 `json:"restore_id"`
}

// RestoreStep marks the events of the audit trail that belong to a restore.
type RestoreStep string

// The steps of a restore.
const (
	RestoreStarted RestoreStep = "started"
	// RestoreRecovered marks an entry or a verdict whose scores were lost with the old ledger.
	RestoreRecovered RestoreStep = "recovered"
	RestoreFinished  RestoreStep = "finished"
)

// CheckLineage refuses to continue the catalog of another pool.
func (r CatalogRequest) CheckLineage(lineage uint64) error {
	if r.Lineage != lineage {
		return NewError(CodeConflict, "the catalog follows the pool of lineage %d; expected %d", r.Lineage, lineage)
	}
	return nil
}
