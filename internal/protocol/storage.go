package protocol

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
)

// Storage endpoints, served by the leading coordinator. The reads are linearizable.
var (
	// CheckUpload is a registration without its effects: it returns the refusal that the manifest
	// would get, or the first outcome of a repeat. A storage node calls it before it reads a body.
	CheckUpload = newEndpoint[Manifest, UploadCheck]("check-upload", RoleStorage)
	// AdmitUploads reports for each manifest whether CheckUpload would return neither a refusal nor a release.
	AdmitUploads = newEndpoint[[]Manifest, []bool]("admit-uploads", RoleStorage)
	// GetStoredBytes returns the total size of the named site's batches. It may be slightly stale.
	GetStoredBytes = newEndpoint[string, int64]("get-stored-bytes", RoleStorage)
	// RegisterModel appends an EntryModel for a durable file.
	RegisterModel = newEndpoint[ModelRegistration, Empty]("register-model", RoleStorage).
			withMaxRequestSize(MaxCommandSize)
	// ReplaceLayouts commits the new layouts of re-encoded files. It skips outdated replacements.
	ReplaceLayouts = newEndpoint[[]LayoutReplacement, ReplacementResponse]("replace-layouts", RoleStorage)
	// AbortAttempts permanently aborts each attempt that is not its file's committed layout.
	AbortAttempts = newEndpoint[[]Attempt, AbortResponse]("abort-attempts", RoleStorage)
	// GetCatalogChanges returns what follows a storage node's copy of the layouts and the pool log.
	// Storage nodes also serve it from their copies, for peers that reach no coordinator and for a
	// restored ledger.
	GetCatalogChanges = newEndpoint[CatalogRequest, CatalogChanges]("get-catalog-changes", NodeRoles...)
	// GetRelayedChanges is GetCatalogChanges with WaitForChange, served by any coordinator. It fails if the
	// coordinator does not soon have an acknowledged change.
	GetRelayedChanges = newEndpoint[CatalogRequest, CatalogChanges]("get-relayed-changes", RoleStorage)
	// ChangeStorageNodes starts a migration to a new membership. The migration has finished when
	// Directory.NextStorageNodes is empty.
	ChangeStorageNodes = newOrderedEndpoint[StorageChange, Empty]("change-storage-nodes")
)

// Endpoints that each storage node serves about itself.
var (
	GetStorageStatus = newEndpoint[Empty, StorageStatus](
		"get-storage-status",
		RoleOperator,
		RoleAuditor,
		RoleCoordinator,
		RoleStorage,
	)
	// ListPresentShards returns those of the attempts of which the node holds a shard not known to be corrupt.
	ListPresentShards = newEndpoint[[]Attempt, []Attempt]("list-present-shards", RoleStorage)
	// GetStorageHealth is the heartbeat between storage nodes.
	GetStorageHealth = newEndpoint[Heartbeat, StorageHealth]("get-storage-health", RoleStorage)
)

// AttemptID identifies one encoding of a file, so that the shards of two encodings never mix. It is
// a start time in Unix milliseconds, in six big-endian bytes, and ten random bytes.
type AttemptID [16]byte

// NewAttemptID returns a random ID with the given start time.
func NewAttemptID(startTimeMs int64) (id AttemptID) {
	binary.BigEndian.PutUint64(id[:], uint64(startTimeMs)<<16)
	rand.Read(id[6:])
	return id
}

// GetStartTimeMs returns the time in the ID.
func (a AttemptID) GetStartTimeMs() int64 { return int64(binary.BigEndian.Uint64(a[:]) >> 16) }

func (a AttemptID) String() string { return hex.EncodeToString(a[:]) }

// Attempt names the shards of one encoding. A node holds at most one of them.
type Attempt struct {
	FileDigest digest.Digest `json:"file_digest"`
	AttemptID  AttemptID     `json:"attempt_id"`
}

