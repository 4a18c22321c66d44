package protocol

import (
	"slices"
	"time"
)

// GetNodeReport is answered by every node from its own state, even without a leader.
var GetNodeReport = newEndpoint[Empty, NodeReport]("get-node-report", RoleCoordinator, RoleOperator, RoleAuditor)

// NodeReport is what decides whether a node is slow, and whether a coordinator should lead.
type NodeReport struct {
	// SyncLatency is zero while it is unknown.
	SyncLatency time.Duration `json:"sync_latency_ns"`
	// Calls has the last call of each site and storage node that recently called this coordinator. Only another
	// coordinator gets it.
	Calls []RecentCall `json:"calls,omitempty"`
	// WasUnreachable reports that this coordinator recently gave up leading, because others could not reach it.
	WasUnreachable bool `json:"was_unreachable,omitempty"`
}

// RecentCall says how long ago a member called.
type RecentCall struct {
	Peer
	Age time.Duration `json:"age_ns"`
}

const (
	// minSlowSyncLatency is far above a working disk's. Below it, verdicts still take under a second.
	minSlowSyncLatency = 100 * time.Millisecond
	slowSyncFactor     = 4
)

// IsSlowSync reports that latency harms the exchange, and is much longer than the median of the known ones among
// otherLatencies. If most disks are slow, no node is to blame.
func IsSlowSync(latency time.Duration, otherLatencies ...time.Duration) bool {
	known := slices.DeleteFunc(slices.Sorted(slices.Values(otherLatencies)), func(other time.Duration) bool {
		return other == 0
	})
	return latency >= minSlowSyncLatency && len(known) > 0 && latency >= slowSyncFactor*known[(len(known)-1)/2]
}
