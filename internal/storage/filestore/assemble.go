package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filecache"
)

// A shard that takes longer than minHedgeDelay plus hedgeDelayPerByte is also requested elsewhere.
// The bytes are the whole file's, because its shards share this node's link.
const (
	minHedgeDelay     = 100 * time.Millisecond
	hedgeDelayPerByte = 50 * time.Nanosecond
)

// loadFile assembles a committed file, bypassing the cache.
func (n *Node) loadFile(ctx context.Context, fileDigest digest.Digest) (filecache.File, error) {
	layout, err := n.catalog.FindLayout(ctx, fileDigest)
	if err != nil {
		return filecache.File{}, err
	}
	file, err := n.assembleFile(ctx, layout)
	if err != nil && n.catalog.Synchronize(ctx) == nil {
		// The file may have been re-encoded, and its old shards deleted.
		if current, _ := n.catalog.GetLocalLayout(fileDigest); current != nil && current.Attempt != layout.Attempt {
			file, err = n.assembleFile(ctx, current)
		}
	}
	if err != nil {
		return filecache.File{}, err
	}
	return file.decompress()
}

func (n *Node) assembleFile(ctx context.Context, layout *protocol.Layout) (file storedFile, err error) {
	shards, err := n.fetchShards(ctx, layout)
	if err == nil {
		file.Digest = layout.FileDigest
		file.size = layout.FileSize
		file.isCompressed = layout.Options.CompressedSize != 0
		file.Content, err = erasure.RestoreFile(layout, shards)
		file.ReferenceCount = bufferpool.Share(file.Content)
	}
	for _, shard := range shards {
		bufferpool.Put(shard)
	}
	if err != nil {
		return file, protocol.NewError(protocol.CodeUnavailable, "file %s needs %d intact shards: %v", layout.FileDigest, layout.DataShardCount, err)
	}
	return file, nil
}

// rankShards orders the shards by cost: the local one, data shards, parity shards, and last
// those on unreachable nodes.
func (n *Node) rankShards(layout *protocol.Layout) []int {
	var local, reachable, unreachable []int
	for shardIndex, name := range layout.Nodes {
		switch {
		case name == protocol.VacantSlot:
		case name == n.name:
			local = append(local, shardIndex)
		case n.peers.getPeer(name).isUnreachable.Load():
			unreachable = append(unreachable, shardIndex)
		default:
			reachable = append(reachable, shardIndex)
		}
	}
	return slices.Concat(local, reachable, unreachable)
}

// fetchShards returns DataShardCount verified shards at their indexes, and nil for the others.
func (n *Node) fetchShards(ctx context.Context, layout *protocol.Layout) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	order, requestedCount := n.rankShards(layout), 0
	results := make(chan shardResult, len(order))
	requestNext := func() {
		if requestedCount < len(order) {
			go func(shardIndex int) { results <- n.fetchShard(ctx, layout, shardIndex) }(order[requestedCount])
			requestedCount++
		}
	}
	for range layout.DataShardCount {
		requestNext()
	}
	hedge := time.NewTicker(minHedgeDelay + hedgeDelayPerByte*time.Duration(layout.FileSize))
	defer hedge.Stop()

	shards := make([][]byte, len(layout.Nodes))
	var failures []error
	for receivedCount := 0; receivedCount < layout.DataShardCount; {
		if len(order)-len(failures) < layout.DataShardCount || ctx.Err() != nil {
			return nil, errors.Join(append(failures, ctx.Err())...)
		}
		select {
		case result := <-results:
			if shards[result.shardIndex] = result.shard; result.err == nil {
				receivedCount++
				continue
			}
			failures = append(failures, result.err)
		case <-hedge.C:
		}
		requestNext()
	}
	return shards, nil
}

// verifyLocalShard reports whether this node's shard is intact, and schedules its repair if not.
func (n *Node) verifyLocalShard(layout *protocol.Layout, shardIndex int) bool {
	shard, err := n.disk.GetFromDisk(layout.Attempt)
	defer bufferpool.Put(shard)
	if err == nil {
		err = erasure.VerifyShard(layout, shardIndex, shard)
	}
	if err != nil {
		n.reportUnreadableShard(layout, err)
	}
	return err == nil
}

func (n *Node) fetchShard(ctx context.Context, layout *protocol.Layout, shardIndex int) shardResult {
	shard, err := n.peers.getPeer(layout.Nodes[shardIndex]).getShard(ctx, layout, shardIndex)
	if err != nil && layout.Nodes[shardIndex] == n.name {
		n.reportUnreadableShard(layout, err)
	}
	return shardResult{shardIndex, shard, err}
}
