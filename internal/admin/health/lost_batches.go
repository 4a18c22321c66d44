package health

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// describeLostBatches advises no abandonment while a leaving node answers the caller or polls the leader, but
// reporter cannot reach it. It would let that node leave with intact shards.
func (o *observation) describeLostBatches(reporter Node) []string {
	status := reporter.Storage
	if len(status.LostBatches) == 0 || len(o.membership.NextStorageNodes) == 0 {
		return status.LostBatches
	}
	targetNames := protocol.ListNames(o.membership.NextStorageNodes)
	for _, node := range o.nodes {
		isRunning := node.Role == protocol.RoleStorage &&
			(node.Storage != nil || node.IsOnline || node.answersHandshake)
		if isRunning && node.Name != reporter.Name && !slices.Contains(targetNames, node.Name) &&
			!slices.Contains(status.ReachableNodes, node.Name) {
			if node.State == stateUntrusted {
				return []string{protocol.DescribeRefusedHolder(node.Name)}
			}
			return []string{fmt.Sprintf("some batches are unreadable, and %s cannot reach %s, which is running and "+
				"may hold their shards; repair that link, and give up nothing", reporter.Name, node.Name)}
		}
	}
	return status.LostBatches
}
