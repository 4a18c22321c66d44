package protocol

// BackupRoute streams a consistent backup of the ledger from the leader, by GET.
var BackupRoute = newRoute("/v1/backup", RoleOperator)

// Endpoints for an exchange that was restored, served by the leader.
var (
	// CatchUp copies to the restored ledger some of what the storage nodes hold beyond it.
	CatchUp = newEndpoint[Empty, CatchUpStatus]("catch-up", RoleOperator)
	// Resume makes a restored exchange writable, once CatchUp has nothing more to copy.
	Resume = newEndpoint[ResumeRequest, ResumeResponse]("resume", RoleOperator)
	// ConfirmCharges states that the caller has re-sent its charges since Account.RestoreID.
	ConfirmCharges = newEndpoint[ChargeConfirmation, Empty]("confirm-charges", RoleSite)
)

// ListLostSuspensions is served by storage nodes. It names the members that the node knew as
// suspended before a restore, and that the ledger now lists as active.
var ListLostSuspensions = newEndpoint[Empty, []string]("list-lost-suspensions", RoleCoordinator)

// CatchUpStatus compares a restored ledger with the storage nodes.
type CatchUpStatus struct {
	// HasMore reports that the call must be repeated.
	HasMore bool `json:"has_more"`
	// Problems describes each storage node whose catalog is unknown or conflicts with the ledger.
	Problems []string `json:"problems,omitempty"`
}

// ResumeRequest ends the read-only state of a restored exchange.
type ResumeRequest struct {
	// Checkpoints are signed notes that members hold. The pool log must contain each of them.
	Checkpoints []string `json:"checkpoints,omitempty"`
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
