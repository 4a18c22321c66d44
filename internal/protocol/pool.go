package protocol

import (
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
)

// GetLatest returns the newest checkpoint. The leading coordinator, storage nodes and caches serve it, linearizably.
var GetLatest = newEndpoint[LatestRequest, CheckpointResponse]("get-latest", MemberRoles...)

// Pinned reads, served by every coordinator, storage node and cache from its own copy of the
// pool log. A copy that has not reached the version answers CodeUnavailable. A follower answers CodeNotLeader
// unless a leader has confirmed to it that the version is archived.
var (
	GetCheckpoint = newEndpoint[CheckpointRequest, CheckpointResponse]("get-checkpoint", MemberRoles...)
	GetPage       = newEndpoint[PageRequest, Page]("get-page", MemberRoles...)
	// GetLogIndex locates the model and recall entries, so that a reader need not scan the log.
	GetLogIndex = newEndpoint[LogIndexRequest, LogIndex]("get-log-index", MemberRoles...)
)

// Consensus model endpoints, served by storage nodes and caches.
var (
	ListPendingModels = newEndpoint[PendingModelsRequest, PendingModels]("list-pending-models", MemberRoles...)
	DescribeModel     = newEndpoint[ModelRequest, ModelDescription]("describe-model", MemberRoles...)
)

// ModelRequest names the file of an EntryModel.
type ModelRequest struct {
	FileDigest digest.Digest `json:"file_digest"`
}

// ModelDescription tells a client about a model, so that no client decodes the model formats.
type ModelDescription struct {
	// HasSiteRows means that each file of the view holds rows of its batch, and not drawn ones.
	HasSiteRows bool `json:"has_site_rows"`
}

// PendingModelsRequest selects one table, or all if Table is empty.
type PendingModelsRequest struct {
	Table string `json:"table,omitempty"`
	// Version, if set, ignores the sites that first published after it, so that a wait ends while sites join.
	Version int64 `json:"version,omitempty"`
	// Wait makes the call a long poll, which ends when no selected table is pending.
	Wait bool `json:"wait,omitempty"`
}

// IsLongPoll reports whether the server may hold the call for PollTimeout.
func (r PendingModelsRequest) IsLongPoll() bool { return r.Wait }

// PendingModels lists the tables that have enough publishers for a consensus model, but whose
// newest one is missing, is unsafe or has other publishers. The exchange is about to refit them.
type PendingModels struct {
	Tables []string `json:"tables"`
	// BlockedTables would be in Tables, but their fit fails or cannot be stored. Their earlier model is served.
	BlockedTables []string `json:"blocked_tables,omitempty"`
	// Version is that of the request, or else the latest.
	Version int64 `json:"version"`
	// Problems maps a table that has batches to the cause for which its consensus view is not
	// served in the latest version, or cannot be updated.
	Problems map[string]string `json:"problems,omitempty"`
}

// PageSize is the number of entries in a full page. As a power of two, it makes each page a
// subtree of the log's Merkle tree.
const PageSize = 128

// EntryKind is the kind of a pool log entry.
type EntryKind string

// The entry kinds.
const (
	EntryBatch  EntryKind = "batch"
	EntryRecall EntryKind = "recall"
	EntryModel  EntryKind = "model"
	// EntryPool changes the pool ID, after a restore that may have lost versions.
	EntryPool EntryKind = "pool"
)

// Entry is one record of the pool log. Version N of the pool is the entries with Index < N.
type Entry struct {
	Index int64     `json:"index"`
	Kind  EntryKind `json:"kind"`
	// TimeMs is the leader's clock, in Unix milliseconds. It is informational.
	TimeMs int64 `json:"time_ms"`

	// These four identify a batch. A recall covers every earlier batch that matches those of
	// them that it sets, and always sets Site. A model sets Table.
	Table       string        `json:"table,omitempty"`
	Site        string        `json:"site,omitempty"`
	GeneratorID digest.Digest `json:"generator_id,omitzero"`
	ReleaseID   string        `json:"release_id,omitempty"`

	// Revision selects the schema of a batch's or a model's file.
	Revision SchemaRevision `json:"revision,omitempty"`

	FileDigest digest.Digest `json:"file_digest,omitzero"`
	FileSize   int64         `json:"file_size,omitempty"`

	// GeneratorCost is charged once for all batches of the generator.
	GeneratorCost budget.Budget `json:"generator_cost,omitzero"`
	RowCount      int           `json:"row_count,omitempty"`
	ClassCounts   []int         `json:"class_counts,omitempty"`

	// Reason explains a recall or a withdrawal.
	Reason string `json:"reason,omitempty"`

	// PoolID is the new ID in an EntryPool.
	PoolID string `json:"pool_id,omitempty"`

	// SourceIndexes lists the batches that a model was fitted to. None was recalled before Index.
	SourceIndexes []int64 `json:"source_indexes,omitempty"`
	ColluderCount int     `json:"colluder_count,omitempty"`
	// PublisherCount is the number of sites among the sources. It is zero in the models of cluster
	// version 1, which a recall does not withdraw.
	PublisherCount int `json:"publisher_count,omitempty"`
	// MemberCount and AllianceColluderCount are set in the model of a table that has a member list.
	MemberCount           int `json:"member_count,omitempty"`
	AllianceColluderCount int `json:"alliance_colluder_count,omitempty"`
	// ShiftBounds is set for a model of a table that holds no scans.
	ShiftBounds []ShiftBound `json:"shift_bounds,omitempty"`
	// ColumnShifts has each column of such a table that is no outcome.
	ColumnShifts []ColumnShift `json:"column_shifts,omitempty"`
	// Classes is set for a model of scans, and for a refusal of one.
	Classes []ViewClass `json:"classes,omitempty"`

	// Format is EntryFormat, or zero in the entries of releases 0.1.0 to 0.3.0. The last entry of a
	// version selects the rules by which that version is read, so a new rule changes no old version.
	Format int `json:"format,omitempty"`
}

