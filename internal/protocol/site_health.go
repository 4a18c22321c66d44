package protocol

// Endpoints that tell a site why it could not publish.
var (
	// GetPublishingProblems is served by the leader.
	GetPublishingProblems = newEndpoint[Empty, PublishingProblems]("get-publishing-problems", RoleSite)
	// GetWriteProblem is served by each storage node. It returns "" if the node could store a batch now.
	GetWriteProblem = newEndpoint[Empty, string]("get-write-problem", RoleSite)
)

// PublishingProblems holds the causes that the ledger and its leader know.
type PublishingProblems struct {
	Exchange []string `json:"exchange,omitempty"`
	// Tables maps a table to its problem.
	Tables map[string]string `json:"tables,omitempty"`
	// FreeQuotaBytes is the unused part of the caller's quota.
	FreeQuotaBytes *int64 `json:"free_quota_bytes,omitempty"`
}
