package protocol

import "cirrus.example/cirrus/internal/format/digest"

var (
	// ListLostFiles returns a page of the files that a storage node cannot read, and that the operator can abandon.
	ListLostFiles = newEndpoint[Empty, []LostFile]("list-lost-files", RoleOperator)
	// ListVerifiedLostFiles reads the shards of the attempts now, and returns the files that are still lost.
	// ListLostFiles returns the results of earlier checks, so it must not decide an abandonment.
	ListVerifiedLostFiles = newEndpoint[[]Attempt, []LostFile]("list-verified-lost-files", RoleOperator)
	// ListPendingBatches returns the releases that await their verdicts. It needs ClusterVersion6.
	ListPendingBatches = newEndpoint[Empty, []LostBatch]("list-pending-batches", RoleStorage)
	// AbandonLostFiles is AbandonFiles that also recalls or rejects each file's batches. It omits a file that has been
	// rewritten, and returns the attempts of the others. It needs ClusterVersion6.
	AbandonLostFiles = newOrderedEndpoint[[]Abandonment, []Attempt]("abandon-lost-files")
	// AbandonFiles marks the files of these attempts as lost, so that they block no migration. It needs
	// ClusterVersion5.
	AbandonFiles = newOrderedEndpoint[[]Attempt, Empty]("abandon-files")
	// SkipLostFiles is AbandonFiles for the files that the operator has already recalled or abandoned.
	SkipLostFiles = newEndpoint[[]Attempt, Empty]("skip-lost-files", RoleStorage)
)

// LostFile is a file with too few readable shards.
type LostFile struct {
	Attempt
	Description string `json:"description"`
	// Batches lists the file's pending batches, and those of the pool that no recall covers. A stripe can have several.
	Batches []LostBatch `json:"batches,omitempty"`
	// SilentHolders lists the unreachable nodes whose shards could complete the file.
	SilentHolders []string `json:"silent_holders,omitempty"`
}

// LostFileReason is that of the recall of a lost batch.
const LostFileReason = "its file was lost"

// DescribeRefusedHolder tells the operator how to reach the shards of the named storage node.
func DescribeRefusedHolder(name string) string {
	return name + " is running with a refused certificate, and may hold shards of unreadable files; see its log. If " +
		"it missed a key rotation that a restore lost, run 'cirrus alliance rotate-keys', or stop it if it was stolen"
}

// LostBatch names a release.
type LostBatch struct {
	Site       string        `json:"site"`
	ReleaseID  string        `json:"release_id"`
	FileDigest digest.Digest `json:"file_digest"`
	// IsPending is set if the release had no verdict when it was listed.
	IsPending bool `json:"is_pending,omitempty"`
}

// Abandonment has the fields of a LostFile that the ledger needs.
type Abandonment struct {
	Attempt Attempt     `json:"attempt"`
	Batches []LostBatch `json:"batches,omitempty"`
}