// Layout describes a Reed-Solomon coded file. Shard i belongs on Nodes[i], and any
// DataShardCount shards restore the file.
type Layout struct {
	_ struct{} `cbor:",toarray"`
	Attempt
	FileSize int64 `json:"file_size"`
	// Epoch is the Directory.StorageEpoch under which the shards were written.
	Epoch          uint64   `json:"epoch"`
	DataShardCount int      `json:"data_shard_count"`
	Nodes          []string `json:"nodes"`
	// ShardDigests holds the XXH64 digest of each shard. Nodes are trusted, so it only has to
	// detect corruption.
	ShardDigests []uint64 `json:"shard_digests"`
	// Revision is the layout's position in the ledger's sequence of layouts. The ledger sets it.
	Revision uint64 `json:"revision"`

	Options LayoutOptions `json:"options,omitzero" cbor:"-"`
}

// UploadCheck holds the first outcome of a repeated manifest, or nil for a new one.
type UploadCheck struct {
	Release *Release `json:"release,omitempty"`
	// MaxFileSize, if not zero, is the rest of a quota that is nearly used up. The node refuses a larger file
	// before it writes shards, whose collection would leave a record in the ledger.
	MaxFileSize int64 `json:"max_file_size,omitempty"`
}

// ReleaseRegistration reports a durable upload.
type ReleaseRegistration struct {
	Manifest    Signed[Manifest] `json:"manifest"`
	Layout      Layout           `json:"layout"`
	ClassCounts []int            `json:"class_counts"`
	// Inspection holds one value for each of Table.InspectionChecks.
	Inspection check.Statistics `json:"inspection"`
	// Effects belongs to a calibration batch. The leader drops it below ClusterVersion5.
	Effects []check.Effect `json:"effects,omitempty" since:"5"`
	// Source is unused. The commands of cluster version 1 have it.
	Source string `json:"source"`
	// FileIndex is that of the batch in Layout.ListFiles.
	FileIndex int `json:"file_index,omitempty" since:"5"`
}

// ModelRegistration reports a durable consensus model.
type ModelRegistration struct {
	Table         string  `json:"table"`
	Layout        Layout  `json:"layout"`
	SourceIndexes []int64 `json:"source_indexes"`
	ColluderCount int     `json:"colluder_count"`
	// PreviousModelIndex is the model entry that this one follows, or -1. If another model has
	// followed it already, the call fails with CodeConflict.
	PreviousModelIndex int64        `json:"previous_model_index"`
	ShiftBounds        []ShiftBound `json:"shift_bounds,omitempty" since:"2"`
	// Deviations has each generator of the sources, from the largest score.
	Deviations   []GeneratorDeviation `json:"deviations,omitempty" since:"2"`
	ColumnShifts []ColumnShift        `json:"column_shifts,omitempty" since:"5"`
	Classes      []ViewClass          `json:"classes,omitempty" since:"5"`
	// Refusal, if set, is the cause for which the sources allow no model. Layout is then unused.
	Refusal string `json:"refusal,omitempty" since:"5"`
	// Revision is that of the model's schema. See SelectViewRevision.
	Revision SchemaRevision `json:"revision,omitempty" since:"5"`
}

// LayoutReplacement replaces the layout whose attempt is PreviousAttemptID.
type LayoutReplacement struct {
	PreviousAttemptID AttemptID `json:"previous_attempt_id"`
	Layout            Layout    `json:"layout"`
	// Stripes, in place of PreviousAttemptID, names the stripes of a file that has no layout of its own.
	Stripes []digest.Digest `json:"stripes,omitempty" since:"5"`
}

// AbortResponse lists the attempts whose shards may be deleted.
type AbortResponse struct {
	Aborted []Attempt `json:"aborted"`
	// MinAttemptTimeMs is as in Error. It reaches the node that wrote a tile, whose refusal goes to the leader.
	MinAttemptTimeMs int64 `json:"min_attempt_time_ms,omitempty"`
}

