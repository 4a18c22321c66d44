package protocol

var (
	// ListLostFiles returns a page of the files that a storage node cannot read, and that the operator can abandon.
	ListLostFiles = newEndpoint[Empty, []LostFile]("list-lost-files", RoleOperator)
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
	// Batches lists the file's batches of the pool that no recall covers. A stripe can have several.
	Batches []LostBatch `json:"batches,omitempty"`
	// SilentHolders lists the unreachable nodes whose shards could complete the file.
	SilentHolders []string `json:"silent_holders,omitempty"`
}

// LostBatch names a release.
type LostBatch struct {
	Site      string `json:"site"`
	ReleaseID string `json:"release_id"`
}
