package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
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
	// The congestion of uploads is checked before each group of repairs. A repair that can wait is then checked
	// again after congestedRepairDelay.
	repairGroupSize      = 256
	congestedRepairDelay = 5 * time.Second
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

type repairTask struct {
	layout                *protocol.Layout
	creationTime, dueTime time.Time
	// isCorrupt means that the shard is present, but failed a read.
	isCorrupt bool
}

// repairQueue holds the shards that belong on this node and are absent or corrupt. The presence
// check refills it after each start, so an old or empty disk needs no special handling.
type repairQueue struct {
	mutex sync.Mutex
	tasks map[protocol.Attempt]repairTask
}

func newRepairQueue() *repairQueue { return &repairQueue{tasks: map[protocol.Attempt]repairTask{}} }

func (q *repairQueue) addTask(layout *protocol.Layout, isCorrupt bool) (isNew bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, exists := q.tasks[layout.Attempt]; exists {
		return false
	}
	task := repairTask{layout: layout, creationTime: time.Now(), isCorrupt: isCorrupt}
	if isCorrupt || time.Since(time.UnixMilli(layout.AttemptID.GetStartTimeMs())) < maxTransitTime {
		task.dueTime = task.creationTime.Add(repairDelay)
	}
	q.tasks[layout.Attempt] = task
	return true
}

func (q *repairQueue) isCorrupt(attempt protocol.Attempt) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks[attempt].isCorrupt
}

func (q *repairQueue) removeTask(attempt protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.tasks, attempt)
}

func (q *repairQueue) deferTask(attempt protocol.Attempt, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if task, exists := q.tasks[attempt]; exists {
		task.dueTime = time.Now().Add(delay)
		q.tasks[attempt] = task
	}
}

func (q *repairQueue) clearTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.tasks)
}

func (q *repairQueue) getTaskAge(attempt protocol.Attempt) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.tasks[attempt].creationTime)
}

func (q *repairQueue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

// getFirstRevision returns the lowest revision of a task, or math.MaxUint64.
func (q *repairQueue) getFirstRevision() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	revision := uint64(math.MaxUint64)
	for _, task := range q.tasks {
		revision = min(revision, task.layout.Revision)
	}
	return revision
}

// startDueTasks returns the layouts to repair now, and schedules their retries. Their order is about that of
// the other nodes' disks.
func (q *repairQueue) startDueTasks() (layouts []*protocol.Layout) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for attempt, task := range q.tasks {
		if task.dueTime.Before(now) {
			task.dueTime = now.Add(repairDelay)
			q.tasks[attempt] = task
			layouts = append(layouts, task.layout)
		}
	}
	slices.SortFunc(layouts, func(a, b *protocol.Layout) int { return cmp.Compare(a.Revision, b.Revision) })
	return layouts
}

// needsShard reports whether this node must hold a shard of layout.
func (s *Service) needsShard(layout *protocol.Layout) bool {
	return slices.Contains(layout.Nodes, s.name) && !layout.Options.IsAbandoned
}

// ReportUnreadableShard schedules the repair of a local shard. If the queue is full, the next
// scrub reports it again.
func (s *Service) ReportUnreadableShard(layout *protocol.Layout, err error) {
	// The layout of a tile comes from the leader, and may be outdated or never be committed.
	known, _ := s.catalog.GetLocalLayout(layout.FileDigest)
	if known == nil || known.Attempt != layout.Attempt || !s.needsShard(known) {
		return
	}
	isCorrupt := !errors.Is(err, fs.ErrNotExist)
	if s.repairs.countTasks() < maxQueuedRepairCount && s.repairs.addTask(known, isCorrupt) && isCorrupt {
		s.counters.corruptShards.Add(1)
		slog.Warn(
			"a shard is corrupt and will be repaired",
			"error",
			errors.Join(err, s.markCorruptShard(known.FileDigest)),
		)
	}
}

func (s *Service) repairShards(ctx context.Context) {
	periodic.Run(ctx, "shard repair", repairInterval, func(ctx context.Context) error {
		presenceError := s.checkPresence(ctx)
		return errors.Join(presenceError, s.repairDueShards(ctx))
	})
}

func (s *Service) repairDueShards(ctx context.Context) error {
	var tasks errgroup.Group
	for layouts := range slices.Chunk(s.repairs.startDueTasks(), repairGroupSize) {
		if s.admission.IsCongested() {
			layouts = s.deferRedundantFiles(ctx, layouts)
		}
		for _, layout := range layouts {
			repair := func(ctx context.Context) error { return s.repairShard(ctx, layout) }
			if err := s.window.startTask(ctx, &tasks, int64(erasure.GetShardSize(layout)), repair); err != nil {
				return errors.Join(err, tasks.Wait())
			}
		}
	}
	return tasks.Wait()
}

// deferRedundantFiles returns the layouts whose files would not survive the loss of a minority. The others, as
// after a missed write, wait for spare capacity.
func (s *Service) deferRedundantFiles(ctx context.Context, layouts []*protocol.Layout) []*protocol.Layout {
	survey := s.surveyShards(ctx, s.listMembers(), layouts)
	return slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
		isRedundant := survivesMinorityWithout(s.name, layout, survey.holders[layout.Attempt])
		if isRedundant {
			s.repairs.deferTask(layout.Attempt, congestedRepairDelay)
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

func (s *Service) repairShard(ctx context.Context, layout *protocol.Layout) error {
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
		layout = current
	}
	shardIndex := slices.Index(layout.Nodes, s.name)
	if s.awaitsReencoding(layout) && !isReplaced {
		return nil
	}
	isPresent := s.disk.Contains(layout.Attempt)
	if !isReplaced && (!isPresent || !s.store.VerifyLocalShard(layout, shardIndex)) {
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
