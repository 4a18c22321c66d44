package storagechange

import (
	"slices"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

// checkRemainingMajority refuses to remove a storage node that answers, unless most of the others do,
// and suffice for a write without one of them.
func checkRemainingMajority(
	directory *protocol.Directory, change protocol.StorageChange, reports map[string]protocol.StorageHealth,
) error {
	var removesAnsweringNode bool
	var remainingCount int
	var silentNames []string
	for _, node := range protocol.MergeNodes(directory.GetTargetNodes(), change.Add) {
		// A node that the same change adds is not asked, and counts as answering.
		_, hasReport := reports[node.Name]
		isSilent := !hasReport && directory.HasStorageNode(node.Name)
		if slices.Contains(change.Remove, node.Name) {
			removesAnsweringNode = removesAnsweringNode || !isSilent
			continue
		}
		remainingCount++
		if isSilent {
			silentNames = append(silentNames, node.Name)
		}
	}
	if removesAnsweringNode && remainingCount > 0 && 2*len(silentNames) >= remainingCount {
		return protocol.NewError(protocol.CodeConflict,
			"the removal leaves no reachable majority of the %d other storage nodes; first start or remove %v",
			remainingCount, silentNames)
	}
	// Until a migration ends, a new file must survive a minority of all holders, on the remaining nodes alone.
	holderCount := len(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
	if removesAnsweringNode && remainingCount > 2 && erasure.GetFaultCount(holderCount) >= remainingCount-1 {
		return protocol.NewError(protocol.CodeConflict,
			"while %d storage nodes hold shards, each publish would need all %d that remain; "+
				"remove one node at a time, and wait until its migration has finished", holderCount, remainingCount)
	}
	return nil
}

// checkWriteQuorums fails if change removes a member of some node's write quorum, and leaves that node without one.
// A node that takes no new shard is in no quorum, so it is always removable.
func checkWriteQuorums(
	directory *protocol.Directory, change protocol.StorageChange, reports map[string]protocol.StorageHealth,
) error {
	isRemoved := func(name string) bool { return slices.Contains(change.Remove, name) }
	targetNames := protocol.ListNames(directory.GetTargetNodes())
	remainingNames, minWriteCount := listRemainingTargets(directory, change)
	if len(remainingNames) == 0 {
		return nil // The ledger refuses this change.
	}
	for _, name := range targetNames {
		writer, hasReport := reports[name]
		writableNames := listWritableTargets(writer, targetNames, reports)
		// A lagging writer may not know every target, and then omits a dead one from its report.
		if !hasReport || writer.IsLagging || !slices.ContainsFunc(writableNames, isRemoved) ||
			len(writableNames) < getMinWriteCount(len(targetNames), len(directory.StorageNodes)) {
			continue
		}
		if writableNames = listWritableTargets(writer, remainingNames, reports); len(writableNames) < minWriteCount {
			isWritable := func(name string) bool { return slices.Contains(writableNames, name) }
			return protocol.NewError(protocol.CodeConflict,
				"the removal would stop publishing, which needs %d writable storage nodes; %v are full, failing or "+
					"unreachable from %s; first repair or remove them, or add a storage node",
				minWriteCount, slices.DeleteFunc(remainingNames, isWritable), name)
		}
	}
	return nil
}

// canWriteAfterChange reports whether some node that remains after change has a write quorum, and takes connections.
func canWriteAfterChange(
	directory *protocol.Directory, change protocol.StorageChange, reports map[string]protocol.StorageHealth,
) bool {
	remainingNames, minWriteCount := listRemainingTargets(directory, change)
	return slices.ContainsFunc(remainingNames, func(name string) bool {
		writer, hasReport := reports[name]
		isAdded := !directory.HasStorageNode(name) // Such a node is not asked.
		return (isAdded || hasReport && isWidelyReachable(name, remainingNames, reports)) &&
			len(listWritableTargets(writer, remainingNames, reports)) >= minWriteCount
	})
}

// isWidelyReachable reports whether at least half of the other answering nodes reach name. A firewall that
// blocks most of them probably blocks the sites too.
func isWidelyReachable(name string, nodeNames []string, reports map[string]protocol.StorageHealth) bool {
	var observerCount, reachingCount int
	for _, observer := range nodeNames {
		if report, hasReport := reports[observer]; hasReport && observer != name {
			observerCount++
			if slices.Contains(report.ReachableNodes, name) {
				reachingCount++
			}
		}
	}
	return 2*reachingCount >= observerCount
}

// listRemainingTargets returns the write targets after change, and how many of them a write needs.
func listRemainingTargets(
	directory *protocol.Directory, change protocol.StorageChange,
) (names []string, minWriteCount int) {
	names = protocol.ListNames(protocol.MergeNodes(directory.GetTargetNodes(), change.Add))
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(change.Remove, name) })
	holderCount := len(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
	return names, getMinWriteCount(len(names), holderCount)
}

// listWritableTargets returns those of targetNames that take the shards of a new file from writer.
func listWritableTargets(
	writer protocol.StorageHealth, targetNames []string, reports map[string]protocol.StorageHealth,
) []string {
	return slices.DeleteFunc(slices.Clone(targetNames), func(name string) bool {
		// UnwritableNodes omits a full node that still has its reserve.
		target, hasReport := reports[name]
		return slices.Contains(writer.UnwritableNodes, name) || (hasReport && !target.IsWritable)
	})
}

func getMinWriteCount(targetCount, holderCount int) int {
	return erasure.GetMinWriteCount(targetCount, erasure.GetWriteFaultCount(targetCount, holderCount))
}
