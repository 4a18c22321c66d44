package repair

import (
	"context"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// stallScan is the position of the search for the reasons why outdated layouts remain.
type stallScan struct {
	outdatedCount int64
	revision      uint64
}

// scanStalledLayouts examines one page of the outdated layouts, unless their number is falling. It finds
// unreadable files also on a node that re-encodes nothing, and costs a running migration nothing.
func (s *Service) scanStalledLayouts(ctx context.Context, scan *stallScan) error {
	totals, err := s.catalog.GetTotals()
	if err != nil {
		return err
	}
	epoch, previousCount := s.members.GetSnapshot().StorageEpoch, scan.outdatedCount
	scan.outdatedCount = totals.CountOutdated(epoch)
	if scan.outdatedCount == 0 || scan.outdatedCount < previousCount {
		s.spaceShortage.Store(nil)
		return nil
	}
	layouts, err := s.catalog.ListOutdatedLayouts(scan.revision, epoch, layoutPageSize)
	if err != nil {
		return err
	}
	scan.revision = getNextPageStart(layouts)
	members := s.listMembers()
	survey := s.surveyShards(ctx, members, layouts)
	for _, layout := range layouts {
		if survey.countPresentShards(layout, members).availableCount < layout.DataShardCount {
			s.lostFiles.addCandidate(layout)
		}
	}
	layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool { return layout.Epoch >= epoch })
	s.spaceShortage.Store(s.describeSpaceShortage(layouts, survey, totals.CountFilesBeforeEpoch(epoch)))
	return nil
}

// getNextPageStart returns the revision after which the next page begins, or zero after the last page.
func getNextPageStart(page []*protocol.Layout) uint64 {
	if len(page) < layoutPageSize {
		return 0
	}
	return page[len(page)-1].Revision
}

// describeSpaceShortage returns nil unless full disks keep a file of sample from being rewritten. It
// extrapolates from sample to the fileCount files that have not migrated.
func (s *Service) describeSpaceShortage(sample []*protocol.Layout, survey shardSurvey, fileCount int64) *string {
	plan := s.store.PlanReencoding()
	var growthBytes int64
	isBlocked := false
	for _, layout := range sample {
		size := layout.GetStoredSize()
		growthBytes += max(0, size/int64(plan.DataShardCount)-size/int64(layout.DataShardCount))
		isBlocked = isBlocked || !s.store.PlanRewrite(layout, survey.holders[layout.Attempt]).AllowsWrite()
	}
	if !isBlocked || !plan.AllowsReencoding() {
		return nil
	}
	fullNodes, missingBytes := s.store.FindMissingSpace(growthBytes / int64(len(sample)) * fileCount)
	if len(fullNodes) == 0 {
		return nil
	}
	return new(fmt.Sprintf("the migration lacks up to %d bytes on each of the full storage nodes %v; "+
		"enlarge their disks, add a storage node, or start the nodes that are down", missingBytes, fullNodes))
}
