package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/erasure"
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

// StoreFile makes file durable and passes its layout to register. It writes the file again if
// nodes fail meanwhile, or if the ledger finds the layout outdated.
func (n *Node) StoreFile(ctx context.Context, file filecache.File, register func(context.Context, protocol.Layout) error) (err error) {
	if err := n.checkSpace(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for attemptIndex := 0; attemptIndex < maxAttemptCount && ctx.Err() == nil; attemptIndex++ {
		var layout *protocol.Layout
		plan := n.planWrite()
		if layout, err = n.writeAttempt(ctx, plan, file); err == nil {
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

type shardResult struct {
	shardIndex int
	shard      []byte
	err        error
}

// writeAttempt returns a new layout of file once dataShardCount + faultCount nodes have synced
// their shards. The other writes continue, and a node that misses its shard repairs it.
func (n *Node) writeAttempt(ctx context.Context, plan writePlan, file filecache.File) (*protocol.Layout, error) {
	// Readers prefer data shards, so the rotation spreads their load over all nodes.
	firstIndex := int(file.Digest[0]) * len(plan.nodes) / 256
	layout := &protocol.Layout{
		Attempt:  protocol.Attempt{FileDigest: file.Digest},
		FileSize: int64(len(file.Content)), Epoch: plan.epoch, DataShardCount: plan.dataShardCount,
		Nodes: slices.Concat(plan.nodes[firstIndex:], plan.nodes[:firstIndex]),
	}
	rand.Read(layout.AttemptID[:])
	shards, releaseShards, err := erasure.EncodeShards(layout, file.Content)
	if err != nil {
		return nil, err
	}
	pending := map[int]*peer{}
	for shardIndex, shard := range shards {
		layout.ShardDigests = append(layout.ShardDigests, erasure.ComputeShardDigest(shard))
		target := n.peers.getPeer(layout.Nodes[shardIndex])
		if !target.isUnwritable.Load() && !slices.Contains(plan.fullNodes, target.name) {
			pending[shardIndex] = target
		}
	}
	quorum := plan.dataShardCount + plan.faultCount
	if len(pending) < quorum {
		return nil, fmt.Errorf("%d of %d storage nodes are writable, and a write needs %d", len(pending), len(plan.nodes), quorum)
	}
	file.Retain()
	sendContext, cancelSends := context.WithCancel(context.WithoutCancel(ctx))
	results := sendShards(sendContext, layout, shards, pending, func() {
		cancelSends()
		releaseShards()
		file.Release()
	})
	if err = n.waitForQuorum(ctx, quorum, pending, results); err != nil {
		cancelSends()
	}
	return layout, err
}

// sendShards starts one write for each target, and calls recycle if all of them succeed. After a
// failure, net/http may still be reading the shard.
func sendShards(ctx context.Context, layout *protocol.Layout, shards [][]byte, targets map[int]*peer, recycle func()) <-chan shardResult {
	results := make(chan shardResult, len(targets))
	var successCount atomic.Int32
	for shardIndex, target := range targets {
		go func() {
			err := target.putShard(ctx, layout, shardIndex, shards[shardIndex])
			if err != nil && ctx.Err() == nil {
				target.isUnwritable.Store(true)
			} else if err == nil && int(successCount.Add(1)) == cap(results) {
				recycle()
			}
			results <- shardResult{shardIndex: shardIndex, err: err}
		}()
	}
	return results
}

// waitForQuorum fails as soon as the nodes that are still writable cannot complete the quorum.
func (n *Node) waitForQuorum(ctx context.Context, quorum int, pending map[int]*peer, results <-chan shardResult) error {
	var failures error
	for durableCount := 0; durableCount < quorum; {
		heartbeatFailed := n.peers.heartbeatFailed.Subscribe()
		attainableCount := durableCount + len(results)
		for _, target := range pending {
			if !target.isUnwritable.Load() {
				attainableCount++
			}
		}
		if attainableCount < quorum {
			return errors.Join(fmt.Errorf("%d storage nodes can sync a shard, and the write needs %d", attainableCount, quorum), failures)
		}
		select {
		case result := <-results:
			delete(pending, result.shardIndex)
			if failures = errors.Join(failures, result.err); result.err == nil {
				durableCount++
			}
		case <-heartbeatFailed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
