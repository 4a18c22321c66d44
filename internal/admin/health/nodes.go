package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/admin/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// nodeTimeout exceeds the time for which a storage node waits for the ledger before it reports.
const nodeTimeout = 2 * time.Second

// The states of a node. A storage node with a broken link has a state that names the other nodes.
const (
	// StateHealthy means that the node has caught up and takes writes.
	StateHealthy     = "healthy"
	stateUnavailable = "unavailable"
	stateUntrusted   = "running with a refused certificate"
	stateLeaderless  = "without a leader"
	stateRefusing    = "refusing all requests"
	stateReadOnly    = "read-only"
	stateLagging     = "behind the ledger"
	stateAtLatest    = "at the latest version, without a leader"
	stateRepairing   = "repairing"
)

// Node is the result of probing one node.
type Node struct {
	protocol.NodeStatus
	State string `json:"state"`
	Zone  string `json:"zone,omitempty"`
	// Detail is a running coordinator's explanation of the missing leader, or of why it cannot follow the leader.
	Detail string `json:"detail,omitempty"`
	// SyncLatencyMs is the median time of the disk's recent syncs, or zero if it is unknown.
	SyncLatencyMs float64 `json:"sync_latency_ms,omitempty"`
	// IsSlow marks a disk that is much slower than those of most nodes. The node still counts as healthy.
	IsSlow bool `json:"is_slow,omitempty"`
	// Storage is nil for a coordinator, and for a storage node that does not answer.
	Storage *protocol.StorageStatus `json:"storage,omitempty"`
	// refusal is the source of Detail in stateLeaderless.
	refusal *protocol.Error
	// answersHandshake and isTrusted are set for a storage node that runs, but has sent no Storage.
	answersHandshake, isTrusted bool
}

// probeNodes takes a nil status if no leader answers.
func probeNodes(ctx context.Context, caller *rpc.Client, members membership, status *protocol.Status) []Node {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes := members.listNodes(status)
	latencies := make([]time.Duration, len(nodes))
	var probes sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		node.Zone = members.Zones[node.Name]
		probes.Go(func() {
			// A failure leaves the latency unknown.
			report, _ := rpc.CallNode(ctx, caller, node.Node, protocol.GetNodeReport, protocol.Empty{})
			latencies[index] = report.SyncLatency
		})
		probes.Go(func() {
			if node.Role == protocol.RoleCoordinator {
				node.probeCoordinator(ctx, caller, status != nil)
				return
			}
			storage, err := rpc.CallNode(ctx, caller, node.Node, protocol.GetStorageStatus, protocol.Empty{})
			if err == nil {
				node.Storage = &storage
			} else {
				node.answersHandshake, node.isTrusted = caller.ProbeNode(ctx, node.Node)
			}
		})
	}
	probes.Wait()
	// This follows the calls, because each verifies the name of its node.
	for index, node := range nodes {
		nodes[index].Name = cmp.Or(node.Name, node.Address)
	}
	setStorageStates(nodes)
	setSyncLatencies(nodes, latencies)
	return nodes
}

func setSyncLatencies(nodes []Node, latencies []time.Duration) {
	for index, latency := range latencies {
		nodes[index].SyncLatencyMs = float64(latency.Microseconds()) / 1000
		nodes[index].IsSlow = protocol.IsSlowSync(latency, slices.Concat(latencies[:index], latencies[index+1:])...)
	}
}

// DescribeState is State, except that it calls a healthy node with a slow disk slow.
func (n *Node) DescribeState() string {
	if n.IsSlow && n.State == StateHealthy {
		return "slow"
	}
	return n.State
}

func (o *observation) listSlowNodes() (warnings []string) {
	for _, node := range o.nodes {
		if node.IsSlow {
			warnings = append(warnings, fmt.Sprintf(
				"%s is slow: its disk takes %.0f ms for a sync, far longer than the other nodes'; check or replace it",
				node.Name, node.SyncLatencyMs))
		}
	}
	return warnings
}

