package repair

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reencodeInterval = 500 * time.Millisecond
	// reencodeGroupSize bounds the files in one ledger command.
	reencodeGroupSize = 256
	maxPageSize       = 16 * reencodeGroupSize
	// While one group transfers shards, the next asks for their holders and the previous one commits.
	concurrentGroupCount = 3
	// A group starts files for maxGroupDuration, which keeps its commit within the collection delay. The next
	// pass takes the rest.
	maxGroupDuration = filestore.ShardTimeout / 3
	// slowReencodingPeriod is how long a node leaves its files to others after a slow failure.
	slowReencodingPeriod = time.Minute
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
) (doneRevision uint64, _ error) {
	doneRevision = afterRevision
	hasPendingFile := false
	// An unreadable file must not block the files after it, so an error cancels no other group.
	var groups errgroup.Group
	groups.SetLimit(concurrentGroupCount)
	for ctx.Err() == nil && !shouldStop() {
		plan := s.store.PlanReencoding()
		if !plan.AllowsReencoding() || slices.ContainsFunc(plan.Nodes, s.awaitsFirstHeartbeat) {
			break
		}
		layouts, err := listLayouts(afterRevision, plan)
		if err != nil || len(layouts) == 0 {
			return doneRevision, errors.Join(groups.Wait(), err)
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
		for group := range slices.Chunk(layouts, reencodeGroupSize) {
			groups.Go(func() error {
				err := s.replaceLayouts(ctx, plan, group)
				if errors.Is(err, errTooFewNodes) {
					_ = rpc.Sleep(ctx, deferredGroupDelay)
				}
				return err
			})
		}
		if !hasPendingFile {
			doneRevision = afterRevision
		}
	}
	return doneRevision, groups.Wait()
}

// awaitsFirstHeartbeat reports whether the named node is only presumed to be reachable. An added node that is down
// would then seem to refuse its shard, and a file that can be moved would be rewritten.
func (s *Service) awaitsFirstHeartbeat(name string) bool {
	return s.store.GetPeer(name).GetHealth() == nil
}

// getPageSize returns the number of layouts of which at most about one group falls to each node.
func getPageSize(plan filestore.WritePlan) int {
	return min(maxPageSize, reencodeGroupSize*len(plan.Nodes)*2/3)
}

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
	writeError := s.processGroup(ctx, layouts, replace)
	if len(replacements) == 0 {
		return writeError
	}
	return errors.Join(writeError, s.commitLayouts(ctx, replacements), s.catalog.Synchronize(ctx))
}

// commitLayouts logs the ledger's refusals. Their files keep their layouts, so the caller's next pass finds them again.
func (s *Service) commitLayouts(ctx context.Context, replacements []protocol.LayoutReplacement) error {
	response, err := rpc.CallLeader(ctx, s.client, protocol.ReplaceLayouts, replacements)
	if response.Refusal != nil {
		s.store.RecordMinAttemptTime(response.MinAttemptTimeMs)
		s.refusalLogLimit.Do(func() {
			slog.Warn("the ledger refused new layouts", "count", response.RefusedCount, "error", response.Refusal)
		})
	}
	return err
}

// processGroup passes layouts through the window to process, and returns the first error.
func (s *Service) processGroup(
	ctx context.Context, layouts []*protocol.Layout, process func(context.Context, *protocol.Layout) error,
) (err error) {
	var tasks errgroup.Group
	s.groupMutex.Lock()
	deadline := time.Now().Add(maxGroupDuration)
	for _, layout := range layouts {
		if err != nil || time.Now().After(deadline) {
			break
		}
		err = s.window.startTask(ctx, &tasks, layout.GetStoredSize(), func(ctx context.Context) error {
			startTime := time.Now()
			err := process(ctx, layout)
			if err != nil && time.Since(startTime) > maxGroupDuration {
				s.slowFailureTime.Store(new(time.Now()))
			}
			return err
		})
	}
	s.groupMutex.Unlock()
	return errors.Join(tasks.Wait(), err)
}

// HasSlowReencoding reports whether other nodes should re-encode this node's files.
func (s *Service) HasSlowReencoding() bool {
	failureTime := s.slowFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < slowReencodingPeriod
}

func (s *Service) rewriteFile(
	ctx context.Context, plan filestore.WritePlan, previous *protocol.Layout,
) (*protocol.Layout, error) {
	isImprovement := previous.Epoch != plan.Epoch || plan.DataShardCount > previous.DataShardCount ||
		isWide(previous) && plan.WritableCount == len(plan.Nodes)
	if !plan.AllowsWrite() || (!isImprovement && !previous.Options.IsAbandoned) {
		return nil, errTooFewNodes
	}
	if previous.Epoch < plan.Epoch && !s.store.PlanReencoding().AllowsReencoding() {
		return nil, errTooFewNodes
	}
	assembled, err := s.assembleFile(ctx, previous)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, filestore.StoreTimeout)
	defer cancel()
	defer assembled.Release()
	// The new shard digests are computed from these bytes, so nothing later could detect an error.
	if err := assembled.VerifyDigests(); err != nil {
		return nil, err
	}
	if assembled.IsCompressed {
		return s.store.WriteAttempt(ctx, plan, assembled, nil)
	}
	stored := filestore.CompressFile(assembled.File, new(batchfile.Compressor))
	defer stored.Release()
	return s.store.WriteAttempt(ctx, plan, stored, nil)
}
