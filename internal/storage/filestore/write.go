package storage

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filecache"
)

const (
	// storeTimeout bounds writing and registering one file.
	storeTimeout    = 15 * time.Second
	maxAttemptCount = 3
)

// writePlan is the shape of a layout that the nodes can take now.
type writePlan struct {
	epoch uint64
	nodes []string
	// fullNodes take no shard of this write.
	fullNodes      []string
	writableCount  int
	dataShardCount int
	// faultCount is the number of nodes whose loss the file must survive.
	faultCount int
}

// planWrite plans a new file.
func (n *Node) planWrite() writePlan { return n.planWithout(n.listFullNodes()) }

// planReencoding also uses the reserve of full disks.
func (n *Node) planReencoding() writePlan { return n.planWithout(nil) }

// planWithout shrinks the data shard count until the other writable nodes make up a quorum.
func (n *Node) planWithout(fullNodes []string) writePlan {
	directory := n.members.GetSnapshot()
	nodes := directory.GetTargetNodes()
	plan := writePlan{epoch: directory.StorageEpoch, nodes: protocol.ListNames(nodes), fullNodes: fullNodes}
	for _, name := range n.peers.listWritable(nodes) {
		if !slices.Contains(fullNodes, name) {
			plan.writableCount++
		}
	}
	plan.faultCount = erasure.GetWriteFaultCount(len(nodes), len(directory.StorageNodes))
	plan.dataShardCount = max(1, min(erasure.GetNormalDataShardCount(len(nodes)), plan.writableCount-plan.faultCount))
	return plan
}

func (p writePlan) getQuorum() int { return p.dataShardCount + p.faultCount }

// excludeLateNodes shrinks the data shard count until the quorum needs no node that was recently
// late. Such a node still gets its shard.
func (n *Node) excludeLateNodes(plan writePlan) writePlan {
	promptCount := 0
	for _, name := range plan.nodes {
		target := n.peers.getPeer(name)
		if !target.isUnwritable.Load() && !target.isLate() && !slices.Contains(plan.fullNodes, name) {
			promptCount++
		}
	}
	if promptCount > plan.faultCount {
		plan.dataShardCount = min(plan.dataShardCount, promptCount-plan.faultCount)
	}
	return plan
}

// StoreFile makes file durable and passes its layout to register. It writes the file again if
// nodes fail meanwhile, or if the ledger finds the layout outdated.
func (n *Node) StoreFile(
	ctx context.Context, file filecache.File, register func(context.Context, protocol.Layout) error,
) error {
	return n.StoreCompressed(ctx, file, nil, register)
}

// StoreCompressed is StoreFile for a batch file. compressor may be nil.
func (n *Node) StoreCompressed(
	ctx context.Context, file filecache.File, compressor *batchfile.Compressor,
	register func(context.Context, protocol.Layout) error,
) (err error) {
	if err := n.checkSpace(); err != nil {
		return err
	}
	stored := n.compressFile(file, compressor)
	defer stored.Release()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for attemptIndex := 0; attemptIndex < maxAttemptCount && ctx.Err() == nil; attemptIndex++ {
		var layout *protocol.Layout
		plan := n.excludeLateNodes(n.planWrite())
		if layout, err = n.writeWithHedge(ctx, plan, stored); err == nil {
			if err = register(ctx, *layout); protocol.GetCode(err) != protocol.CodeOutdatedLayout {
				return err
			}
			err = errors.Join(err, n.members.Refresh(ctx))
		} else if plan.dataShardCount == 1 {
			break
		}
	}
	return protocol.NewError(protocol.CodeUnavailable, "store file: %v", errors.Join(err, ctx.Err()))
}

// writeWithHedge is writeAttempt, but if the quorum waits for late nodes, a second attempt that
// does not need them runs beside the first. Its shards are larger until the file is re-encoded.
// See journal/hedged-transfers.md.
func (n *Node) writeWithHedge(ctx context.Context, plan writePlan, file storedFile) (*protocol.Layout, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedge sync.WaitGroup
	var hedgeLayout *protocol.Layout
	layout, err := n.writeAttempt(ctx, plan, file, func(lateNodes []*peer) {
		for _, target := range lateNodes {
			target.lateTime.Store(new(time.Now()))
		}
		hedgePlan := n.excludeLateNodes(n.planWrite())
		if hedgePlan.dataShardCount >= plan.dataShardCount {
			return
		}
		hedge.Go(func() {
			written, err := n.writeAttempt(ctx, hedgePlan, file, nil)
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