func (m membership) listNodes(status *protocol.Status) (nodes []Node) {
	if status != nil {
		for _, node := range status.Nodes {
			nodes = append(nodes, Node{NodeStatus: node})
		}
		return nodes
	}
	for _, node := range m.Coordinators {
		nodes = append(nodes, Node{NodeStatus: protocol.NodeStatus{Node: node, Role: protocol.RoleCoordinator}})
	}
	for _, node := range protocol.MergeNodes(m.StorageNodes, m.NextStorageNodes) {
		nodes = append(nodes, Node{NodeStatus: protocol.NodeStatus{Node: node, Role: protocol.RoleStorage}})
	}
	return nodes
}

func (n *Node) probeCoordinator(ctx context.Context, caller *rpc.Client, hasLeader bool) {
	n.State = stateUnavailable
	if hasLeader && n.IsOnline && monitor.CheckNodeReadiness(ctx, caller.ForNode(n.Name), n.Role, n.Address) == nil {
		n.State = StateHealthy
		return
	}
	_, err := rpc.CallNode(ctx, caller, n.Node, protocol.GetStatus, protocol.Empty{})
	if err == nil {
		return
	}
	switch failure := protocol.ConvertError(err); {
	case hasLeader:
		// A coordinator that reaches too few nodes would advise a restore of an exchange that works.
		if failure.IsConclusive {
			n.State, n.Detail = stateRefusing, failure.Message
		}
	case failure.Code == protocol.CodeNotLeader:
		n.State, n.Detail, n.refusal = stateLeaderless, failure.Message, failure
	case failure.Code == protocol.CodeNotReady || failure.IsRecoveryBlocked:
		n.State, n.Detail = stateRefusing, failure.Message
	}
}

// describeMissingLeader prefers a leader's own refusal, and then the explanation of the best informed coordinator.
func (o *observation) describeMissingLeader() string {
	var best *protocol.Error
	runningCount := 0
	for _, node := range o.nodes {
		if node.State == stateRefusing {
			return node.Name + " refuses all requests: " + node.Detail
		}
		if node.State == stateLeaderless {
			runningCount++
		}
		if node.refusal != nil && node.refusal.IsBetterInformedThan(best) {
			best = node.refusal
		}
	}
	problem := "no leader answers: " + o.leaderError.Error()
	if best != nil {
		problem = "no leader answers: " + best.Message
	}
	if totalCount := len(o.membership.Coordinators); 2*runningCount <= totalCount {
		problem += fmt.Sprintf("; %d of %d coordinators answer, so start the others", runningCount, totalCount)
	}
	return problem
}

// HoldsLatestVersion reports a storage node that lacks only a leader: no other node has a later version.
func (n Node) HoldsLatestVersion() bool { return n.State == stateAtLatest }

func setStorageStates(nodes []Node) {
	for index := range nodes {
		if node := &nodes[index]; node.Role == protocol.RoleStorage {
			node.State = describeStorageState(node.Storage, nodes)
			if node.answersHandshake && !node.isTrusted {
				node.State = stateUntrusted
			}
		}
	}
}

func describeStorageState(storage *protocol.StorageStatus, nodes []Node) string {
	if storage == nil {
		return stateUnavailable
	}
	var unreachedNames []string
	for _, other := range nodes {
		isWritable := other.Storage != nil && other.Storage.IsWritable
		if isWritable && slices.Contains(storage.UnwritableNodes, other.Name) {
			unreachedNames = append(unreachedNames, other.Name)
		}
	}
	switch {
	case !storage.IsWritable:
		return stateReadOnly
	case storage.IsLagging && !slices.ContainsFunc(nodes, func(other Node) bool {
		return (other.Role == protocol.RoleCoordinator && other.State == StateHealthy) ||
			(other.Storage != nil && other.Storage.Version > storage.Version)
	}):
		return stateAtLatest
	case storage.IsLagging:
		return stateLagging
	case len(unreachedNames) > 0:
		return "disconnected from " + strings.Join(unreachedNames, " and ")
	case !storage.IsFullyRedundant:
		return stateRepairing
	}
	return StateHealthy
}

// listStorageStatuses returns the status of each of members that answers.
func (o *observation) listStorageStatuses(members []protocol.Node) (statuses []*protocol.StorageStatus) {
	names := protocol.ListNames(members)
	for _, node := range o.nodes {
		if node.Storage != nil && slices.Contains(names, node.Name) {
			statuses = append(statuses, node.Storage)
		}
	}
	return statuses
}
