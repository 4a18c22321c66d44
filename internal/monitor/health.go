package monitor

import (
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

// nodeTimeout exceeds the time for which a storage node waits for the ledger before it reports.
const nodeTimeout = 2 * time.Second

// StateHealthy is the state of a node that has caught up and takes writes.
const StateHealthy = "healthy"

// NodeHealth is the result of probing one node.
type NodeHealth struct {
	protocol.NodeStatus
	State string `json:"state"`
	// Storage is nil for a coordinator, and for a storage node that does not answer.
	Storage *protocol.StorageStatus `json:"storage,omitempty"`
}

// ProbeNodes probes nodes concurrently. The caller is an operator or an auditor.
func ProbeNodes(ctx context.Context, caller *rpc.Client, nodes []protocol.NodeStatus) []NodeHealth {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	results := make([]NodeHealth, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() { results[index] = probeNode(ctx, caller, node) })
	}
	probes.Wait()
	return results
}

func probeNode(ctx context.Context, caller *rpc.Client, node protocol.NodeStatus) NodeHealth {
	health := NodeHealth{NodeStatus: node, State: "unavailable"}
	if node.Role == protocol.RoleCoordinator {
		if node.IsOnline && CheckNodeReadiness(ctx, caller, node.Role, node.Address) == nil {
			health.State = StateHealthy
		}
		return health
	}
	status, err := rpc.Call(ctx, caller, node.Address, protocol.GetStorageStatus, protocol.Empty{})
	switch {
	case err != nil:
		return health
	case !status.IsWritable:
		health.State = "read-only"
	case !status.IsFullyRedundant:
		health.State = "repairing"
	default:
		health.State = StateHealthy
	}
	health.Storage = &status
	return health
}
