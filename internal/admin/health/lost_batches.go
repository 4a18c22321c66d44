package health

import (
	"context"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// FindLostBatches describes the batches that reporter cannot read. It returns nil if reporter does not answer.
func FindLostBatches(
	ctx context.Context, caller *rpc.Client, directory *protocol.Directory, reporter protocol.Node,
) []string {
	o := observation{membership: newMembership(directory)}
	node := probeNodes(ctx, caller, membership{StorageNodes: []protocol.Node{reporter}}, nil)[0]
	if node.Storage == nil || len(node.Storage.LostBatches) == 0 {
		return nil
	}
	o.nodes = probeNodes(ctx, caller, membership{StorageNodes: directory.StorageNodes}, nil)
	return o.describeLostBatches(node)
}

// describeLostBatches advises no recall while a leaving node answers the caller, but not reporter.
// A recall would let that node leave with intact shards.
func (o *observation) describeLostBatches(reporter Node) []string {
	status := reporter.Storage
	// Earlier releases omit ReachableNodes.
	if len(status.LostBatches) == 0 || len(o.membership.NextStorageNodes) == 0 ||
		status.LatestClusterVersion < protocol.ClusterVersion4 {
		return status.LostBatches
	}
	targetNames := protocol.ListNames(o.membership.NextStorageNodes)
	for _, node := range o.nodes {
		if node.Storage != nil && node.Name != reporter.Name && !slices.Contains(targetNames, node.Name) &&
			!slices.Contains(status.ReachableNodes, node.Name) {
			return []string{fmt.Sprintf("some batches are unreadable, and %s cannot reach %s, which is running and "+
				"may hold their shards; repair that link, and recall nothing", reporter.Name, node.Name)}
		}
	}
	return status.LostBatches
}
