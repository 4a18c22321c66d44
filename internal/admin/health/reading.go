package health

import (
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

func (o *observation) listReadingProblems() (problems []string) {
	if len(o.membership.StorageNodes) == 0 {
		return []string{"unknown: no leader answers, and this profile has not yet learned the storage nodes' addresses"}
	}
	for _, members := range o.membership.listStorageSets() {
		if problem := o.describeShardShortage(members); problem != "" && !slices.Contains(problems, problem) {
			problems = append(problems, problem)
		}
	}
	problems = append(problems, o.listUnavailableFiles()...)
	statuses := o.listStorageStatuses(protocol.MergeNodes(o.membership.StorageNodes, o.membership.NextStorageNodes))
	if len(statuses) > 0 && !slices.ContainsFunc(statuses, o.hasCurrentCatalog) {
		problems = append(
			problems,
			fmt.Sprintf("no storage node's catalog has every file up to version %d; check their links to "+
				"the leader, or if most of their disks were lost, run 'cirrus alliance restore-tiles'", o.status.Version),
		)
	}
	if len(problems) == 0 && o.status == nil {
		problems = append(problems, "pinned versions are readable, but the latest is not, because no leader answers")
	}
	lostTileCount := 0
	for _, node := range o.nodes {
		if node.Storage == nil {
			continue
		}
		lostTileCount = max(lostTileCount, node.Storage.LostTileCount)
		for _, lost := range slices.Concat(o.describeLostBatches(node), node.Storage.MigrationProblems) {
			if !slices.Contains(problems, lost) {
				problems = append(problems, lost)
			}
		}
	}
	if lostTileCount > 0 {
		problems = append(problems, fmt.Sprintf("%d tiles of the audit trail and other history have too few intact "+
			"shards; bring back a lost disk, or run 'cirrus alliance restore-tiles'", lostTileCount))
	}
	return problems
}

// listUnavailableFiles covers lost disks, which countRedundantReaders cannot tell from missed writes. While every node
// answers and serves its shards, a count is outdated, or the result of a broken link.
func (o *observation) listUnavailableFiles() (problems []string) {
	fileCount := 0
	var silentNames, failingNames []string
	for _, node := range o.nodes {
		if node.Storage != nil {
			fileCount = max(fileCount, node.Storage.UnavailableFileCount)
			failingNames = append(failingNames, node.Storage.FailingHolders...)
		} else if node.Role == protocol.RoleStorage {
			silentNames = append(silentNames, node.Name)
		}
	}
	if fileCount > 0 && len(silentNames) > 0 {
		problems = append(problems, fmt.Sprintf(
			"at least %d files have too few shards on the reachable storage nodes; start %s",
			fileCount, strings.Join(silentNames, ", ")))
	}
	slices.Sort(failingNames)
	failingNames = slices.DeleteFunc(slices.Compact(failingNames), func(name string) bool {
		return slices.Contains(silentNames, name)
	})
	if len(failingNames) > 0 {
		problems = append(problems, "some files need shards that running storage nodes fail to read; "+
			"check the logs and disks of "+strings.Join(failingNames, ", "))
	}
	return problems
}

// hasCurrentCatalog is false for a node that knows neither the newest files nor which of their shards it lacks.
func (o *observation) hasCurrentCatalog(storage *protocol.StorageStatus) bool {
	return o.status == nil || !storage.IsLagging ||
		storage.Version >= o.status.Version && storage.LayoutRevision >= o.status.LayoutRevision
}

func (o *observation) describeShardShortage(members []protocol.Node) string {
	answeringCount := len(o.listStorageStatuses(members))
	minCount := erasure.GetNormalDataShardCount(len(members))
	if answeringCount < minCount {
		return fmt.Sprintf(
			"%d of %d storage nodes answer, and a file needs %d; start the others",
			answeringCount,
			len(members),
			minCount,
		)
	}
	if o.countRedundantReaders(members) < 0 {
		return fmt.Sprintf(
			"some files may be unreadable: %d of %d storage nodes answer, "+
				"and fewer than %d of them have all their shards; start the others",
			answeringCount,
			len(members),
			erasure.GetWideDataShardCount(len(members)),
		)
	}
	return ""
}

// countRedundantReaders returns how many more of members can fail with every file still readable, or a
// negative number. Either the remaining nodes are complete, or they exceed what a write tolerates.
func (o *observation) countRedundantReaders(members []protocol.Node) int {
	statuses := o.listStorageStatuses(members)
	completeCount := 0
	for _, status := range statuses {
		if status.MissingShardCount == 0 && o.hasCurrentCatalog(status) {
			completeCount++
		}
	}
	return max(
		completeCount-erasure.GetWideDataShardCount(len(members)),
		min(0, len(statuses)-len(members)+erasure.GetFaultCount(len(members))),
	)
}

func (o *observation) computeTolerance() Tolerance {
	margin := o.computeMargin()
	return Tolerance{max(0, margin.CoordinatorCount), max(0, margin.StorageNodeCount)}
}

// computeMargin is computeTolerance, with a negative count for a tier that has too few nodes already.
func (o *observation) computeMargin() Tolerance {
	healthyCount := 0
	for _, node := range o.nodes {
		if node.Role == protocol.RoleCoordinator && node.State == StateHealthy {
			healthyCount++
		}
	}
	storageCount := min(o.countRedundantWriters(), o.countRedundantArchives())
	for _, members := range o.membership.listStorageSets() {
		storageCount = min(storageCount, o.countRedundantReaders(members))
	}
	majority := len(o.membership.Coordinators)/2 + 1
	return Tolerance{CoordinatorCount: healthyCount - majority, StorageNodeCount: storageCount}
}