// ReplacementResponse answers ReplaceLayouts.
type ReplacementResponse struct {
	// RefusedCount omits the replacements that were skipped because the file had another layout already.
	RefusedCount int `json:"refused_count,omitempty"`
	// Refusal is the first one, and names its file.
	Refusal *Error `json:"refusal,omitempty"`
	// MinAttemptTimeMs is as in Error. It is set if any replacement was refused.
	MinAttemptTimeMs int64 `json:"min_attempt_time_ms,omitempty"`
}

// CatalogPosition is a position in the ledger's sequence of layouts and in the pool log.
type CatalogPosition struct {
	// LayoutRevision counts the layouts ever committed, replacements included.
	LayoutRevision uint64 `json:"layout_revision"`
	Version        int64  `json:"version"`
}

// CatalogRequest names the caller's position.
type CatalogRequest struct {
	CatalogPosition
	// Lineage is that of the PoolOrigin which the catalog follows. A source of another pool refuses the call.
	Lineage uint64 `json:"lineage,omitempty"`
	// WaitForChange makes the call a long poll.
	WaitForChange bool `json:"wait_for_change,omitempty"`
}

// CatalogChanges continues a catalog. A leaf never precedes the layout of its file.
type CatalogChanges struct {
	Layouts []Layout `json:"layouts"`
	Leaves  []string `json:"leaves"`
	// Tree is the version and root hash of the log that ends with Leaves, if there are any.
	Tree    tlog.Tree `json:"tree"`
	HasMore bool      `json:"has_more,omitempty"`
	// Note is a coordinator's signed checkpoint of Tree, if it sends one, and DirectoryRevision that of the same state.
	Note              string `json:"note,omitempty"`
	DirectoryRevision uint64 `json:"directory_revision,omitempty"`
}

