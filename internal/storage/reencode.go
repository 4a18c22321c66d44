package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	reencodeInterval = 500 * time.Millisecond
	overloadBackoff  = 5 * time.Second
	// reencodePageSize keeps the time from a write to its commit far below the collection delay.
	reencodePageSize = 64
)

// reencodeFiles gives degraded files, and those of an earlier epoch, a normal layout. The new
// shards are durable before the ledger commits them, and the old ones become garbage only then.
func (n *Node) reencodeFiles(ctx context.Context) {
	var refusalCount int64
	var resumeTime time.Time
	runPeriodically(ctx, "re-encoding", reencodeInterval, func(ctx context.Context) (failures error) {
		for afterRevision := uint64(0); ctx.Err() == nil; {
			// Outside a migration, re-encoding only saves space, so it yields to uploads.
			if count := n.counters.refusedUploads.Load(); count != refusalCount && len(n.members.GetSnapshot().NextStorageNodes) == 0 {
				refusalCount, resumeTime = count, time.Now().Add(overloadBackoff)
			}
			plan := n.planWrite()
			if !plan.allowsReencoding() || time.Now().Before(resumeTime) {
				break
			}
			layouts, err := n.catalog.ListOutdatedLayouts(afterRevision, plan.epoch, reencodePageSize)
			if err != nil || len(layouts) == 0 {
				return errors.Join(failures, err)
			}
			afterRevision = layouts[len(layouts)-1].Revision
			layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
				isImprovement := layout.Epoch < plan.epoch || layout.Epoch == plan.epoch && layout.DataShardCount < plan.dataShardCount
				return !isImprovement || !n.isResponsible(layout.FileDigest, plan.getMinReencodingCount())
			})
			// An unreadable file must not block the files after it.
			if err := n.replaceLayouts(ctx, plan, layouts); err != nil {
				failures = err
			}
		}
		return failures
	})
}

// getMinReencodingCount returns the fewest writable nodes that take a normal layout.
func (p writePlan) getMinReencodingCount() int { return max(len(p.nodes)-1, p.faultCount+1) }

func (p writePlan) allowsReencoding() bool { return p.writableCount >= p.getMinReencodingCount() }

func (n *Node) replaceLayouts(ctx context.Context, plan writePlan, layouts []*protocol.Layout) error {
	if len(layouts) == 0 {
		return nil
	}
	// Without a ledger, new shards could be neither committed nor collected.
	if err := n.catalog.Synchronize(ctx); err != nil {
		return err
	}
	var mutex sync.Mutex
	var replacements []protocol.LayoutReplacement
	writeError := n.processLayouts(ctx, layouts, func(ctx context.Context, previous *protocol.Layout) error {
		layout, err := n.rewriteFile(ctx, plan, previous)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			replacements = append(replacements, protocol.LayoutReplacement{PreviousAttemptID: previous.AttemptID, Layout: *layout})
		}
		return err
	})
	if len(replacements) == 0 {
		return writeError
	}
	_, err := rpc.CallLeader(ctx, n.client, protocol.ReplaceLayouts, replacements)
	return errors.Join(writeError, err, n.catalog.Synchronize(ctx))
}

func (n *Node) rewriteFile(ctx context.Context, plan writePlan, previous *protocol.Layout) (*protocol.Layout, error) {
	transfer, err := n.traffic.StartBackground(ctx)
	if err != nil {
		return nil, err
	}
	defer transfer.Finish()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	file, err := n.assembleFile(ctx, previous)
	if err != nil {
		n.lostFiles.addCandidate(previous)
		return nil, err
	}
	defer file.Release()
	// The new shard digests are computed from these bytes, so nothing later could detect an error.
	if actual := digest.Sum(file.Content); actual != previous.FileDigest {
		return nil, fmt.Errorf("file %s was assembled with digest %s", previous.FileDigest, actual)
	}
	return n.writeAttempt(ctx, plan, file)
}
