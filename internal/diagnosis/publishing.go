// Package diagnosis finds the reasons for which publishing or a default view fails. The leader, the sites and
// the operator's commands share its rules.
package diagnosis

import (
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// maxVerdictDelay is far above the slowest verdict of a working exchange.
const maxVerdictDelay = time.Minute

// FindPublishingProblems returns the causes that the leader's status shows, without those of the storage nodes.
func FindPublishingProblems(status *protocol.Status) protocol.PublishingProblems {
	problems := protocol.PublishingProblems{Tables: map[string]string{}}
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
		if problem := describeRevisionProblem(status, table); problem != "" {
			problems.Tables[table.Name] = problem
		}
	}
	return problems
}

// describeRevisionProblem covers each later revision that is open, and the first unless the sites have skipped it.
func describeRevisionProblem(status *protocol.Status, table protocol.TableStatus) string {
	problem := describeTableProblem(status, table)
	for _, later := range table.LaterRevisions {
		if later.IsCalibrated && (problem == "" || !table.IsCalibrated) {
			table.IsCalibrated, table.Validators, table.ValidatorCount = true, later.Validators, len(later.Validators)
			if problem = describeTableProblem(status, table); problem != "" {
				problem = fmt.Sprintf("in revision %d, %s", later.Revision, problem)
			}
		}
	}
	return problem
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
		advice := "start 'cirrus site run' at the others"
		if status.IsAwaitingSiteReports {
			advice = "the leader is new, so wait a few seconds, and then " + advice
		}
		return fmt.Sprintf(
			"%d of its %d validators are online, and a verdict needs %d with the publisher; %s",
			onlineCount, table.ValidatorCount, minCount, advice,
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

// IsAwaitingSites reports that table has no accepted batch, and too few sites have trained or calibrated yet.
// Every new table is in that state, so it is no failure of the exchange.
func IsAwaitingSites(status *protocol.Status, table protocol.TableStatus) bool {
	rules := panel.Rules{ColluderCount: status.GetMembership(table).ColluderCount}
	return table.AcceptedCount == 0 && (!table.IsCalibrated || table.ValidatorCount <= rules.GetMinValidatorCount())
}