// StorageChange adds and removes storage nodes.
type StorageChange struct {
	Add    []Node   `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
	// KeyDigest, if set, identifies the only certificate key of the nodes in Add.
	KeyDigest digest.Digest `json:"key_digest,omitzero" since:"5"`
}

// Heartbeat asks a storage node for its health.
type Heartbeat struct {
	// HasChange asks the receiver for a heartbeat to every node: the sender's health has changed, or a node is silent.
	HasChange bool `json:"has_change,omitempty"`
}

// StorageHealth tells whether a storage node takes shards.
type StorageHealth struct {
	Name string `json:"name"`
	// HasReserve is true if the node takes the shards of re-encoded files, which a full one still does.
	HasReserve bool      `json:"has_reserve,omitempty"`
	Disk       DiskSpace `json:"disk,omitzero"`
	// TakesSmallerShards is true if a node without HasReserve still takes a shard that replaces a larger one.
	TakesSmallerShards bool `json:"takes_smaller_shards,omitempty"`
	// IsWritable is false while the disk is full, failing or stalled.
	IsWritable bool `json:"is_writable"`
	// IsStalled means that a read or write of the disk has been in progress for seconds.
	IsStalled bool `json:"is_stalled,omitempty"`
	// IsLagging means that the node reaches no leader, or is far behind it.
	IsLagging bool `json:"is_lagging,omitempty"`
	// HasSpareCapacity means that the node has lately kept no upload waiting.
	HasSpareCapacity bool `json:"has_spare_capacity,omitempty"`
	// HasSlowReencoding means that the node's re-encoding has lately been slow and failed.
	HasSlowReencoding bool `json:"has_slow_reencoding,omitempty"`
	// UnwritableNodes lists the storage nodes that do not take this node's shards.
	UnwritableNodes []string `json:"unwritable_nodes,omitempty"`
	// ReachableNodes lists the storage nodes that answered this node's last heartbeat.
	ReachableNodes []string `json:"reachable_nodes,omitempty"`
	// FitFailures maps a table to the error with which this node's fits of it keep failing.
	FitFailures map[string]string `json:"fit_failures,omitempty"`
}

// DiskSpace describes the file system of a storage node's shards.
type DiskSpace struct {
	TotalBytes int64 `json:"total_bytes"`
	FreeBytes  int64 `json:"free_bytes"`
	// IsLow is set below a quarter of the stored bytes, and IsFull once the node takes no new file.
	IsLow  bool `json:"is_low,omitempty"`
	IsFull bool `json:"is_full,omitempty"`
}

// StorageStatus describes one storage node.
type StorageStatus struct {
	StorageHealth
	CatalogPosition
	// LatestClusterVersion is the highest that the node's release supports.
	LatestClusterVersion ClusterVersion `json:"latest_cluster_version,omitempty"`
	// FileCount and FileBytes cover every committed file of the exchange, before coding. A stripe is one file.
	FileCount int64 `json:"file_count"`
	FileBytes int64 `json:"file_bytes"`
	// StoredBytes is the disk space of this node's shards.
	StoredBytes int64 `json:"stored_bytes"`
	// DaysUntilFull extrapolates the last week's growth. It is absent if the pool has not grown.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
	// MissingShardCount is this node's repair backlog.
	MissingShardCount int64 `json:"missing_shard_count"`
	// OutdatedLayoutCount counts the files of the exchange that await re-encoding, because they
	// were written with nodes down or under an earlier membership.
	OutdatedLayoutCount int64 `json:"outdated_layout_count"`
	// LostBatches describes the first unrecalled batches that have too few intact shards, and counts the other such files.
	LostBatches []string `json:"lost_batches,omitempty"`
	// UnavailableFileCount is the number of files that the node has found to need shards of nodes that do not answer it.
	UnavailableFileCount int `json:"unavailable_file_count,omitempty"`
	// FailingHolders names those of them that answer heartbeats, but have failed to serve these shards.
	FailingHolders []string `json:"failing_holders,omitempty"`
	// MigrationProblems describes the nodes and the disk space for which a migration waits.
	MigrationProblems []string `json:"migration_problems,omitempty"`
	// LostTileCount is the number of tiles that the node has found to have too few intact shards.
	LostTileCount int `json:"lost_tile_count,omitempty"`
	// IsFullyRedundant reports that the node has caught up with the ledger and has no repair
	// backlog. The exchange has full redundancy when every node reports it.
	IsFullyRedundant bool `json:"is_fully_redundant"`

	// These count events since the process started.
	ScrubPassCount      int64 `json:"scrub_pass_count"`
	CorruptShardCount   int64 `json:"corrupt_shard_count"`
	RepairedShardCount  int64 `json:"repaired_shard_count"`
	CollectedShardCount int64 `json:"collected_shard_count"`
	RefusedUploadCount  int64 `json:"refused_upload_count"`
}

// GetTargetNodes returns the storage nodes to which new layouts are written.
func (d *Directory) GetTargetNodes() []Node {
	if len(d.NextStorageNodes) > 0 {
		return d.NextStorageNodes
	}
	return d.StorageNodes
}

// HasStorageNode reports whether the named node may hold shards that a layout counts on.
func (d *Directory) HasStorageNode(name string) bool {
	return slices.Contains(ListNames(slices.Concat(d.StorageNodes, d.NextStorageNodes)), name)
}

// CheckAddedStorageNode refuses a node that would take the name of another, whose shards it lacks.
// It admits the repeat of an addition.
func (d *Directory) CheckAddedStorageNode(added Node) error {
	if d.HasStorageNode(added.Name) && !slices.Contains(d.GetTargetNodes(), added) {
		return NewError(
			CodeConflict,
			"%s is already the name of a storage node; choose another name, and remove the old node afterwards",
			added.Name,
		)
	}
	return nil
}

// ListNames returns the name of each node.
func ListNames(nodes []Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// MergeNodes returns a copy of nodes in which each update replaces the node of its name, or is appended.
func MergeNodes(nodes, updates []Node) []Node {
	merged := slices.Clone(nodes)
	for _, update := range updates {
		if index := slices.IndexFunc(merged, func(node Node) bool { return node.Name == update.Name }); index >= 0 {
			merged[index] = update
		} else {
			merged = append(merged, update)
		}
	}
	return merged
}
