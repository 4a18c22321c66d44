package protocol

// The calls of an epoch change.
var (
	// Promise is served by every coordinator and storage node, from its own state. It checks only the caller's
	// certificate, because no directory may be available.
	Promise = newEndpoint[PromiseRequest, LogReport]("promise", RoleCoordinator)
	// DeclareLost lets a waiting epoch change continue without the named voters. It removes no node.
	DeclareLost = newEndpoint[Declaration, Declaration]("continue-without", RoleOperator)
	// AnnounceStorageNode is served by every coordinator, also to a caller that its ledger does not list. It returns true
	// if the caller must repeat it with its directory.
	AnnounceStorageNode = newEndpoint[Announcement, bool]("announce-storage-node", RoleStorage).
				withMaxRequestSize(MaxCommandSize)
)

// Announcement describes the directory of a storage node that no leader serves.
type Announcement struct {
	// Revision is zero if the node has none.
	Revision  uint64     `json:"revision,omitempty"`
	Directory *Directory `json:"directory,omitempty"`
}

// PromiseRequest asks a node to refuse the leaders of all epochs below Epoch.
type PromiseRequest struct {
	// Epoch is zero in a probe, which changes nothing.
	Epoch uint64 `json:"epoch,omitempty"`
	// Candidate is a nonce. A node grants an epoch to one Candidate only.
	Candidate uint64 `json:"candidate,omitempty"`
	// Round lets the candidate match an answer to its request.
	Round int `json:"round,omitempty"`
}

// LogReport describes a node's copy of the ledger's log.
type LogReport struct {
	Node Node `json:"node"`
	Role Role `json:"role"`
	// Incarnation is a nonce that the node drew at its start, or when it found its copy damaged.
	Incarnation uint64 `json:"incarnation"`
	// Promise is the highest epoch that the node has promised or followed.
	Promise   uint64          `json:"promise"`
	IsGranted bool            `json:"is_granted,omitempty"`
	End       ArchivePosition `json:"end"`
	// Acknowledged is the last entry that the node knows to be acknowledged.
	Acknowledged ArchivePosition `json:"acknowledged,omitzero"`
	// VoterChange is an acknowledged entry after the last change of the voters that a coordinator's profile records.
	VoterChange ArchivePosition `json:"voter_change,omitzero"`
	// IsRecovered reports that this incarnation has caught up, so that its disk has lost nothing.
	IsRecovered bool `json:"is_recovered,omitempty"`
	// IsBlank reports that no incarnation has recovered on this disk.
	IsBlank bool `json:"is_blank,omitempty"`
	// HasRunBefore reports that a coordinator has recovered on some disk.
	HasRunBefore bool `json:"has_run_before,omitempty"`
	// HasLeader reports that a coordinator has recently had a leader, or is joining a Raft group.
	HasLeader bool `json:"has_leader,omitempty"`
	// Restore began the lineage of End. A coordinator sets it until it knows of an acknowledged entry of that lineage.
	Restore *RestoreRecord `json:"restore,omitempty"`
}

// RestoreRecord holds what a restore to a new pool ID knew of the earlier history.
type RestoreRecord struct {
	// Base is the end of the adopted log.
	Base ArchivePosition `json:"base"`
	// LastEpochs holds, by lineage, the last epoch that this restore or an earlier one gives up.
	LastEpochs map[uint64]uint64 `json:"last_epochs"`
	// MinLineage follows a restore without a record. Every lineage below it is given up.
	MinLineage uint64 `json:"min_lineage,omitempty"`
	// IsFencing reports that the lineage of Base cannot serve unnoticed by a majority of the new archives. Once they
	// have acknowledged an entry, the leader clears it, and gives up every epoch of that lineage.
	IsFencing bool `json:"is_fencing,omitempty"`
	// IsLossProven reports evidence of an acknowledged entry after Base.
	IsLossProven bool `json:"is_loss_proven,omitempty"`
}

// Declaration names the voters whose disks count as failed in one epoch change.
type Declaration struct {
	Names []string `json:"names"`
	// WaitID identifies the coordinator's wait, so that a delayed request cannot affect a later one. A request with
	// another WaitID changes nothing, and its answer has the current one.
	WaitID uint64 `json:"wait_id,omitempty"`
}
