package storage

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
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reencodeInterval = 500 * time.Millisecond
	overloadBackoff  = 5 * time.Second
	// reencodeGroupSize is the number of files in one ledger command. It keeps the time from a write to
	// its commit far below the collection delay.
	reencodeGroupSize = 32
)

// reencodeFiles gives degraded files, and those of an earlier epoch, a normal layout. The new
// shards are durable before the ledger commits them, and the old ones become garbage only then.
func (n *Node) reencodeFiles(ctx context.Context) {
	var refusalCount int64
	var resumeTime time.Time
	// Outside a migration, re-encoding only saves space, so it yields to uploads.
	shouldYield := func() bool {
		count := n.counters.refusedUploads.Load()
		if count != refusalCount && len(n.members.GetSnapshot().NextStorageNodes) == 0 {
			refusalCount = count
			resumeTime = time.Now().Add(overloadBackoff)
		}
		return time.Now().Before(resumeTime) && !n.isSpaceLow()
	}
	var compactedRevision uint64
	runPeriodically(ctx, "re-encoding", reencodeInterval, func(ctx context.Context) error {
		listOutdated := func(afterRevision uint64, plan writePlan) ([]*protocol.Layout, error) {
			return n.catalog.ListOutdatedLayouts(afterRevision, plan.epoch, plan.getPageSize())
		}
		_, err := n.reencodeRange(ctx, 0, shouldYield, listOutdated)
		// A file whose shards were moved keeps its larger shards until their space is needed. A
		// later migration gives it a new revision, so no file is examined twice.
		var compactionError error
		shouldStop := func() bool { return !n.isSpaceLow() || len(n.members.GetSnapshot().NextStorageNodes) > 0 }
		listAll := func(afterRevision uint64, plan writePlan) ([]*protocol.Layout, error) {
			return n.catalog.ListLayouts(afterRevision, plan.getPageSize())
		}
		compactedRevision, compactionError = n.reencodeRange(ctx, compactedRevision, shouldStop, listAll)
		return errors.Join(err, compactionError)
	})
}

// reencodeRange returns the last revision up to which it has had no failure.
func (n *Node) reencodeRange(
	ctx context.Context, afterRevision uint64, shouldStop func() bool,
	listLayouts func(afterRevision uint64, plan writePlan) ([]*protocol.Layout, error),
) (doneRevision uint64, failure error) {
	doneRevision = afterRevision
	for ctx.Err() == nil && !shouldStop() {
		plan := n.planReencoding()
		if !plan.allowsReencoding() {
			break
		}
		layouts, err := listLayouts(afterRevision, plan)
		if err != nil || len(layouts) == 0 {
			return doneRevision, errors.Join(failure, err)
		}
		afterRevision = layouts[len(layouts)-1].Revision
		layouts = slices.DeleteFunc(layouts, func(layout *protocol.Layout) bool {
			isImprovement := layout.Epoch < plan.epoch ||
				(layout.Epoch == plan.epoch && layout.DataShardCount < plan.dataShardCount)
			return !isImprovement || !n.isResponsibleForFile(layout.FileDigest, plan.getMinReencodingCount())
		})
		if len(layouts) > reencodeGroupSize {
			layouts = layouts[:reencodeGroupSize]
			afterRevision = layouts[len(layouts)-1].Revision
		}
		// An unreadable file must not block the files after it.
		if err := n.replaceLayouts(ctx, plan, layouts); err != nil {
			failure = err
		}
		if failure == nil {
			doneRevision = afterRevision
		}
	}
	return doneRevision, failure
}

// getPageSize returns the number of layouts of which about one group falls to each node.
func (p writePlan) getPageSize() int { return reencodeGroupSize * len(p.nodes) }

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
	holders := n.findHolders(ctx, plan, slices.DeleteFunc(slices.Clone(layouts), func(layout *protocol.Layout) bool {
		return !n.canMoveShards(plan, layout)
	}))
	var mutex sync.Mutex
	var replacements []protocol.LayoutReplacement
	replace := func(ctx context.Context, previous *protocol.Layout) (err error) {
		var layout *protocol.Layout
		if names := holders[previous.Attempt]; len(names) > 0 {
			layout, err = n.moveShards(ctx, plan, previous, names)
		}
		if layout == nil && err == nil {
			layout, err = n.rewriteFile(ctx, plan, previous)
		}
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			replacements = append(replacements, protocol.LayoutReplacement{PreviousAttemptID: previous.AttemptID, Layout: *layout})
		}
		return err
	}
	// All nodes re-encode at once, so they yield to any upload, and not only to a queue of them.
	writeError := processLayouts(ctx, layouts, n.admission.HasRecentUpload, replace)
	if len(replacements) == 0 {
		return writeError
	}
	_, err := rpc.CallLeader(ctx, n.client, protocol.ReplaceLayouts, replacements)
	return errors.Join(writeError, err, n.catalog.Synchronize(ctx))
}

func (n *Node) rewriteFile(ctx context.Context, plan writePlan, previous *protocol.Layout) (*protocol.Layout, error) {
	assembled, finishTransfer, err := n.assembleInBackground(ctx, previous)
	if err != nil {
		return nil, err
	}
	defer finishTransfer()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	assembled.Retain()
	defer assembled.Release()
	file, err := assembled.decompress()
	if err != nil {
		return nil, err
	}
	defer file.Release()
	// The new shard digests are computed from these bytes, so nothing later could detect an error.
	if actual := digest.Sum(file.Content); actual != previous.FileDigest {
		return nil, fmt.Errorf("file %s was assembled with digest %s", previous.FileDigest, actual)
	}
	if assembled.isCompressed {
		return n.writeAttempt(ctx, plan, assembled, nil)
	}
	stored := n.compressFile(file, new(batchfile.Compressor))
	defer stored.Release()
	return n.writeAttempt(ctx, plan, stored, nil)
}
