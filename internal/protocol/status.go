package protocol

// GetStatus returns an overview of the exchange. The leading coordinator serves it.
var GetStatus = newEndpoint[Empty, Status]("get-status", RoleOperator, RoleAuditor, RoleCoordinator)

// Status is the state of the exchange. Its size does not grow with the history.
type Status struct {
	TimeMs        int64  `json:"time_ms"`
	Leader        string `json:"leader"`
	Term          uint64 `json:"term"`
	Version       int64  `json:"version"`
	ColluderCount int    `json:"colluder_count"`
	// LayoutRevision is that of the newest layout, or zero if the leader's release does not report it.
	LayoutRevision uint64 `json:"layout_revision,omitempty"`
	// ClusterVersion is zero if the leader's release predates cluster versions.
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty"`
	// OutdatedNodes keep the cluster version below the leader's latest: each runs an older release,
	// or is down.
	OutdatedNodes []string `json:"outdated_nodes,omitempty"`
	// PendingCount is the backlog: acknowledged releases without a verdict.
	PendingCount       int           `json:"pending_count"`
	OldestPendingAgeMs int64         `json:"oldest_pending_age_ms"`
	Tables             []TableStatus `json:"tables"`
	Sites              []SiteStatus  `json:"sites"`
	Nodes              []NodeStatus  `json:"nodes"`
	// ArchiveVoters names the storage nodes of which a majority must sync each command, and IdleArchiveVoters those
	// that are silent, recovering, or unable to sync.
	ArchiveVoters     []string `json:"archive_voters,omitempty"`
	IdleArchiveVoters []string `json:"idle_archive_voters,omitempty"`
	// RemovedStorageNodes names those that have been drained, from ClusterVersion4 on.
	RemovedStorageNodes []string `json:"removed_storage_nodes,omitempty"`
	// IsAwaitingSiteReports means that the leader is too new to know which sites are offline.
	IsAwaitingSiteReports bool `json:"is_awaiting_site_reports,omitempty"`
	// RecentRejections is ordered newest first.
	RecentRejections []Release `json:"recent_rejections"`
}

// AreAllStorageNodesOffline reports whether SiteStatus.IsOnline says nothing about the sites, because the
// leader learns it from the storage nodes.
func (s *Status) AreAllStorageNodesOffline() bool {
	hasStorageNode := false
	for _, node := range s.Nodes {
		if node.Role == RoleStorage && node.IsOnline {
			return false
		}
		hasStorageNode = hasStorageNode || node.Role == RoleStorage
	}
	return hasStorageNode
}

// DescribeSiteState returns "suspended", "online", "offline" or "unknown".
func (s *Status) DescribeSiteState(site SiteStatus) string {
	switch {
	case site.IsSuspended:
		return "suspended"
	case site.IsOnline:
		return "online"
	case s.IsAwaitingSiteReports || s.AreAllStorageNodesOffline():
		return "unknown"
	}
	return "offline"
}

// ReleaseCounts sums the verdicts of a site or a table. Calibration batches are left out.
type ReleaseCounts struct {
	AcceptedCount    int64 `json:"accepted_count"`
	RejectedCount    int64 `json:"rejected_count"`
	AcceptedRowCount int64 `json:"accepted_row_count"`
}

// AddVerdict counts the final state of the release that manifest describes.
func (c *ReleaseCounts) AddVerdict(manifest *Manifest, state ReleaseState) {
	if state == StateAccepted {
		c.AcceptedCount++
		c.AcceptedRowCount += int64(manifest.RowCount)
	} else if !manifest.IsCalibration {
		c.RejectedCount++
	}
}

// VotingRecord compares a validator's scores with the verdicts of its panels.
type VotingRecord struct {
	ScoreCount int64 `json:"score_count"`
	// DissentingPassCount is the number of passing scores for releases that their panels rejected.
	DissentingPassCount int64 `json:"vouch_count"`
	// DissentingFailCount is the number of failing scores for releases that their panels accepted.
	DissentingFailCount int64 `json:"veto_count"`
}

// CountDissents returns the number of scores that opposed their panel's verdict.
func (r VotingRecord) CountDissents() int64 { return r.DissentingPassCount + r.DissentingFailCount }

// AddScore counts one score for a release that a panel accepted or rejected.
func (r *VotingRecord) AddScore(isPassing bool, state ReleaseState) {
	r.ScoreCount++
	if isPassing && state == StateRejected {
		r.DissentingPassCount++
	} else if !isPassing && state == StateAccepted {
		r.DissentingFailCount++
	}
}

// DissentRecord counts the generators about which a validator opposed a verdict, from ClusterVersion5 on. A
// validator scores one generator's batches alike, so they are one piece of evidence, however many there are.
type DissentRecord struct {
	VouchedGeneratorCount int64 `json:"vouched_generator_count"`
	VetoedGeneratorCount  int64 `json:"vetoed_generator_count"`
}

// TableStatus is the state of one table.
type TableStatus struct {
	Name                string `json:"name"`
	IsCalibrated        bool   `json:"is_calibrated"`
	ValidatorCount      int    `json:"validator_count"`
	CalibratedSiteCount int    `json:"calibrated_site_count"`
	ReleaseCounts
	VerdictLatency LatencySummary `json:"verdict_latency"`
	View           ViewStatus     `json:"view,omitzero"`
	// Validators lists the active sites that have a reference. Release 0.3.0 omits it.
	Validators []string `json:"validators,omitempty"`
	// MemberSet is as the operator set it. Status.GetMembership returns the figures that apply.
	MemberSet MemberSet `json:"member_set,omitzero"`
	// LaterRevisions starts with revision 2. The validators and calibrations above are those of the first.
	LaterRevisions []RevisionStatus `json:"later_revisions,omitempty"`
}

// LatencySummary describes the time from registration to verdict, over the most recent releases
// that the current leader decided.
type LatencySummary struct {
	SampleCount int   `json:"sample_count"`
	P50Ms       int64 `json:"p50_ms"`
	P99Ms       int64 `json:"p99_ms"`
	MaxMs       int64 `json:"max_ms"`
}

// SiteStatus is the state of one site.
type SiteStatus struct {
	Name        string `json:"name"`
	IsSuspended bool   `json:"is_suspended"`
	// IsOnline reports whether the site has a working score stream to a storage node.
	IsOnline bool `json:"is_online"`
	Balance
	StoredBytes  int64 `json:"stored_bytes"`
	QuotaBytes   int64 `json:"quota_bytes"`
	PendingCount int   `json:"pending_count"`
	// MinReleaseIntervalMs is the rate limit that repeated rejections caused, or zero.
	MinReleaseIntervalMs int64 `json:"min_release_interval_ms"`
	ReleaseCounts
	VotingRecord
	DissentRecord
}

// NodeStatus is the state of a coordinator or a storage node, as the leader sees it.
type NodeStatus struct {
	Node
	Role     Role `json:"role"`
	IsOnline bool `json:"is_online"`
}
