package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reencodeInterval = 500 * time.Millisecond
	// reencodeGroupSize bounds the files in one ledger command. It keeps the time from a write to
	// its commit far below the collection delay.
	reencodeGroupSize = 32
	// deferredGroupDelay bounds the calls about files that cannot be improved while nodes are full.
	deferredGroupDelay = 100 * time.Millisecond
)

var errTooFewNodes = errors.New("too many storage nodes are full or down to re-encode a file")

// reencodeFiles gives degraded files, and those of an earlier epoch, a normal layout. The new
// shards are durable before the ledger commits them, and the old ones become garbage only then.
func (s *Service) reencodeFiles(ctx context.Context) {
	// Outside a migration, re-encoding only saves space, so it yields to uploads.
	shouldYield := func() bool {
		return s.admission.IsCongested() && len(s.members.GetSnapshot().NextStorageNodes) == 0 && !s.store.IsSpaceLow()
	}
	// A plan's data shard count varies with the writable nodes, so each count has its own cursor.
	type cursorKey struct {
		dataShardCount int
		lineage        uint64
	}
	compactedRevisions := map[cursorKey]uint64{}
	periodic.Run(ctx, "re-encoding", reencodeInterval, func(ctx context.Context) error {
		defer s.counters.reencodingPasses.Add(1)
		listOutdated := func(afterRevision uint64, plan filestore.WritePlan) ([]*protocol.Layout, error) {
			return s.catalog.ListOutdatedLayouts(afterRevision, plan.Epoch, getPageSize(plan))
		}
		_, err := s.reencodeRange(ctx, 0, shouldYield, listOutdated)
		// A file whose shards were moved keeps its larger shards until their space is needed. A
		// later migration gives it a new revision, so a cursor never has to move back.
		dataShardCount := s.store.PlanReencoding().DataShardCount
		shouldStop := func() bool { return !s.store.IsSpaceLow() || len(s.members.GetSnapshot().NextStorageNodes) > 0 }
		listAll := func(afterRevision uint64, plan filestore.WritePlan) ([]*protocol.Layout, error) {
			if plan.DataShardCount != dataShardCount {
				return nil, nil
			}
			return s.catalog.ListLayouts(afterRevision, getPageSize(plan))
		}
		lineage, lineageError := s.catalog.GetLineage()
		key := cursorKey{dataShardCount, lineage}
		revision, compactionError := s.reencodeRange(ctx, compactedRevisions[key], shouldStop, listAll)
		compactedRevisions[key] = revision
		return errors.Join(err, lineageError, compactionError)
	})
}

// reencodeRange returns the last revision up to which no file is left to improve, by this node or another.
func (s *Service) reencodeRange(
	ctx context.Context, afterRevision uint64, shouldStop func() bool,
	listLayouts func(afterRevision uint64, plan filestore.WritePlan) ([]*protocol.Layout, error),
) (doneRevision uint64, failure error) {
	doneRevision = afterRevision
	hasPendingFile := false
	for ctx.Err() == nil && !shouldStop() {
		plan := s.store.PlanReencoding()
		if !plan.AllowsReencoding() || slices.ContainsFunc(plan.Nodes, s.awaitsFirstHeartbeat) {
			break
		}
		layouts, err := listLayouts(afterRevision, plan)
		if err != nil || len(layouts) == 0 {
			return doneRevision, errors.Join(failure, err)
		}
		afterRevision = layouts[len(layouts)-1].Revision
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			isImprovement := layout.Epoch < plan.Epoch ||
				(layout.Epoch == plan.Epoch && layout.DataShardCount < plan.DataShardCount && !layout.Options.IsAbandoned)
			// Only a later pass shows that a file is done: the responsible node may fail, the ledger
			// may skip a replacement, and plan may be outdated.
			hasPendingFile = hasPendingFile || isImprovement || layout.Epoch > plan.Epoch
			return !isImprovement || !s.isResponsible(layout, plan.GetMinReencodingCount())
		})
		group, byteCount := s.groupSizer.selectGroup(layouts)
		if len(group) < len(layouts) {
			afterRevision = group[len(group)-1].Revision
		}
		startTime := time.Now()
		err = s.replaceLayouts(ctx, plan, group)
		s.groupSizer.recordGroup(byteCount, time.Since(startTime), err)
		// An unreadable file must not block the files after it.
		if err != nil {
			failure = err
			if errors.Is(err, errTooFewNodes) {
				_ = rpc.Sleep(ctx, deferredGroupDelay)
			}
		}
		if !hasPendingFile {
			doneRevision = afterRevision
		}
	}
	return doneRevision, failure
}

