package protocol

import "cmp"

// Every storage node keeps an archive of the ledger: a snapshot, and the commands committed since.
var (
	// PollArchive is a long poll, served by the leader, for the commands after the caller's archive.
	PollArchive = newEndpoint[ArchiveRequest, ArchiveResponse]("poll-archive", RoleStorage)
	// ArchiveSnapshotRoute streams the frames that begin an archive from a coordinator, by GET.
	ArchiveSnapshotRoute = newRoute("/v1/archive-snapshot", RoleStorage)
	// GetArchiveFrame returns the Frame and HasMore that follow a position, without the effects of a poll.
	GetArchiveFrame = newEndpoint[ArchivePosition, ArchiveResponse]("get-archive-frame", RoleStorage)
	// RelayedFramesRoute streams the committed commands after ArchiveEndHeader from any coordinator, by GET, as it
	// applies them.
	RelayedFramesRoute = newRoute("/v1/relayed-frames", RoleStorage)
	// GetArchivePosition returns the end of a storage node's archive.
	GetArchivePosition = newEndpoint[Empty, ArchivePosition]("get-archive-position", RoleCoordinator)
	// ArchiveRoute streams a storage node's archive, by GET.
	ArchiveRoute = newRoute("/v1/archive", RoleCoordinator)
)

// ArchiveEndHeader holds an ArchivePosition.
const ArchiveEndHeader = "Cirrus-Archive-End"

// ArchivePosition identifies an entry of the replicated log. The zero value precedes all.
type ArchivePosition struct {
	// Lineage increases when a restore abandons the earlier log. Logs of different lineages are unrelated.
	Lineage uint64 `json:"epoch"`
	Term    uint64 `json:"term"`
	Index   uint64 `json:"index"`
	// Checksum distinguishes the entries of two histories. It is zero if the entry was compacted.
	Checksum uint64 `json:"checksum"`
	// CommandIndex and CommandChecksum identify the last entry through Index that is not empty, because
	// two histories can have equal empty entries. They are zero if it is unknown.
	CommandIndex    uint64 `json:"command_index,omitempty"`
	CommandChecksum uint64 `json:"command_checksum,omitempty"`
}

// IsZero reports that the position names no entry.
func (p ArchivePosition) IsZero() bool { return p == ArchivePosition{} }

// IsBefore reports that a log which ends at p is less up to date than one which ends at other.
func (p ArchivePosition) IsBefore(other ArchivePosition) bool {
	return cmp.Or(
		cmp.Compare(p.Lineage, other.Lineage), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index),
	) < 0
}

// ConflictsWith reports that p belongs to another history than a log of the same lineage. getChecksum
// returns the checksum of that log's entry at index, or zero if it is unknown.
func (p ArchivePosition) ConflictsWith(getChecksum func(index uint64) uint64) bool {
	isDifferent := func(index, expected uint64) bool {
		actual := getChecksum(index)
		return expected != 0 && actual != 0 && actual != expected
	}
	return isDifferent(p.Index, p.Checksum) || isDifferent(p.CommandIndex, p.CommandChecksum)
}

// ArchiveRequest states how much of the ledger a storage node has copied.
type ArchiveRequest struct {
	Archive ArchivePosition `json:"archive"`
	Catalog CatalogPosition `json:"catalog"`
	// SyncedIndex is the index through which the disk holds Archive. It is zero while writes fail.
	SyncedIndex uint64 `json:"synced_index,omitempty"`
	// IsImmediate asks for an answer without a wait for new commands.
	IsImmediate bool `json:"is_immediate,omitempty"`
	// HasRelay reports that the node gets its frames from a follower, and syncs each. The leader sends none.
	HasRelay bool `json:"has_relay,omitempty"`
	// Address is the caller's. A leader of cluster version 4 needs it.
	Address string `json:"address,omitempty"`

	// These are the fields of the caller's LogReport.
	Incarnation  uint64          `json:"incarnation,omitempty"`
	Promise      uint64          `json:"promise,omitempty"`
	Acknowledged ArchivePosition `json:"acknowledged,omitzero"`
	IsRecovered  bool            `json:"is_recovered,omitempty"`
}

// RelayAdvice lets a storage node choose the follower from which it copies the ledger.
type RelayAdvice struct {
	// IsBusy asks the node to use one even if the leader is as near.
	IsBusy bool `json:"is_busy,omitempty"`
	// Rank differs between the nodes, and spreads them over the followers.
	Rank int `json:"rank,omitempty"`
}

// ArchiveResponse continues an archive.
type ArchiveResponse struct {
	// Frame holds the next commands, or is empty after PollTimeout.
	Frame []byte      `json:"frame,omitempty"`
	Relay RelayAdvice `json:"relay,omitzero"`
	// OverdueIndex answers HasRelay. A follower that has not delivered that entry is too slow.
	OverdueIndex uint64 `json:"overdue_index,omitempty"`
	// SpareCount is the number of voters beyond those that the leader asks to sync.
	SpareCount int `json:"spare_count,omitempty"`
	// NeedsSnapshot reports that the log does not continue the archive.
	NeedsSnapshot bool `json:"needs_snapshot,omitempty"`
	// HasConflict accompanies NeedsSnapshot if the archive holds entries that the log lacks.
	HasConflict bool `json:"has_conflict,omitempty"`
	// Epoch is the leader's.
	Epoch uint64 `json:"epoch,omitempty"`
	// Acknowledged is the last entry that a majority of both tiers has synced.
	Acknowledged ArchivePosition `json:"acknowledged,omitzero"`
	// IsRecovered reports that the incarnation of the request has caught up.
	IsRecovered bool `json:"is_recovered,omitempty"`
	// NeedsSync asks the node to sync its archive and poll again at once, because answers wait for that.
	NeedsSync bool `json:"needs_sync,omitempty"`
	// HasMore reports that Frame reached its size limit.
	HasMore bool `json:"has_more,omitempty"`
	// Address is that of the answering coordinator, which serves ArchiveSnapshotRoute.
	Address string `json:"address"`
}
