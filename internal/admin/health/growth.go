package health

import (
	"fmt"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// ListGrowthWarnings names each table that works now, and stops once newSiteCount idle sites have
// joined and raised the alliance's colluder count.
func ListGrowthWarnings(status *protocol.Status, newSiteCount int) (warnings []string) {
	siteCount := newSiteCount
	for _, site := range status.Sites {
		if !site.IsSuspended {
			siteCount++
		}
	}
	allianceCount := max(status.ColluderCount, panel.GetDefaultColluderCount(siteCount))
	for _, table := range status.Tables {
		oldCount := status.GetMembership(table).ColluderCount
		newCount := table.MemberSet.ResolveMembership(allianceCount).ColluderCount
		var loss string
		switch {
		case canPublish(table, oldCount) && !canPublish(table, newCount):
			loss = "takes no batches"
		case canServeView(table, oldCount) && !canServeView(table, newCount):
			loss = "has no consensus view"
		default:
			continue
		}
		warnings = append(warnings, fmt.Sprintf(
			"once the invited sites join, the colluder count rises to %d, and table %s %s until more sites use it; "+
				"to keep it working, first list its sites with 'cirrus alliance set-table --members'",
			newCount, table.Name, loss))
	}
	return warnings
}

func canPublish(table protocol.TableStatus, colluderCount int) bool {
	return table.ValidatorCount > panel.Rules{ColluderCount: colluderCount}.GetMinValidatorCount()
}

func canServeView(table protocol.TableStatus, colluderCount int) bool {
	return table.View.PublisherCount >= protocol.GetMinPublisherCount(colluderCount)
}
