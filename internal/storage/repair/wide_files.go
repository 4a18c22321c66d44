package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A file in the wide code has no spare shard, so it is narrowed: rewritten in the normal code, once the load has
// passed and there is space. See journal/wide-code.md.

const (
	// narrowingGroupBytes ends a group of files, by the bytes that it writes to each disk.
	narrowingGroupBytes = 1 << 20
	// narrowingRetryDelay follows a pass with a failure, such as an unreadable file.
	narrowingRetryDelay = 5 * time.Second
	// A pass reads at most maxScanPageCount new pages of the catalog, which bounds the CPU time after a start.
	maxScanPageCount = 16
)

// wideFileSet holds the wide layouts up to scannedRevision in the catalog of one lineage, until they are replaced.
// It includes those that fall to other nodes, which may fail.
type wideFileSet struct {
	lineage, scannedRevision uint64
	revisions                revisionSet
}

func isWide(layout *protocol.Layout) bool {
	return !layout.Options.IsAbandoned &&
		layout.DataShardCount > erasure.GetNormalDataShardCount(len(layout.ListHolders()))
}

func (s *Service) narrowWideFiles(ctx context.Context) {
	var files wideFileSet
	periodic.Run(ctx, "re-encoding of wide files", reencodeInterval, func(ctx context.Context) error {
		defer s.counters.narrowingPasses.Add(1)
		if _, isAllowed := s.planNarrowing(); !isAllowed {
			return nil
		}
		err := s.scanWideLayouts(&files)
		if err == nil {
			err = s.narrowFiles(ctx, &files.revisions)
		}
		if err != nil {
			_ = rpc.Sleep(ctx, narrowingRetryDelay) // periodic.Run checks ctx.
		}
		return err
	})
}

func (s *Service) planNarrowing() (plan filestore.WritePlan, isAllowed bool) {
	plan = s.store.PlanWrite()
	return plan, s.store.AllowsNarrowing(plan) && !s.admission.IsCongested() && !s.isImporting()
}

func (s *Service) scanWideLayouts(files *wideFileSet) error {
	lineage, err := s.catalog.GetLineage()
	if err != nil {
		return err
	}
	if lineage != files.lineage {
		*files = wideFileSet{lineage: lineage}
	}
	for range maxScanPageCount {
		layouts, err := s.catalog.ListLayouts(files.scannedRevision, layoutPageSize)
		for _, layout := range layouts {
			if isWide(layout) {
				files.revisions.setMembership(layout.Revision, true)
			}
			files.scannedRevision = layout.Revision
		}
		if err != nil || len(layouts) < layoutPageSize {
			return err
		}
	}
	return nil
}

// narrowFiles rewrites this node's share of revisions, for as long as that is allowed. It returns the first
// error, and continues after a file that fails.
func (s *Service) narrowFiles(ctx context.Context, revisions *revisionSet) (firstError error) {
	for page := revisions.listPage(0); len(page) > 0; page = revisions.listPage(page[len(page)-1]) {
		layouts, err := s.listCurrentLayouts(revisions, page)
		if err != nil {
			return err
		}
		for len(layouts) > 0 {
			plan, isAllowed := s.planNarrowing()
			if !isAllowed || ctx.Err() != nil {
				return firstError
			}
			var group []*protocol.Layout
			var byteCount int64
			for ; len(layouts) > 0 && len(group) < reencodeGroupSize && byteCount < narrowingGroupBytes; layouts = layouts[1:] {
				if layout := layouts[0]; layout.Epoch == plan.Epoch && s.isResponsible(layout, len(plan.Nodes)) {
					group = append(group, layout)
					byteCount += max(minTaskWeight, layout.GetStoredSize()/int64(plan.DataShardCount))
				}
			}
			endTime := time.Now().Add(s.store.GetMinNarrowingDuration(plan, byteCount))
			firstError = cmp.Or(firstError, s.replaceLayouts(ctx, plan, group))
			if err := rpc.Sleep(ctx, time.Until(endTime)); err != nil {
				return errors.Join(firstError, err)
			}
		}
	}
	return firstError
}

// listCurrentLayouts returns the layouts of page that the catalog holds, and removes the replaced ones from revisions.
func (s *Service) listCurrentLayouts(revisions *revisionSet, page []uint64) ([]*protocol.Layout, error) {
	layouts, err := s.catalog.ListLayouts(page[0]-1, int(page[len(page)-1]-page[0])+1)
	compareRevision := func(layout *protocol.Layout, revision uint64) int {
		return cmp.Compare(layout.Revision, revision)
	}
	for _, revision := range page {
		index, isCurrent := slices.BinarySearchFunc(layouts, revision, compareRevision)
		// Without a later layout, the catalog is being rebuilt, and has not reached revision.
		if !isCurrent && index < len(layouts) {
			revisions.setMembership(revision, false)
		}
	}
	return slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
		return !revisions.contains(layout.Revision)
	}), err
}
