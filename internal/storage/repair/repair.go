package repair

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/periodic"
)

const (
	repairInterval = 200 * time.Millisecond
	// repairDelay lets a shard that is still in transit arrive, and spaces out failed repairs.
	repairDelay = time.Second
	// The congestion of uploads is checked before each group of repairs.
	repairGroupSize = 256
	// Reading listedLayoutsPerRetry layouts from the catalog counts as one retry.
	listedLayoutsPerRetry = 8
	// maxTransitTime is the age of an attempt from which none of its first writes is in transit.
	maxTransitTime = time.Minute
	// maxRepairDeferral is how long a repair waits for re-encoding to make it unnecessary.
	maxRepairDeferral = time.Minute
	// maxQueuedRepairCount bounds memory. The presence check resumes as the queue drains.
	maxQueuedRepairCount = 50_000
	layoutPageSize       = 1024

	// Background work holds at most maxBackgroundBytes of files, and maxBackgroundFileCount files.
	maxBackgroundBytes     = 64 << 20
	maxBackgroundFileCount = 16
	// busyBackgroundFileCount replaces maxBackgroundFileCount while uploads are waiting.
	busyBackgroundFileCount = 2
)

var errTooFewShards = errors.New("the storage nodes that answer have too few of its shards")

// needsShard reports whether this node must hold a shard of layout.
func (s *Service) needsShard(layout *protocol.Layout) bool {
	return slices.Contains(layout.Nodes, s.name) && !layout.Options.IsAbandoned
}

// ReportUnreadableShard schedules the repair of a local shard.
func (s *Service) ReportUnreadableShard(layout *protocol.Layout, err error) {
	// The layout of a tile comes from the leader, and may be outdated or never be committed.
	known, _ := s.catalog.GetLocalLayout(layout.FileDigest)
	if known == nil || known.Attempt != layout.Attempt || !s.needsShard(known) {
		return
	}
	// The node denies a corrupt shard, which lets the operator abandon its file. Other errors may end.
	isAbsent := errors.Is(err, fs.ErrNotExist)
	isCorrupt := isShardLost(err) && !isAbsent
	if !s.repairs.addTask(known, isCorrupt) || isAbsent {
		return
	}
	if !isCorrupt {
		slog.Warn("a shard is unreadable and will be repaired unless the error ends", "error", err)
	} else {
		s.counters.corruptShards.Add(1)
		slog.Warn(
			"a shard is corrupt and will be repaired",
			"error",
			errors.Join(err, s.markCorruptShard(known.FileDigest)),
		)
	}
}

// repairProgress is the state of repairShards between its passes.
type repairProgress struct {
	// retryRevision is the cursor over the postponed repairs. It last left zero at retryStartTime.
	retryRevision  uint64
	retryStartTime time.Time
	// successCount is the number of repairs of the last pass that did not fail.
	successCount atomic.Int64
	// lacksShards is set while repairs fail, or surveys find unreadable files.
	lacksShards atomic.Bool
}

func (s *Service) repairShards(ctx context.Context) {
	var progress repairProgress
	periodic.Run(ctx, "shard repair", repairInterval, func(ctx context.Context) error {
		presenceError := s.checkPresence(ctx)
		retryError := s.resumePostponedRepairs(&progress)
		return errors.Join(presenceError, retryError, s.repairDueShards(ctx, &progress))
	})
}

// resumePostponedRepairs queues about one page of them, so that files which stay unreadable delay the others little.
// The number doubles while repairs succeed.
func (s *Service) resumePostponedRepairs(progress *repairProgress) error {
	budget := max(layoutPageSize, 2*int(progress.successCount.Swap(0)))
	if progress.retryRevision == 0 {
		if time.Since(progress.retryStartTime) < repairDelay {
			return nil
		}
		progress.retryStartTime = time.Now()
	}
	// The presence check may keep the queue full, so retries have as much room again.
	for budget = min(budget, s.repairs.capacity+s.repairs.countFreeSlots()); budget > 0; {
		revisions := s.repairs.listPostponed(progress.retryRevision)
		if len(revisions) == 0 {
			progress.retryRevision = 0
			return nil
		}
		firstRevision, lastRevision := revisions[0], revisions[len(revisions)-1]
		progress.retryRevision = lastRevision
		before, beforeError := s.catalog.GetPosition()
		layouts, listError := s.catalog.ListLayouts(firstRevision-1, int(lastRevision-firstRevision+1))
		after, afterError := s.catalog.GetPosition()
		// A catalog that is being copied again omits layouts that are current.
		if err := errors.Join(beforeError, listError, afterError); err != nil ||
			min(before.LayoutRevision, after.LayoutRevision) < lastRevision {
			progress.retryRevision = 0
			return err
		}
		budget -= len(revisions) + len(layouts)/listedLayoutsPerRetry
		s.repairs.resumeTasks(revisions, slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			return !s.needsShard(layout)
		}))
	}
	return nil
}

