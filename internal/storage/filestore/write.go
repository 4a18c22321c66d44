package filestore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/transport/filecache"
)

const (
	// StoreTimeout bounds writing and registering one file.
	StoreTimeout    = 15 * time.Second
	maxAttemptCount = 4
	// maxLatePendingCount bounds the unacknowledged shards of a late node. Excluding it makes all shards larger, so it
	// could never catch up if it got them all. See journal/late-nodes.md.
	maxLatePendingCount = 2
	// attemptTimeMargin lets an attempt commit although the ledger's minimum start time rises with each abort. That
	// minimum is a week behind a correct clock.
	attemptTimeMargin = 24 * time.Hour
)

// WritePlan is the shape of a layout that the nodes can take now.
type WritePlan struct {
	Epoch uint64
	Nodes []string
	// fullNodes take no shard of this write.
	fullNodes []string
	// backloggedNodes take none either, because they are late with earlier shards.
	backloggedNodes []string
	// shrinkingNodes are unwritable, but take a shard of this write, since it replaces a larger one.
	shrinkingNodes []string
	WritableCount  int
	DataShardCount int
	// FaultCount is the number of nodes whose loss the file must survive.
	FaultCount int
	// exhaustedCount is the number of nodes that answer, but have used up their reserve.
	exhaustedCount int
}

// PlanWrite plans a new file.
func (s *Store) PlanWrite() WritePlan { return s.planWithout(s.listFullNodes()) }

// PlanReencoding also uses the reserve of full disks. Its DataShardCount is the highest that any rewrite can get.
func (s *Store) PlanReencoding() WritePlan {
	plan := s.planWithout(nil)
	plan.DataShardCount = s.addShrinkingNodes(plan, plan.Nodes).DataShardCount
	return plan
}

// addShrinkingNodes extends plan to those of holders that take only smaller shards.
func (s *Store) addShrinkingNodes(plan WritePlan, holders []string) WritePlan {
	for _, name := range holders {
		target := s.peers.getPeer(name)
		health := target.GetHealth()
		if health != nil && health.TakesSmallerShards && target.IsUnwritable() &&
			!slices.Contains(plan.fullNodes, name) {
			plan.shrinkingNodes = append(plan.shrinkingNodes, name)
			plan.WritableCount++
		}
	}
	plan.DataShardCount = plan.computeDataShardCount()
	return plan
}

// includesPeer reports whether target is expected to take its shard of this write.
func (p WritePlan) includesPeer(target *Peer) bool {
	if slices.Contains(p.shrinkingNodes, target.name) {
		return !target.IsUnreachable()
	}
	return !target.IsUnwritable() && !slices.Contains(p.fullNodes, target.name) &&
		!slices.Contains(p.backloggedNodes, target.name)
}

// PlanRewrite is PlanReencoding for a file whose shards are on holders. Another full node would free
// nothing in return for its reserve, so it takes a shard only if a migration cannot do without. The same
// holds for an oversized shard on any full node. The plan may allow no write.
func (s *Store) PlanRewrite(previous *protocol.Layout, holders []string) WritePlan {
	plan := s.planForSize(previous, slices.DeleteFunc(s.listFullNodes(), func(name string) bool {
		return slices.Contains(holders, name)
	}))
	if extended := s.addShrinkingNodes(plan, holders); extended.DataShardCount > previous.DataShardCount {
		return extended
	}
	if previous.Epoch >= plan.Epoch || (plan.AllowsWrite() && !plan.hasOversizedShards(previous)) {
		return plan
	}
	plan = s.PlanWrite()
	if plan.AllowsWrite() || s.hasUnwritableAddedNode() {
		return plan
	}
	reservePlan := s.planForSize(previous, nil)
	// A migration that lowers the normal count rewrites every file, and needs the reserve for shards of the normal size.
	lowersNormalCount := previous.DataShardCount > plan.GetNormalDataShardCount()
	if reservePlan.AllowsWrite() && (!lowersNormalCount || !reservePlan.hasOversizedShards(previous)) {
		return reservePlan
	}
	return plan
}

// hasOversizedShards reports whether the shards of p exceed both those of previous and the normal size.
func (p WritePlan) hasOversizedShards(previous *protocol.Layout) bool {
	return p.DataShardCount < min(previous.DataShardCount, p.GetNormalDataShardCount())
}

