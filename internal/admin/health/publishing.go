package health

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

func (o *observation) assessPublishing() Function {
	if o.status == nil {
		return newFunction("publishing", []string{o.describeMissingLeader()})
	}
	known := diagnosis.FindPublishingProblems(o.status)
	problems := known.Exchange
	for _, node := range o.nodes {
		if node.Storage != nil &&
			node.Storage.LatestClusterVersion < o.status.ClusterVersion {
			problems = append(
				problems,
				node.Name+" was down during an upgrade, and takes no upload until it runs the new release",
			)
		}
	}
	if fullNodes := o.listFullNodes(); o.countRedundantWriters() < 0 && len(fullNodes) > 0 {
		problems = append(
			problems,
			fmt.Sprintf("a batch needs %d writable storage nodes, and the disks of %s are full; "+
				"enlarge them, or run 'cirrus alliance add-node'",
				o.getMinWritableCount(), strings.Join(fullNodes, ", ")),
		)
	} else if o.countRedundantWriters() < 0 {
		problems = append(
			problems,
			fmt.Sprintf("a batch needs %d writable storage nodes, and no node that follows the ledger "+
				"reaches that many; start the others, and check their disks and links, or, if most are destroyed, "+
				"see 'cirrus alliance restore --help'", o.getMinWritableCount()),
		)
	}
	if o.countRedundantArchives() < 0 {
		problems = append(problems, fmt.Sprintf("most storage nodes must sync the ledger, and %s do not; start them, "+
			"or look in their logs for why the ledger archive cannot be updated",
			strings.Join(o.status.IdleArchiveVoters, ", ")))
	}
	warnings := o.listSlowNodes()
	for _, table := range o.status.Tables {
		switch problem := known.Tables[table.Name]; {
		case problem == "":
		case diagnosis.IsAwaitingSites(o.status, table):
			warnings = append(warnings, "table "+table.Name+" takes no batch yet: "+problem)
		default:
			problems = append(problems, "table "+table.Name+": "+problem)
		}
	}
	publishing := newFunction("publishing", problems)
	publishing.Warnings = warnings
	return publishing
}

// countRedundantArchives returns how many more storage nodes can fail while a command can still be acknowledged.
func (o *observation) countRedundantArchives() int {
	if o.status == nil || len(o.status.ArchiveVoters) == 0 {
		return math.MaxInt
	}
	voterCount := len(o.status.ArchiveVoters)
	return voterCount - len(o.status.IdleArchiveVoters) - (voterCount/2 + 1)
}

func (o *observation) listFullNodes() (names []string) {
	for _, status := range o.listStorageStatuses(o.getWriteTargets()) {
		if status.Disk.IsFull {
			names = append(names, status.Name)
		}
	}
	return names
}

func (o *observation) getWriteTargets() []protocol.Node {
	sets := o.membership.listStorageSets()
	return sets[len(sets)-1]
}

func (o *observation) getMinWritableCount() int {
	targetCount := len(o.getWriteTargets())
	return erasure.GetMinWriteCount(
		targetCount,
		erasure.GetWriteFaultCount(targetCount, len(o.membership.StorageNodes)),
	)
}

// countRedundantWriters returns how many more storage nodes can fail while one can still store a batch,
// or a negative number.
func (o *observation) countRedundantWriters() int {
	statuses := o.listStorageStatuses(o.getWriteTargets())
	mostReachedCount := 0
	for _, writer := range statuses {
		// Without a leader, every node lags.
		if writer.IsLagging && o.status != nil {
			continue
		}
		reachedCount := 0
		for _, target := range statuses {
			if target.IsWritable && !slices.Contains(writer.UnwritableNodes, target.Name) {
				reachedCount++
			}
		}
		mostReachedCount = max(mostReachedCount, reachedCount)
	}
	return mostReachedCount - o.getMinWritableCount()
}