// EntryFormat marks the versions whose recalls also withdraw batches from the published view.
const EntryFormat = 2

// IsRecalledBy reports whether e is a batch that recall covers.
func (e *Entry) IsRecalledBy(recall *Entry) bool {
	return e.Kind == EntryBatch && recall.Kind == EntryRecall && e.Index < recall.Index &&
		e.Site == recall.Site &&
		(recall.Table == "" || e.Table == recall.Table) &&
		(recall.GeneratorID.IsZero() || e.GeneratorID == recall.GeneratorID) &&
		(recall.ReleaseID == "" || e.ReleaseID == recall.ReleaseID)
}

// LatestRequest asks for the newest checkpoint and a proof that it extends KnownVersion.
type LatestRequest struct {
	KnownVersion int64 `json:"known_version"`
	// MinVersion makes the call a long poll for a version of at least this number.
	MinVersion int64 `json:"min_version,omitempty"`
}

// CheckpointRequest asks for the checkpoint of Version and a proof that it is consistent with
// KnownVersion, which may be earlier or later.
type CheckpointRequest struct {
	Version      int64 `json:"version"`
	KnownVersion int64 `json:"known_version"`
}

// CheckpointResponse is a signed checkpoint.
type CheckpointResponse struct {
	// Note is a signed note with three lines: pool ID, version and base64 root hash.
	Note string `json:"note"`
	// Prefix is set if Note is of a later version than the requested one. A storage node without a
	// signing key relays its newest note from the coordinators.
	Prefix *PrefixProof `json:"prefix,omitempty"`
	// Proof is the RFC 6962 consistency proof, empty if either version is zero.
	Proof tlog.TreeProof `json:"proof"`
	// DirectoryRevision is set in the leader's answer to GetLatest, so that a storage node can tell
	// whether it knows of every suspension and revocation.
	DirectoryRevision uint64 `json:"directory_revision,omitempty"`
}

// PrefixProof shows that a version is a prefix of a signed one.
type PrefixProof struct {
	Version  int64          `json:"version"`
	RootHash tlog.Hash      `json:"root_hash"`
	Proof    tlog.TreeProof `json:"proof"`
}

// PageRequest asks for the entries of Version from Start to the end of Start's page.
type PageRequest struct {
	Version int64 `json:"version"`
	Start   int64 `json:"start"`
}

// Page holds consecutive entries.
type Page struct {
	// Leaves are the hashed JSON encodings of the entries.
	Leaves []string `json:"leaves"`
	// Proof is the RFC 6962 inclusion proof of the whole page's root hash, in the tree whose
	// leaves are the version's page roots.
	Proof tlog.RecordProof `json:"proof"`
}

// LogIndexRequest names a table and a version.
type LogIndexRequest struct {
	Table   string `json:"table"`
	Version int64  `json:"version"`
}

// LogIndex locates special entries.
type LogIndex struct {
	// ModelIndex is the table's last model entry in the version, or -1 if it has none or withdraws it.
	ModelIndex int64 `json:"model_index"`
	// Refusal is the cause of a ModelIndex of -1. It can follow the word "because".
	Refusal string `json:"refusal,omitempty"`
	// WithdrawalIndex is the entry that withdraws the model, or zero.
	WithdrawalIndex int64 `json:"withdrawal_index,omitempty"`
	// RecallIndexes lists every recall that the server knows, those after the version included.
	RecallIndexes []int64 `json:"recall_indexes"`
}
