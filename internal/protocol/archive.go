package protocol

// Every storage node keeps an archive of the ledger: a snapshot, and the commands committed since.
var (
	// PollArchive is a long poll, served by the leader, for the commands after the caller's archive.
	PollArchive = newEndpoint[ArchiveRequest, ArchiveResponse]("poll-archive", RoleStorage)
	// ArchiveSnapshotRoute streams the frames that begin an archive from a coordinator, by GET.
	ArchiveSnapshotRoute = newRoute("/v1/archive-snapshot", RoleStorage)
	// GetArchivePosition returns the end of a storage node's archive.
	GetArchivePosition = newEndpoint[Empty, ArchivePosition]("get-archive-position", RoleCoordinator)
	// ArchiveRoute streams a storage node's archive, by GET.
	ArchiveRoute = newRoute("/v1/archive", RoleCoordinator)
)

// ArchivePosition identifies a committed entry of the replicated log. The zero value precedes all.
type ArchivePosition struct {
	// Epoch increases with each restore.
	Epoch uint64 `json:"epoch"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// Checksum distinguishes the entries of two histories. It is zero if the entry was compacted.
	Checksum uint64 `json:"checksum"`
}

// IsZero reports that the position names no entry.
func (p ArchivePosition) IsZero() bool { return p == ArchivePosition{} }

// Lacks reports whether a log that ends at p lacks the committed entry at other. Neither the term
// nor the index decides alone: a deposed leader may hold more entries, and coordinators that
// started from old disks may have reached a higher term.
func (p ArchivePosition) Lacks(other ArchivePosition) bool {
	if p.Epoch != other.Epoch {
		return p.Epoch < other.Epoch
	}
	return p.Term < other.Term || p.Index < other.Index
}

// ArchiveRequest states how much of the ledger a storage node has copied.
type ArchiveRequest struct {
	Archive ArchivePosition `json:"archive"`
	Catalog CatalogPosition `json:"catalog"`
}

// ArchiveResponse continues an archive.
type ArchiveResponse struct {
	// Frame holds the next commands, or is empty after PollTimeout.
	Frame []byte `json:"frame,omitempty"`
	// NeedsSnapshot reports that the log does not continue the archive.
	NeedsSnapshot bool `json:"needs_snapshot,omitempty"`
	// Address is that of the answering coordinator, which serves ArchiveSnapshotRoute.
	Address string `json:"address"`
}