// awaitsFirstHeartbeat reports whether the named node is only presumed to be reachable. An added node that is down
// would then seem to refuse its shard, and a file that can be moved would be rewritten.
func (s *Service) awaitsFirstHeartbeat(name string) bool {
	return s.store.GetPeer(name).GetHealth() == nil
}

// getPageSize returns the number of layouts of which about one group falls to each node.
func getPageSize(plan filestore.WritePlan) int { return reencodeGroupSize * len(plan.Nodes) }

func (s *Service) replaceLayouts(ctx context.Context, plan filestore.WritePlan, layouts []*protocol.Layout) error {
	if len(layouts) == 0 {
		return nil
	}
	// Without a ledger, new shards could be neither committed nor collected.
	if err := s.catalog.Synchronize(ctx); err != nil {
		return err
	}
	// A layout that was listed from a lagging catalog may have been moved already, under the same attempt.
	layouts = slices.DeleteFunc(slices.Clone(layouts), func(layout *protocol.Layout) bool {
		current, err := s.catalog.GetLocalLayout(layout.FileDigest)
		return err != nil || current == nil || current.Revision != layout.Revision
	})
	survey := s.surveyShards(
		ctx,
		plan.Nodes,
		slices.DeleteFunc(slices.Clone(layouts), func(layout *protocol.Layout) bool {
			return !s.canMoveShards(plan, layout) && !s.store.HasFullNodes()
		}),
	)
	if survey.hasFewerAnswers(plan.GetMinReencodingCount()) {
		return errTooFewNodes // After a brief stall, the silent nodes' shards would seem lost, and be rewritten.
	}
	var mutex sync.Mutex
	var replacements []protocol.LayoutReplacement
	replace := func(ctx context.Context, previous *protocol.Layout) (err error) {
		var layout *protocol.Layout
		names := survey.holders[previous.Attempt]
		rewritePlan := s.store.PlanRewrite(previous, names)
		if len(names) > 0 && previous.Epoch < plan.Epoch && s.canMoveShards(rewritePlan, previous) {
			layout, err = s.moveShards(ctx, plan, previous, names)
		}
		if layout == nil && err == nil {
			layout, err = s.rewriteFile(ctx, rewritePlan, previous)
		}
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			replacement := protocol.LayoutReplacement{PreviousAttemptID: previous.AttemptID, Layout: *layout}
			replacements = append(replacements, replacement)
		}
		return err
	}
	// All nodes re-encode at once, so they yield to any upload, and not only to a queue of them.
	writeError := processLayouts(ctx, layouts, s.admission.HasRecentUpload, replace)
	if len(replacements) == 0 {
		return writeError
	}
	_, err := rpc.CallLeader(ctx, s.client, protocol.ReplaceLayouts, replacements)
	return errors.Join(writeError, err, s.catalog.Synchronize(ctx))
}

func (s *Service) rewriteFile(
	ctx context.Context, plan filestore.WritePlan, previous *protocol.Layout,
) (*protocol.Layout, error) {
	isImprovement := previous.Epoch != plan.Epoch || plan.DataShardCount > previous.DataShardCount
	if !plan.AllowsWrite() || (!isImprovement && !previous.Options.IsAbandoned) {
		return nil, errTooFewNodes
	}
	if previous.Epoch < plan.Epoch && !s.store.PlanReencoding().AllowsReencoding() {
		return nil, errTooFewNodes
	}
	assembled, finishTransfer, err := s.assembleInBackground(ctx, previous)
	if err != nil {
		return nil, err
	}
	defer finishTransfer()
	ctx, cancel := context.WithTimeout(ctx, filestore.StoreTimeout)
	defer cancel()
	assembled.Retain()
	defer assembled.Release()
	file, err := assembled.Decompress()
	if err != nil {
		return nil, err
	}
	defer file.Release()
	// The new shard digests are computed from these bytes, so nothing later could detect an error.
	if actual := digest.Sum(file.Content); actual != previous.FileDigest {
		return nil, fmt.Errorf("file %s was assembled with digest %s", previous.FileDigest, actual)
	}
	if assembled.IsCompressed {
		return s.store.WriteAttempt(ctx, plan, assembled, nil)
	}
	stored := filestore.CompressFile(file, new(batchfile.Compressor))
	defer stored.Release()
	return s.store.WriteAttempt(ctx, plan, stored, nil)
}
