package storage

import (
	"context"
	"slices"
	"sync"
	"time"
)

const checkpointInterval = 2 * time.Second

// presenceCursor is how far this node has compared the layouts with its shards.
type presenceCursor struct {
	mutex    sync.Mutex
	revision uint64
	// lossCount is that of the disk when the comparison began.
	lossCount int64
}

// loadPresenceCursor lets a restart check only the newest layouts, whatever the size of the pool.
func (n *Node) loadPresenceCursor() error {
	n.presence.lossCount = n.disk.GetLossCount()
	saved, err := n.disk.GetCheckedRevision()
	if err != nil {
		return err
	}
	position, err := n.catalog.GetPosition()
	if err == nil && position.LayoutRevision >= saved {
		n.presence.revision = saved
		return nil
	}
	// The catalog was deleted, and after a restore its revisions may name other layouts.
	return n.disk.SetCheckedRevision(0, n.presence.lossCount)
}

// savePresenceCursor saves each value one interval late, by when the catalog has synced its layouts.
func (n *Node) savePresenceCursor(ctx context.Context) {
	var saved uint64
	revision, lossCount := n.getCompleteRevision()
	runPeriodically(ctx, "saving the presence check", checkpointInterval, func(context.Context) error {
		if revision != saved {
			if err := n.disk.SetCheckedRevision(revision, lossCount); err != nil {
				return err
			}
			saved = revision
		}
		revision, lossCount = n.getCompleteRevision()
		return nil
	})
}

// getCompleteRevision returns the last revision up to which no shard awaits repair.
func (n *Node) getCompleteRevision() (revision uint64, lossCount int64) {
	n.presence.mutex.Lock()
	defer n.presence.mutex.Unlock()
	return min(n.presence.revision, n.repairs.getFirstRevision()-1), n.presence.lossCount
}

// checkPresence schedules the repair of every shard that new layouts assign to this node and
// that it lacks. It stops early if ctx ends or the queue is full.
func (n *Node) checkPresence(ctx context.Context) error {
	for ctx.Err() == nil && n.repairs.countTasks() < maxQueuedRepairCount {
		if hasMore, err := n.checkNextPage(); err != nil || !hasMore {
			return err
		}
	}
	return ctx.Err()
}

func (n *Node) checkNextPage() (hasMore bool, err error) {
	n.presence.mutex.Lock()
	defer n.presence.mutex.Unlock()
	if lossCount := n.disk.GetLossCount(); lossCount != n.presence.lossCount {
		n.presence.lossCount = lossCount
		n.presence.revision = 0
	}
	layouts, err := n.catalog.ListLayouts(n.presence.revision, layoutPageSize)
	for _, layout := range layouts {
		if slices.Contains(layout.Nodes, n.name) && !n.disk.Contains(layout.Attempt) {
			n.repairs.addTask(layout)
		}
		n.presence.revision = layout.Revision
	}
	return len(layouts) == layoutPageSize, err
}