// getMinFreeBytes returns what a full node must have left after its shard of p replaces that of previous.
// Free space is reported late, so writes can still reach indexSpace. Oversized ones stop early enough that
// collecting the previous shards then leaves a margin above minFreeSpace, which shrinking them again needs.
func (p WritePlan) getMinFreeBytes(previous *protocol.Layout) int64 {
	if !p.hasOversizedShards(previous) {
		return indexSpace
	}
	return minFreeSpace + (minFreeSpace-indexSpace)*int64(previous.DataShardCount)/int64(p.DataShardCount)
}

// hasUnwritableAddedNode reports whether a node that the migration adds may not have been started yet.
func (s *Store) hasUnwritableAddedNode() bool {
	directory := s.members.GetSnapshot()
	currentNames := protocol.ListNames(directory.StorageNodes)
	return slices.ContainsFunc(directory.NextStorageNodes, func(node protocol.Node) bool {
		return !slices.Contains(currentNames, node.Name) && s.peers.getPeer(node.Name).IsUnwritable()
	})
}

// planForSize is planWithout that also omits the full nodes that lack the space for a shard of this file.
func (s *Store) planForSize(file *protocol.Layout, fullNodes []string) WritePlan {
	for {
		plan := s.planWithout(fullNodes)
		shardSize := file.GetStoredSize() / int64(plan.DataShardCount)
		refusingNodes := slices.DeleteFunc(s.listDisks(func(space protocol.DiskSpace) bool {
			return space.IsFull && space.FreeBytes-shardSize <= plan.getMinFreeBytes(file)
		}), func(name string) bool { return slices.Contains(fullNodes, name) })
		if len(refusingNodes) == 0 {
			return plan
		}
		fullNodes = slices.Concat(fullNodes, refusingNodes)
	}
}

// planWithout shrinks the data shard count until the other writable nodes make up a quorum.
func (s *Store) planWithout(fullNodes []string) WritePlan {
	directory := s.members.GetSnapshot()
	nodes := directory.GetTargetNodes()
	plan := WritePlan{
		Epoch: directory.StorageEpoch, Nodes: protocol.ListNames(nodes), fullNodes: fullNodes,
	}
	for _, name := range s.peers.listWritable(nodes) {
		if !slices.Contains(fullNodes, name) {
			plan.WritableCount++
		}
	}
	for _, name := range s.listFullNodes() {
		if s.peers.getPeer(name).IsUnwritable() {
			plan.exhaustedCount++
		}
	}
	plan.FaultCount = erasure.GetWriteFaultCount(len(nodes), len(directory.StorageNodes))
	plan.DataShardCount = plan.computeDataShardCount()
	return plan
}

func (p WritePlan) computeDataShardCount() int {
	return max(1, min(p.GetNormalDataShardCount(), p.WritableCount-p.FaultCount))
}

// GetNormalDataShardCount returns DataShardCount for the case that every node is writable.
func (p WritePlan) GetNormalDataShardCount() int {
	return erasure.GetNormalDataShardCount(len(p.Nodes))
}

func (p WritePlan) getQuorum() int { return max(p.DataShardCount+p.FaultCount, p.GetMinWriteCount()) }

// GetMinWriteCount returns the fewest writable nodes that take any layout.
func (p WritePlan) GetMinWriteCount() int {
	return erasure.GetMinWriteCount(len(p.Nodes), p.FaultCount)
}

// AllowsWrite reports whether enough nodes are writable for any layout.
func (p WritePlan) AllowsWrite() bool { return p.WritableCount >= p.GetMinWriteCount() }

// GetMinReencodingCount returns the fewest writable nodes with which files are re-encoded. It waits for
// nodes that are down, but not for full ones, which only re-encoding can relieve.
func (p WritePlan) GetMinReencodingCount() int {
	return max(len(p.Nodes)-1-p.exhaustedCount, p.GetMinWriteCount())
}

// AllowsReencoding reports whether enough nodes are writable to re-encode files, and the ledger can commit them.
func (p WritePlan) AllowsReencoding() bool {
	return p.WritableCount >= p.GetMinReencodingCount()
}

// excludeLateNodes shrinks the data shard count until the quorum needs no node that was recently
// late. Such a node still gets its shard, unless it has a backlog. It then repairs the shard later.
func (s *Store) excludeLateNodes(plan WritePlan) WritePlan {
	promptCount := 0
	var backloggedNodes []string
	for _, name := range plan.Nodes {
		switch target := s.peers.getPeer(name); {
		case !plan.includesPeer(target):
		case !target.isLate():
			promptCount++
		case target.shardLatency.getPendingCount() >= maxLatePendingCount:
			backloggedNodes = append(backloggedNodes, name)
		}
	}
	if promptCount >= plan.GetMinWriteCount() {
		plan.DataShardCount = min(plan.DataShardCount, promptCount-plan.FaultCount)
		plan.backloggedNodes = backloggedNodes
	}
	return plan
}

