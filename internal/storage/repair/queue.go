package repair

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

type repairTask struct {
	layout *protocol.Layout
	// lastRevision is that of the attempt's newest known layout.
	lastRevision uint64
	// creationTime is zero for a retry.
	creationTime, dueTime time.Time
	// isCorrupt means that the shard is present, but damaged.
	isCorrupt bool
}

// repairQueue holds the shards that belong on this node and are absent or corrupt. The presence
// check refills it after each start, so an old or empty disk needs no special handling.
type repairQueue struct {
	capacity int

	mutex sync.Mutex
	tasks map[protocol.Attempt]repairTask
	// postponed holds the repairs that failed or can wait. They take one bit each, and no room from the others.
	postponed    revisionSet
	corruptCount int
}

func newRepairQueue(capacity int) *repairQueue {
	return &repairQueue{capacity: capacity, tasks: map[protocol.Attempt]repairTask{}}
}

// addTask postpones the repair if the queue is full.
func (q *repairQueue) addTask(layout *protocol.Layout, isCorrupt bool) (isNew bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.postponed.contains(layout.Revision) {
		return false
	}
	task := repairTask{layout: layout, creationTime: time.Now(), isCorrupt: isCorrupt}
	if isCorrupt || time.Since(time.UnixMilli(layout.AttemptID.GetStartTimeMs())) < maxTransitTime {
		task.dueTime = task.creationTime.Add(repairDelay)
	}
	isNew = q.insertTask(task)
	if isNew && len(q.tasks) > q.capacity {
		q.moveToPostponed(layout.Attempt)
	}
	return isNew
}

// insertTask requires the mutex.
func (q *repairQueue) insertTask(task repairTask) (isNew bool) {
	layout := task.layout
	known, exists := q.tasks[layout.Attempt]
	if exists {
		task = known
	} else if task.isCorrupt {
		q.corruptCount++
	}
	task.lastRevision = max(task.lastRevision, layout.Revision)
	q.tasks[layout.Attempt] = task
	return !exists
}

// deleteTask requires the mutex.
func (q *repairQueue) deleteTask(attempt protocol.Attempt) {
	if q.tasks[attempt].isCorrupt {
		q.corruptCount--
	}
	delete(q.tasks, attempt)
}

// moveToPostponed requires the mutex.
func (q *repairQueue) moveToPostponed(attempt protocol.Attempt) {
	task, exists := q.tasks[attempt]
	switch {
	case !exists:
	case task.isCorrupt && q.corruptCount <= q.capacity/2:
		// The task stays, so that the node keeps denying the shard. Beyond this limit, a shard counts as present until
		// it is repaired, as with undetected corruption. The delay allows one page of retries for each repairDelay.
		task.dueTime = time.Now().Add(repairDelay * time.Duration(1+q.corruptCount/layoutPageSize))
		q.tasks[attempt] = task
	default:
		q.postponed.setMembership(task.lastRevision, true)
		q.deleteTask(attempt)
	}
}

func (q *repairQueue) isCorrupt(attempt protocol.Attempt) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks[attempt].isCorrupt
}

func (q *repairQueue) removeTask(attempt protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deleteTask(attempt)
}

func (q *repairQueue) postponeTask(attempt protocol.Attempt) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.moveToPostponed(attempt)
}

// listPostponed is revisionSet.listPage.
func (q *repairQueue) listPostponed(afterRevision uint64) []uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.postponed.listPage(afterRevision)
}

// resumeTasks ends the postponement of revisions. layouts must include each of them that is still current.
func (q *repairQueue) resumeTasks(revisions []uint64, layouts []*protocol.Layout) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, layout := range layouts {
		if _, isResumed := slices.BinarySearch(revisions, layout.Revision); isResumed {
			q.insertTask(repairTask{layout: layout})
		}
	}
	for _, revision := range revisions {
		q.postponed.setMembership(revision, false)
	}
}

func (q *repairQueue) clearTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.tasks)
	q.postponed, q.corruptCount = revisionSet{}, 0
}

func (q *repairQueue) getTaskAge(attempt protocol.Attempt) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.tasks[attempt].creationTime)
}

// countFreeSlots is negative if retries exceed the capacity.
func (q *repairQueue) countFreeSlots() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.capacity - len(q.tasks)
}

// countBacklog includes the postponed repairs.
func (q *repairQueue) countBacklog() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks) + q.postponed.count
}

// getFirstRevision returns the lowest revision of the backlog, or math.MaxUint64.
func (q *repairQueue) getFirstRevision() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	revision := uint64(math.MaxUint64)
	if revisions := q.postponed.listPage(0); len(revisions) > 0 {
		revision = revisions[0]
	}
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
