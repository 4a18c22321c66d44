package protocol

import "cirrus.example/cirrus/internal/format/digest"

// ComputeVotes lets the storage node that fits a consensus model divide its votes among the others.
var ComputeVotes = newEndpoint[VoteRequest, CachedVotes]("compute-votes", RoleStorage)

// Storage nodes copy each other's cached votes, so that a table's next fitting node need not recompute them.
var (
	// ListVotes returns the keys that the node has for the named table.
	ListVotes = newEndpoint[string, []digest.Digest]("list-votes", RoleStorage)
	// GetVotes returns the first few MiB of the requested votes, in order. It skips those that the node lacks.
	GetVotes = newEndpoint[VoteSelection, CachedVotes]("get-votes", RoleStorage)
)

// VoteSelection names entries of a table's cache.
type VoteSelection struct {
	Table string          `json:"table"`
	Keys  []digest.Digest `json:"keys"`
}

// VoteRequest names some of the publishers of a fit.
type VoteRequest struct {
	FitVersion int `json:"fit_version"`
	// Schemas holds the canonical document of each revision of the table, and RevisionIndex selects the model's.
	Schemas       []string          `json:"schemas"`
	RevisionIndex int               `json:"revision_index"`
	Publishers    []VotingPublisher `json:"publishers"`
	// HeldRevisionIndexes lists the revisions of the fit's publishers, including those that Publishers omits.
	HeldRevisionIndexes []int `json:"held_revision_indexes,omitempty"`
	// IsBackground means that no fit waits for the votes, so they get one processor.
	IsBackground bool `json:"is_background,omitempty"`
}

// VotingPublisher is one site, whose generators share one vote.
type VotingPublisher struct {
	Site       string            `json:"site"`
	Generators []VotingGenerator `json:"generators"`
	// RevisionIndex selects the schema of all its batches from the table's revisions.
	RevisionIndex int `json:"revision_index"`
}

// VotingGenerator names the batches that represent one generator.
type VotingGenerator struct {
	ID          digest.Digest   `json:"id"`
	Epsilon     float64         `json:"epsilon"`
	FileDigests []digest.Digest `json:"file_digests"`
	// RowCount is the sum over the files.
	RowCount int `json:"row_count"`
}

// CachedVotes holds entries of a fit's cache.
type CachedVotes = []CachedVote

// CachedVote has a key that depends on the fit's version, the schema and the files.
type CachedVote struct {
	Key     digest.Digest `json:"key"`
	Content []byte        `json:"content"`
}
