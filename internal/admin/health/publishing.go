package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
)

// maxVerdictDelay is far above the slowest verdict of a working exchange.
const maxVerdictDelay = time.Minute

func (o *observation) listPublishingProblems() (problems []string) {
	if o.status == nil {
		return []string{o.describeMissingLeader()}
	}
	known := FindPublishingProblems(o.status)
	problems = known.Exchange
	for _, node := range o.nodes {
		if node.Storage != nil &&
			max(node.Storage.LatestClusterVersion, protocol.ClusterVersion1) < o.status.ClusterVersion {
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
				"reaches that many; start the others, and check their disks and links", o.getMinWritableCount()),
		)
	}
	for _, table := range slices.Sorted(maps.Keys(known.Tables)) {
		problems = append(problems, "table "+table+": "+known.Tables[table])
	}
	return problems
}

// FindPublishingProblems returns the causes that the leader's status shows, without those of the storage nodes.
func FindPublishingProblems(status *protocol.Status) protocol.PublishingProblems {
	problems := protocol.PublishingProblems{Tables: map[string]string{}}
	if status.IsRestoring {
		problems.Exchange = append(
			problems.Exchange,
			"the exchange was restored, and is read-only until 'cirrus alliance resume'",
		)
	}
	// A leader of the old release sends no version, and still runs the panels itself.
	if status.ClusterVersion == protocol.ClusterVersion1 {
		problem := "verdicts wait until every node runs the new release"
		if len(status.OutdatedNodes) > 0 {
			problem += "; upgrade or start " + strings.Join(status.OutdatedNodes, ", ")
		}
		problems.Exchange = append(problems.Exchange, problem)
	}
	if age := time.Duration(status.OldestPendingAgeMs) * time.Millisecond; age > maxVerdictDelay {
		problems.Exchange = append(
			problems.Exchange,
			fmt.Sprintf(
				"a release has waited %v for its verdict; check the sites that do not score",
				age.Round(time.Second),
			),
		)
	}
	for _, table := range status.Tables {
		if problem := describeTableProblem(status, table); problem != "" {
			problems.Tables[table.Name] = problem
		}
	}
	return problems
}

// describeTableProblem returns "" also for a table on which no site has trained yet.
func describeTableProblem(status *protocol.Status, table protocol.TableStatus) string {
	if table.ValidatorCount == 0 && table.AcceptedCount == 0 {
		return ""
	}
	membership := status.GetMembership(table)
	// The publisher does not score its own batch.
	rules := panel.Rules{ValidatorCount: table.ValidatorCount - 1, ColluderCount: membership.ColluderCount}
	if rules.ValidatorCount < rules.GetMinValidatorCount() {
		return fmt.Sprintf(
			"%d active sites have trained on it, and a batch needs %d at its colluder count of %d; more sites must "+
				"train and start 'cirrus site run', or the operator must run 'cirrus alliance set-table'",
			table.ValidatorCount,
			rules.GetMinValidatorCount()+1,
			membership.ColluderCount,
		)
	}
	onlineCount := 0
	for _, site := range status.Sites {
		if site.IsOnline && slices.Contains(table.Validators, site.Name) {
			onlineCount++
		}
	}
	if minCount := rules.GetQuorum(rules.ValidatorCount) + 1; table.Validators != nil && onlineCount < minCount {
		if status.AreAllStorageNodesOffline() {
			return "no storage node reports to the leader, so no validator can score; start the storage nodes"
		}
		return fmt.Sprintf(
			"%d of its %d validators are online, and a verdict needs %d with the publisher; "+
				"start 'cirrus site run' at the others",
			onlineCount,
			table.ValidatorCount,
			minCount,
		)
	}
	if !table.IsCalibrated {
		return fmt.Sprintf(
			"%d sites have calibrated it, and it needs %d; 'cirrus site status' at the others gives the cause",
			table.CalibratedSiteCount,
			2*membership.ColluderCount+1,
		)
	}
	return ""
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
