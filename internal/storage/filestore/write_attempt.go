package filestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

// A shard is late once it has taken minLateDelay, and lateFactor times as long as it took a bare
// majority to sync theirs. A load that slows every node thus makes none late. The minimum exceeds
// a round trip between continents, so that a distant node is not always late.
const (
	minLateDelay = 250 * time.Millisecond
	lateFactor   = 4
)

type shardResult struct {
	shardIndex int
	shard      []byte
	err        error
}

// WriteAttempt returns a new layout of file once a majority, and dataShardCount + faultCount nodes,
// have synced their shards. The other writes continue, and a node that misses its shard repairs it.
// onLate, which may be nil, is called at most once, if the quorum waits for late nodes.
func (s *Store) WriteAttempt(
	ctx context.Context, plan WritePlan, file StoredFile, onLate func([]*Peer),
) (*protocol.Layout, error) {
	// Readers prefer data shards, so the rotation spreads their load over all nodes.
	firstIndex := int(file.Digest[0]) * len(plan.Nodes) / 256
	layout := &protocol.Layout{
		Attempt:  protocol.Attempt{FileDigest: file.Digest},
		FileSize: file.size, Epoch: plan.Epoch, DataShardCount: plan.DataShardCount,
		Nodes: slices.Concat(plan.Nodes[firstIndex:], plan.Nodes[:firstIndex]),
	}
	layout.Options.PackedFiles = file.packedFiles
	if file.IsCompressed {
		layout.Options.CompressedSize = int64(len(file.Content))
	}
	layout.AttemptID = s.NewAttemptID()
	shards, releaseShards, err := erasure.EncodeShards(layout, file.Content)
	if err != nil {
		return nil, err
	}
	pending := map[int]*Peer{}
	for shardIndex, shard := range shards {
		layout.ShardDigests = append(layout.ShardDigests, erasure.ComputeShardDigest(shard))
		target := s.peers.getPeer(layout.Nodes[shardIndex])
		if plan.includesPeer(target) {
			pending[shardIndex] = target
		}
	}
	if len(pending) < plan.getQuorum() {
		return nil, fmt.Errorf("%d of %d storage nodes are writable, and a write needs %d",
			len(pending), len(plan.Nodes), plan.getQuorum())
	}
	file.Retain()
	sendContext, cancelSends := context.WithCancel(context.WithoutCancel(ctx))
	results := sendShards(sendContext, layout, shards, pending, func() {
		cancelSends()
		releaseShards()
		file.Release()
	})
	if err = s.waitForQuorum(ctx, plan, pending, results, onLate); err != nil {
		cancelSends()
	}
	return layout, err
}

// sendShards starts one write for each target, and calls recycle if all of them succeed. After a
// failure, net/http may still be reading the shard.
func sendShards(
	ctx context.Context, layout *protocol.Layout, shards [][]byte, targets map[int]*Peer, recycle func(),
) <-chan shardResult {
	results := make(chan shardResult, len(targets))
	var successCount atomic.Int32
	startTime := time.Now()
	for shardIndex, target := range targets {
		parallel.Go(func() {
			err := target.PutShard(ctx, layout, shardIndex, shards[shardIndex])
			if err != nil && ctx.Err() == nil {
				target.isUnwritable.Store(true)
			}
			if err == nil && time.Since(startTime) < minLateDelay {
				target.lateTime.Store(nil)
			}
			if err == nil && int(successCount.Add(1)) == cap(results) {
				recycle()
			}
			results <- shardResult{shardIndex: shardIndex, err: err}
		})
	}
	return results
}

// waitForQuorum fails as soon as the nodes that are still writable cannot complete the quorum.
func (s *Store) waitForQuorum(
	ctx context.Context, plan WritePlan, pending map[int]*Peer, results <-chan shardResult, onLate func([]*Peer),
) error {
	var failures error
	var lateDeadline <-chan time.Time
	startTime := time.Now()
	for durableCount := 0; durableCount < plan.getQuorum(); {
		heartbeatFailed := s.peers.heartbeatFailed.Subscribe()
		var awaited []*Peer
		for _, target := range pending {
			if plan.includesPeer(target) {
				awaited = append(awaited, target)
			}
		}
		if attainableCount := durableCount + len(results) + len(awaited); attainableCount < plan.getQuorum() {
			shortage := fmt.Errorf("%d storage nodes can sync a shard, and the write needs %d",
				attainableCount, plan.getQuorum())
			return errors.Join(shortage, failures)
		}
		select {
		case result := <-results:
			delete(pending, result.shardIndex)
			failures = errors.Join(failures, result.err)
			if result.err != nil {
				continue
			}
			durableCount++
			if durableCount == plan.GetMinWriteCount() && onLate != nil {
				elapsed := time.Since(startTime)
				lateDeadline = time.After(max(minLateDelay, lateFactor*elapsed) - elapsed)
			}
		case <-lateDeadline:
			onLate(awaited)
		case <-heartbeatFailed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
