package protocol

import (
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
)

// The calls with which a reader opens a view without listing the log. Storage nodes and caches serve
// them, and also GetLatest, so that no reader loads the leader.
var (
	// GetReaderDirectory returns a Directory without members and thresholds. Any coordinator serves it too.
	GetReaderDirectory = newEndpoint[ReaderDirectoryRequest, Directory]("get-reader-directory", MemberRoles...)
	// GetEntries returns scattered entries with their inclusion proofs.
	GetEntries = newEndpoint[EntriesRequest, []ProvenEntry]("get-entries", MemberRoles...)
	// FindEntry returns the entry of a file, in the first version that has it.
	FindEntry = newEndpoint[FileRequest, FoundEntry]("find-entry", MemberRoles...)
	// DescribeBatches counts the selected batches.
	DescribeBatches = newEndpoint[DescriptionRequest, BatchDescription]("describe-batches", MemberRoles...)
	// LocateBatches finds selected batches by their position.
	LocateBatches = newEndpoint[LocationRequest, []BatchLocation]("locate-batches", MemberRoles...)
	// SummarizeTable returns the counts of a version's card.
	SummarizeTable = newEndpoint[BatchSelection, TableSummary]("summarize-table", MemberRoles...)
)

// MaxLookupCount limits EntriesRequest.Indexes and LocationRequest.Positions. A node that has spent enough on
// one call answers only a prefix of them, and the caller asks again for the rest.
const MaxLookupCount = 256

// IsLongPoll reports whether the server may hold the call for PollTimeout.
func (r LatestRequest) IsLongPoll() bool { return r.MinVersion > 0 }

// ReaderDirectoryRequest asks for the server's copy of the directory, which may be slightly old.
type ReaderDirectoryRequest struct {
	// IsCurrent makes a storage node ask the leader first.
	IsCurrent bool `json:"is_current,omitempty"`
	// MinVersion makes a storage node refuse unless it can list every table that has a batch in that version.
	MinVersion int64 `json:"min_version,omitempty"`
}

// SelectReaderFields answers GetReaderDirectory.
func (d *Directory) SelectReaderFields() Directory {
	selected := Directory{Revision: d.Revision, Coordinators: d.Coordinators, StorageNodes: d.StorageNodes}
	selected.KeyHistory = d.KeyHistory
	selected.ColluderCount = d.ColluderCount
	selected.RestoreID, selected.IsRestoring = d.RestoreID, d.IsRestoring
	for _, table := range d.Tables {
		public := Table{Name: table.Name, Schema: table.Schema, MemberSet: table.MemberSet}
		for _, later := range table.LaterRevisions {
			public.LaterRevisions = append(public.LaterRevisions, TableRevision{Schema: later.Schema})
		}
		selected.Tables = append(selected.Tables, public)
	}
	return selected
}

// EntriesRequest names entries of Version.
type EntriesRequest struct {
	Version int64   `json:"version"`
	Indexes []int64 `json:"indexes"`
}

// ProvenEntry is the hashed JSON encoding of an entry, and its RFC 6962 inclusion proof.
type ProvenEntry struct {
	Leaf  string           `json:"leaf"`
	Proof tlog.RecordProof `json:"proof"`
}

// FileRequest names the file of a batch or a model.
type FileRequest struct {
	FileDigest digest.Digest `json:"file_digest"`
}

// FoundEntry is the last entry of the version whose checkpoint is Note.
type FoundEntry struct {
	ProvenEntry
	Note string `json:"note"`
	// Prefix is as in CheckpointResponse.
	Prefix *PrefixProof `json:"prefix,omitempty"`
}

// BatchSelection is a sequence of batches, in log order.
type BatchSelection struct {
	Version int64  `json:"version"`
	Table   string `json:"table"`
	// Sites is empty to select all.
	Sites []string `json:"sites,omitempty"`
	// OmitsRecalled leaves out the batches that Version recalls.
	OmitsRecalled bool `json:"omits_recalled,omitempty"`
	// MinLogSize is the version whose recalls the answer must include. It selects nothing.
	MinLogSize int64 `json:"min_log_size,omitempty"`
}

// GetVersion returns the version that a server needs for a request that embeds s.
func (s BatchSelection) GetVersion() int64 { return max(s.Version, s.MinLogSize) }

// DescriptionRequest asks about the first MaxBatchCount selected batches, or about all if that is zero.
type DescriptionRequest struct {
	BatchSelection
	MaxBatchCount int64 `json:"max_batch_count,omitempty"`
	// AcceptsRevisions is false in the clients of release 0.6.0, which know only a table's first schema.
	AcceptsRevisions bool `json:"accepts_revisions,omitempty"`
}

// BatchDescription describes a selection, and the consensus model of its version.
type BatchDescription struct {
	LogIndex
	BatchCount int64 `json:"batch_count"`
	RowCount   int64 `json:"row_count"`
	// Revision is the highest among all of the table's batches in the version, selected or not.
	Revision SchemaRevision `json:"revision,omitempty"`
	// EmptySites lists the requested sites that have no selected batch in the version.
	EmptySites []string `json:"empty_sites,omitempty"`
	// RecalledBatchCount covers the selected batches that any known recall covers, and BatchRecallIndexes
	// lists those recalls.
	RecalledBatchCount int64   `json:"recalled_batch_count"`
	BatchRecallIndexes []int64 `json:"batch_recall_indexes,omitempty"`
	// ModelRecallIndexes lists the recalls of batches to which the model was fitted.
	ModelRecallIndexes []int64 `json:"model_recall_indexes,omitempty"`
}

// LocationRequest names selected batches. The first has position zero.
type LocationRequest struct {
	BatchSelection
	Positions []int64 `json:"positions"`
}

// BatchLocation locates a selected batch in the log, and among the selected rows.
type BatchLocation struct {
	Index    int64 `json:"index"`
	FirstRow int64 `json:"first_row"`
	RowCount int64 `json:"row_count"`
}

// BatchTotals sums batches.
type BatchTotals struct {
	BatchCount  int64   `json:"batch_count" cbor:"1,keyasint"`
	RowCount    int64   `json:"row_count" cbor:"2,keyasint"`
	ByteCount   int64   `json:"byte_count" cbor:"3,keyasint"`
	ClassCounts []int64 `json:"class_counts" cbor:"4,keyasint"`
}

// SiteTotals sums one site's selected batches.
type SiteTotals struct {
	Site           string `json:"site"`
	BatchCount     int64  `json:"batch_count"`
	RowCount       int64  `json:"row_count"`
	GeneratorCount int    `json:"generator_count"`
	// Cost is summed over the distinct generators.
	Cost budget.Budget `json:"cost"`
}

// TableSummary sums a selection.
type TableSummary struct {
	Totals BatchTotals `json:"totals"`
	// Sites is sorted by name.
	Sites []SiteTotals `json:"sites"`
	// RecalledBatchCount covers the version's batches that any known recall covers, selected or not, and
	// RecallIndexes lists those recalls.
	RecalledBatchCount int64   `json:"recalled_batch_count"`
	RecallIndexes      []int64 `json:"recall_indexes,omitempty"`
}

// Is lets errors.Is match an Error against one that holds only a code.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Message == "" && other.Code == e.Code
}
