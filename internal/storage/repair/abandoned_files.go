package repair

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/periodic"
)

const abandonedFileCheckInterval = 2 * time.Second

// recoverAbandonedFiles rewrites each abandoned file whose shards have returned, which clears its mark. Until then,
// every node counts it as a missing shard, so that status overstates no tolerance.
func (s *Service) recoverAbandonedFiles(ctx context.Context) {
	var revision uint64
	var returnedCount int64
	periodic.Run(ctx, "the recovery of abandoned files", abandonedFileCheckInterval, func(ctx context.Context) error {
		layouts, err := s.catalog.ListAbandonedLayouts(revision, layoutPageSize)
		if err != nil {
			return err
		}
		revision = getNextPageStart(layouts)
		members, plan := s.listMembers(), s.store.PlanReencoding()
		survey := s.surveyShards(ctx, members, layouts)
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			return s.countIntactShards(ctx, survey, layout, members).availableCount < layout.DataShardCount
		})
		if returnedCount += int64(len(layouts)); revision == 0 {
			s.counters.returnedFiles.Store(returnedCount)
			returnedCount = 0
		}
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			return !plan.AllowsReencoding() || layout.Epoch != plan.Epoch ||
				!s.isResponsible(layout, plan.GetMinReencodingCount())
		})
		for group := range slices.Chunk(layouts, reencodeGroupSize) {
			if err := s.replaceLayouts(ctx, plan, group); err != nil {
				return err
			}
		}
		return nil
	})
}

// listUnmarkedFiles returns the attempts of layouts that a migration skipped below cluster version 5. They
// have the current epoch, but the holders of an earlier one.
func listUnmarkedFiles(layouts []*protocol.Layout, directory *protocol.Directory) (attempts []protocol.Attempt) {
	for _, layout := range layouts {
		if directory.HasClusterVersion(protocol.ClusterVersion5) && layout.Epoch == directory.StorageEpoch &&
			!layout.Options.IsAbandoned && !hasHolders(layout, directory.GetTargetNodes()) {
			attempts = append(attempts, layout.Attempt)
		}
	}
	return attempts
}

// abandonedCursor is how far scanAbandonedLayouts has come in the catalog of one lineage.
type abandonedCursor struct{ lineage, revision uint64 }

// scanAbandonedLayouts makes each abandoned file a candidate once, so that it is reported while a release needs it.
// Below cluster version 6, an abandonment can miss a release. No release is registered in an abandoned file.
func (s *Service) scanAbandonedLayouts(cursor *abandonedCursor) error {
	lineage, err := s.catalog.GetLineage()
	if err != nil || !s.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion6) {
		return err
	}
	if lineage != cursor.lineage {
		*cursor = abandonedCursor{lineage: lineage}
	}
	layouts, err := s.catalog.ListAbandonedLayouts(cursor.revision, layoutPageSize)
	for _, layout := range layouts {
		// confirmLoss would forget a layout whose epoch the directory lacks yet.
		if layout.Epoch > s.members.GetSnapshot().StorageEpoch || !s.lostFiles.addCandidate(layout) {
			break
		}
		cursor.revision = layout.Revision
	}
	return err
}