// canOvertake reports whether a write of p may finish while one of first waits for a late node. It then needs fewer
// nodes, or has one that has caught up since first omitted it.
func (p WritePlan) canOvertake(first WritePlan) bool {
	hasCaughtUp := func(name string) bool { return !slices.Contains(p.backloggedNodes, name) }
	return p.DataShardCount < first.DataShardCount || slices.ContainsFunc(first.backloggedNodes, hasCaughtUp)
}

// Register commits a layout in the ledger.
type Register func(context.Context, protocol.Layout) error

// StoreFile makes file durable and passes its layout to register. It writes the file again if
// nodes fail meanwhile, or if the ledger finds the layout outdated.
func (s *Store) StoreFile(ctx context.Context, file filecache.File, register Register) error {
	stored := CompressFile(file, nil)
	defer stored.Release()
	return s.storeWithRetries(ctx, stored, register, nil)
}

// storeWithRetries makes its first attempt with writeFirst, unless that is nil.
func (s *Store) storeWithRetries(
	ctx context.Context, stored StoredFile, register Register,
	writeFirst func(context.Context) (*protocol.Layout, error),
) (err error) {
	if err := s.checkSpace(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	for attemptIndex := 0; attemptIndex < maxAttemptCount && ctx.Err() == nil; attemptIndex++ {
		var layout *protocol.Layout
		isLastResort := false
		if attemptIndex == 0 && writeFirst != nil {
			layout, err = writeFirst(ctx)
		} else {
			plan := s.excludeLateNodes(s.PlanWrite())
			layout, err = s.writeWithHedge(ctx, plan, stored)
			isLastResort = plan.DataShardCount == 1 && len(plan.backloggedNodes) == 0
		}
		if err == nil {
			err = register(ctx, *layout)
			if protocol.GetCode(err) != protocol.CodeOutdatedLayout {
				return err
			}
			s.RecordMinAttemptTime(protocol.ConvertError(err).MinAttemptTimeMs)
			err = errors.Join(err, s.members.Refresh(ctx))
		} else if isLastResort {
			break
		}
	}
	return protocol.NewError(protocol.CodeUnavailable, "store file: %v", errors.Join(err, ctx.Err()))
}

// RecordMinAttemptTime makes later attempts start after the ledger's minimum, whatever this node's clock says.
func (s *Store) RecordMinAttemptTime(minTimeMs int64) {
	s.minAttemptTimeMs.Store(max(s.minAttemptTimeMs.Load(), minTimeMs+attemptTimeMargin.Milliseconds()))
}

// NewAttemptID returns the ID of an attempt that starts now.
func (s *Store) NewAttemptID() protocol.AttemptID {
	return protocol.NewAttemptID(max(time.Now().UnixMilli(), s.minAttemptTimeMs.Load()))
}

// writeBatches writes one batch or a stripe, which may get the wide code.
func (s *Store) writeBatches(ctx context.Context, stored StoredFile) (*protocol.Layout, error) {
	return s.writeWithHedge(ctx, s.excludeLateNodes(s.widenPlan(s.PlanWrite())), stored)
}

// writeWithHedge is WriteAttempt, but if the quorum waits for late nodes, a second attempt that
// does not need them runs beside the first. Its shards are larger until the file is re-encoded.
// See journal/hedged-transfers.md.
func (s *Store) writeWithHedge(ctx context.Context, plan WritePlan, file StoredFile) (*protocol.Layout, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedge sync.WaitGroup
	var hedgeLayout *protocol.Layout
	layout, err := s.WriteAttempt(ctx, plan, file, func(lateNodes []*Peer) {
		for _, target := range lateNodes {
			target.lateTime.Store(new(time.Now()))
		}
		hedgePlan := s.excludeLateNodes(s.PlanWrite())
		if !hedgePlan.canOvertake(plan) {
			return
		}
		hedge.Go(func() {
			written, err := s.WriteAttempt(ctx, hedgePlan, file, nil)
			if err == nil {
				hedgeLayout = written
				cancel()
			}
		})
	})
	if err == nil {
		cancel()
	}
	hedge.Wait()
	if err != nil && hedgeLayout != nil {
		return hedgeLayout, nil
	}
	return layout, err
}