func (s *Service) repairDueShards(ctx context.Context, progress *repairProgress) error {
	var tasks errgroup.Group
	for layouts := range slices.Chunk(s.repairs.startDueTasks(), repairGroupSize) {
		var unreadable map[protocol.Attempt]bool
		// A survey costs a round trip for a group, and a failed repair several for each file.
		if isCongested := s.admission.IsCongested(); progress.lacksShards.Swap(false) || isCongested {
			survey := s.surveyShards(ctx, s.listMembers(), layouts)
			if unreadable = s.findUnreadableAttempts(survey, layouts); len(unreadable) > 0 {
				progress.lacksShards.Store(true)
			}
			if isCongested {
				layouts = s.deferRedundantFiles(survey, layouts)
			}
		}
		for _, layout := range layouts {
			repair := func(ctx context.Context) error {
				err := s.repairShard(ctx, layout, unreadable[layout.Attempt])
				if err == nil {
					progress.successCount.Add(1)
				} else {
					progress.lacksShards.Store(true)
					s.repairs.postponeTask(layout.Attempt)
				}
				return err
			}
			if err := s.window.startTask(ctx, &tasks, int64(erasure.GetShardSize(layout)), repair); err != nil {
				return errors.Join(err, tasks.Wait())
			}
		}
	}
	return tasks.Wait()
}

// findUnreadableAttempts returns those of layouts that no node can assemble now.
func (s *Service) findUnreadableAttempts(survey shardSurvey, layouts []*protocol.Layout) map[protocol.Attempt]bool {
	members := slices.DeleteFunc(s.listMembers(), func(name string) bool {
		return s.store.GetPeer(name).IsUnreachable() && !s.store.HasBrokenLink(name)
	})
	unreadable := map[protocol.Attempt]bool{}
	for _, layout := range layouts {
		if (lostFile{layout: layout, shardCount: survey.countPresentShards(layout, members)}).isCertain() {
			unreadable[layout.Attempt] = true
		}
	}
	return unreadable
}

// deferRedundantFiles returns the layouts whose files would not survive the loss of a minority. The others, as
// after a missed write, wait for spare capacity.
func (s *Service) deferRedundantFiles(survey shardSurvey, layouts []*protocol.Layout) []*protocol.Layout {
	return slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
		isRedundant := survivesMinorityWithout(s.name, layout, survey.holders[layout.Attempt])
		if isRedundant {
			s.repairs.postponeTask(layout.Attempt)
		}
		return isRedundant
	})
}

// survivesMinorityWithout reports whether holders, other than the named node, have the shards of a write quorum.
func survivesMinorityWithout(name string, layout *protocol.Layout, holders []string) bool {
	slotNames := layout.ListHolders()
	shardCount := 0
	for _, holder := range holders {
		if holder != name && slices.Contains(slotNames, holder) {
			shardCount++
		}
	}
	return shardCount >= layout.DataShardCount+erasure.GetFaultCount(len(slotNames))
}

// processLayouts calls process concurrently for each layout, and returns the first error.
func processLayouts(
	ctx context.Context, layouts []*protocol.Layout, isBusy func() bool,
	process func(context.Context, *protocol.Layout) error,
) error {
	var group errgroup.Group
	memory := semaphore.NewWeighted(maxBackgroundBytes)
	for _, layout := range layouts {
		fileCount := int64(maxBackgroundFileCount)
		if isBusy() {
			fileCount = busyBackgroundFileCount
		}
		weight := min(maxBackgroundBytes, max(layout.FileSize, maxBackgroundBytes/fileCount))
		if memory.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer memory.Release(weight)
			return process(ctx, layout)
		})
	}
	return group.Wait()
}

// repairShard transfers nothing if a survey has found that the file isUnreadable.
func (s *Service) repairShard(ctx context.Context, layout *protocol.Layout, isUnreadable bool) error {
	if s.isImporting() {
		return nil
	}
	current, err := s.catalog.GetLocalLayout(layout.FileDigest)
	if err != nil || s.disk.IsWriting(layout.Attempt) {
		return err
	}
	isOutdated := current != nil && current.Revision > layout.Revision
	isReplaced := isOutdated && (current.Attempt != layout.Attempt || !s.needsShard(current))
	if isOutdated && !isReplaced {
		// A move keeps the attempt, and a repair for an earlier slot would overwrite the current shard.
		layout, isUnreadable = current, false
	}
	shardIndex := slices.Index(layout.Nodes, s.name)
	if s.awaitsReencoding(layout) && !isReplaced {
		return nil
	}
	isPresent := s.disk.Contains(layout.Attempt)
	if !isReplaced && (!isPresent || !s.store.VerifyLocalShard(layout, shardIndex)) {
		if isUnreadable {
			s.lostFiles.addCandidate(layout)
			return fmt.Errorf("file %s: %w", layout.FileDigest, errTooFewShards)
		}
		if err := s.rebuildShard(ctx, layout, shardIndex, isPresent); err != nil {
			return err
		}
		// A disk that has corrupted a shard may do so again.
		if isPresent && !s.store.VerifyLocalShard(layout, shardIndex) {
			return fmt.Errorf("the repaired shard of file %s does not read back from the disk", layout.FileDigest)
		}
		s.counters.repairedShards.Add(1)
	}
	// The marker goes first, so that a new task keeps its own.
	defer s.repairs.removeTask(layout.Attempt)
	return s.unmarkCorruptShard(layout.FileDigest)
}

// awaitsReencoding reports whether a repair of layout would probably be discarded. A degraded file
// was written to survive any minority without the nodes that were down.
func (s *Service) awaitsReencoding(layout *protocol.Layout) bool {
	if !erasure.IsDegraded(layout) || s.repairs.getTaskAge(layout.Attempt) > maxRepairDeferral {
		return false
	}
	plan := s.store.PlanReencoding()
	return plan.AllowsReencoding() && layout.DataShardCount < plan.DataShardCount
}
