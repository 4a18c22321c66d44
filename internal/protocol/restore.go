package protocol

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
)

// BackupRoute streams a consistent backup of the ledger from the leader, by GET.
var BackupRoute = newRoute("/v1/backup", RoleOperator)

// Endpoints for an exchange that was restored, served by the leader.
var (
	// CatchUp copies to the restored ledger some of what the storage nodes hold beyond it.
	CatchUp = newEndpoint[CatchUpRequest, CatchUpStatus]("catch-up", RoleOperator)
	// Resume makes a restored exchange writable, once CatchUp has nothing more to copy.
	Resume = newOrderedEndpoint[ResumeRequest, ResumeResponse]("resume")
	// ConfirmCharges states that the caller has re-sent its charges since Account.RestoreID.
	ConfirmCharges = newEndpoint[ChargeConfirmation, Empty]("confirm-charges", RoleSite)
)

// Endpoints with which a restored ledger is compared with a storage node, served by that node.
var (
	// ListLostDecisions returns what the node knew before a restore, and the ledger's directory now lacks.
	ListLostDecisions = newEndpoint[Empty, []LostDecision]("list-lost-decisions", RoleCoordinator)
	// ListLostSuspensions names the members of ListLostDecisions. Releases before 0.6.0 have only this one.
	ListLostSuspensions = newEndpoint[Empty, []string]("list-lost-suspensions", RoleCoordinator)
	// GetNodeDirectory is CopyDirectory for a coordinator, even an unlisted one. Releases before 0.6.0 lack it.
	GetNodeDirectory = newEndpoint[DirectoryRequest, Directory]("get-node-directory", RoleCoordinator)
	// GetCatalogTree returns the size and the root of the node's pool log.
	GetCatalogTree = newEndpoint[Empty, tlog.Tree]("get-catalog-tree", RoleCoordinator)
)

// LostDecision is the suspension of a member, unless one of its flags is set.
type LostDecision struct {
	Name         string `json:"name"`
	IsRevocation bool   `json:"is_revocation,omitempty"`
	// IsJoin marks a member that the restored directory lacks, or lists with another key.
	IsJoin bool `json:"is_join,omitempty"`
	// JoinedKeyDigests are those of the lost member, for IsJoin.
	JoinedKeyDigests []digest.Digest `json:"joined_key_digests,omitempty"`
	// IsRemoval marks a removed storage node that the restored directory has as a target.
	IsRemoval bool `json:"is_removal,omitempty"`
	// Revision is that of the last directory in which the node saw the decision. A ledger that was
	// restored from that revision or a later one has undone the decision, not lost it.
	Revision uint64 `json:"revision"`
	// RestoreID is that directory's, if it was unresumed and the node knew of no earlier loss of the decision.
	RestoreID int64 `json:"restore_id,omitempty"`
}

// IsOtherKey reports that the keys of a lost join are known, and that keyDigest identifies none of them.
func (d LostDecision) IsOtherKey(keyDigest digest.Digest) bool {
	return len(d.JoinedKeyDigests) > 0 && !slices.Contains(d.JoinedKeyDigests, keyDigest)
}

// CatchUpRequest has the option of the ResumeRequest that will follow.
type CatchUpRequest struct {
	// AllowsNewPoolID continues without the archives that cannot be replayed.
	AllowsNewPoolID bool `json:"allows_new_pool_id,omitempty"`
}

// CatchUpStatus compares a restored ledger with the storage nodes.
type CatchUpStatus struct {
	// HasMore reports that the call must be repeated.
	HasMore bool `json:"has_more"`
	// WaitReason is set if HasMore is true because of other nodes.
	WaitReason string `json:"wait_reason,omitempty"`
	// Problems describes each storage node whose catalog is unknown or conflicts with the ledger.
	Problems []string `json:"problems,omitempty"`
}

// ResumeRequest ends the read-only state of a restored exchange.
type ResumeRequest struct {
	// Checkpoints are signed notes that members hold. The pool log must contain each of them.
	Checkpoints []string `json:"checkpoints,omitempty"`
	// PoolKey is the pool_key of the operator's profile. It is used if the ledger lacks the key of a new pool ID.
	PoolKey string `json:"pool_key,omitempty"`
	// AllowsNewPoolID resumes under a new pool ID if the pool log is not known to be complete.
	AllowsNewPoolID bool `json:"allows_new_pool_id,omitempty"`
}

// ResumeResponse describes the writable exchange.
type ResumeResponse struct {
	Version int64 `json:"version"`
	// NewPoolKey is set if the pool ID is no longer the founding one.
	NewPoolKey string `json:"new_pool_key,omitempty"`
	// Problems holds the reasons for which this call changed the pool ID.
	Problems []string `json:"problems,omitempty"`
	// Changes describes what the restore changed or could not recover.
	Changes []string `json:"changes,omitempty"`
	// UnconfirmedSites cannot publish until they have re-sent their charges.
	UnconfirmedSites []string `json:"unconfirmed_sites"`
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
