package repair

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/periodic"
)

const abandonedFileCheckInterval = 2 * time.Second

// recoverAbandonedFiles rewrites each abandoned file whose shards have returned, which clears its mark.
func (s *Service) recoverAbandonedFiles(ctx context.Context) {
	var revision uint64
	periodic.Run(ctx, "the recovery of abandoned files", abandonedFileCheckInterval, func(ctx context.Context) error {
		layouts, err := s.catalog.ListAbandonedLayouts(revision, layoutPageSize)
		plan := s.store.PlanReencoding()
		if err != nil || !plan.AllowsReencoding() {
			return err
		}
		revision = getNextPageStart(layouts)
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			return layout.Epoch != plan.Epoch || !s.isResponsible(layout, plan.GetMinReencodingCount())
		})
		members := s.listMembers()
		survey := s.surveyShards(ctx, members, layouts)
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			return s.countIntactShards(ctx, survey, layout, members).availableCount < layout.DataShardCount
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
