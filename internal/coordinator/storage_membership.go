package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (s *Server) changeStorageNodes(
	ctx context.Context, peer protocol.Peer, change protocol.StorageChange,
) (protocol.Empty, error) {
	s.storageChangeMutex.Lock()
	defer s.storageChangeMutex.Unlock()
	if err := s.checkRemainingMajority(ctx, change); err != nil {
		// The fence keeps a delayed copy of the refused request from being decided again.
		return protocol.Empty{}, cmp.Or(s.commitFence(ctx, peer), err)
	}
	return proposeCommand(ctx, s, peer, ledger.ChangeStorageNodes(change))
}

// checkRemainingMajority refuses to remove a storage node that answers, unless most of the others do,
// and suffice for a write without one of them. It also refuses to break the last write quorum.
func (s *Server) checkRemainingMajority(ctx context.Context, change protocol.StorageChange) error {
	if len(change.Remove) == 0 {
		return nil
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return err
	}
	directory := readLocal(s, ledger.GetDirectory)
	targets := protocol.MergeNodes(directory.GetTargetNodes(), change.Add)
	recheckTime := time.Now().Add(protocol.PollTimeout)
	survey := s.surveyNodes(ctx)
	var removesAnsweringNode bool
	var remainingCount int
	var silentNames []string
	for _, node := range targets {
		// A node that the same change adds is not surveyed, and counts as answering.
		index := slices.Index(survey.storageNodes, node)
		isSilent := index >= 0 && survey.storageVersions[index] == 0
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
	// Before a restore ends, the nodes may follow another membership, and so omit a dead node from their reports.
	if remainingCount > 0 && !directory.IsRestoring &&
		checkWriteQuorums(directory, change, s.fetchStorageHealth(ctx, survey)) != nil {
		// A second report decides, because heartbeats lag behind a node's stop or start.
		_ = rpc.Sleep(ctx, time.Until(recheckTime)) // Both returns check ctx.
		if reports := s.fetchStorageHealth(ctx, survey); !canWriteAfterChange(directory, change, reports) {
			return cmp.Or(checkWriteQuorums(directory, change, reports), ctx.Err())
		}
	}
	// The survey also finds every node silent if the caller has gone.
	return ctx.Err()
}

// fetchStorageHealth returns the reports by node name. It skips the nodes that were silent in survey, because
// further timeouts would outlast the caller's attempt.
func (s *Server) fetchStorageHealth(ctx context.Context, survey *versionSurvey) map[string]protocol.StorageHealth {
	var nodes []protocol.Node
	for index, node := range survey.storageNodes {
		if survey.storageVersions[index] != 0 {
			nodes = append(nodes, node)
		}
	}
	statuses, callErrors := callNodes(ctx, s.client, nodes, protocol.GetStorageStatus, protocol.Empty{})
	reports := map[string]protocol.StorageHealth{}
	for index, node := range nodes {
		if callErrors[index] == nil && statuses[index].Name == node.Name {
			reports[node.Name] = statuses[index].StorageHealth
		}
	}
	return reports
}

// checkWriteQuorums fails if change removes a member of some node's write quorum, and leaves that node without one.
// A node that takes no new shard is in no quorum, so it is always removable.
func checkWriteQuorums(
	directory *protocol.Directory, change protocol.StorageChange, reports map[string]protocol.StorageHealth,
) error {
	isRemoved := func(name string) bool { return slices.Contains(change.Remove, name) }
	targetNames := protocol.ListNames(directory.GetTargetNodes())
	remainingNames, minWriteCount := listRemainingTargets(directory, change)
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

// canWriteAfterChange reports whether some node that remains after change has a write quorum.
func canWriteAfterChange(
	directory *protocol.Directory, change protocol.StorageChange, reports map[string]protocol.StorageHealth,
) bool {
	remainingNames, minWriteCount := listRemainingTargets(directory, change)
	return slices.ContainsFunc(remainingNames, func(name string) bool {
		writer, hasReport := reports[name]
		isRunning := hasReport || !directory.HasStorageNode(name) // A node that change adds is not surveyed.
		return isRunning && len(listWritableTargets(writer, remainingNames, reports)) >= minWriteCount
	})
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
