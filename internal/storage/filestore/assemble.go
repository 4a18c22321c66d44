package filestore

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// A shard that takes longer than minHedgeDelay plus hedgeDelayPerByte is also requested elsewhere.
// The bytes are the whole file's, because its shards share this node's link.
const (
	minHedgeDelay     = 100 * time.Millisecond
	hedgeDelayPerByte = 50 * time.Nanosecond
)

// A background download is hedged only if under minBackgroundProgress bytes of its file arrive in
// backgroundHedgeDelay. On a saturated link, a hedge would delay every other download.
const (
	backgroundHedgeDelay  = 2 * time.Second
	minBackgroundProgress = 16 << 10
)

// LoadFile assembles a committed file, bypassing the cache.
func (s *Store) LoadFile(ctx context.Context, fileDigest digest.Digest) (filecache.File, error) {
	layout, err := s.catalog.FindLayout(ctx, fileDigest)
	if err != nil {
		return filecache.File{}, err
	}
	file, err := s.AssembleFile(ctx, layout)
	if err != nil && s.catalog.Synchronize(ctx) == nil {
		// The file may have been re-encoded, and its old shards deleted.
		if current, _ := s.catalog.GetLocalLayout(fileDigest); current != nil && current.Attempt != layout.Attempt {
			file, err = s.AssembleFile(ctx, current)
		}
	}
	if err != nil {
		return filecache.File{}, err
	}
	return file.Decompress()
}

// AssembleFile returns the file of layout as it is stored, which the caller must release.
func (s *Store) AssembleFile(ctx context.Context, layout *protocol.Layout) (StoredFile, error) {
	ctx, cancel := context.WithTimeout(ctx, ShardTimeout)
	defer cancel()
	hedgeDelay := minHedgeDelay + hedgeDelayPerByte*time.Duration(layout.FileSize)
	return s.restoreFile(ctx, layout, new(Progress), hedgePolicy{hedgeDelay, math.MaxInt64})
}

// AssembleWithIdleTimeout is AssembleFile for a caller that can wait while bytes arrive.
func (s *Store) AssembleWithIdleTimeout(ctx context.Context, layout *protocol.Layout) (StoredFile, error) {
	ctx, progress, stop := WithIdleTimeout(ctx)
	defer stop()
	return s.restoreFile(ctx, layout, progress, hedgePolicy{backgroundHedgeDelay, minBackgroundProgress})
}

// hedgePolicy requests one more shard after each interval in which under minByteCount bytes arrive.
type hedgePolicy struct {
	interval     time.Duration
	minByteCount int64
}

func (s *Store) restoreFile(
	ctx context.Context, layout *protocol.Layout, progress *Progress, policy hedgePolicy,
) (file StoredFile, err error) {
	shards, err := s.fetchShards(ctx, layout, progress, policy)
	if err == nil {
		file.Digest = layout.FileDigest
		file.size = layout.FileSize
		file.IsCompressed = layout.Options.CompressedSize != 0
		file.Content, err = erasure.RestoreFile(layout, shards)
		file.ReferenceCount = bufferpool.Share(file.Content)
	}
	for _, shard := range shards {
		bufferpool.Put(shard)
	}
	if err != nil {
		return file, protocol.NewError(protocol.CodeUnavailable,
			"file %s needs %d intact shards: %v", layout.FileDigest, layout.DataShardCount, err)
	}
	return file, nil
}

// rankShards orders the shards by cost: the local one, data shards, parity shards, and last
// those on unreachable nodes.
func (s *Store) rankShards(layout *protocol.Layout) []int {
	var local, reachable, unreachable []int
	for shardIndex, name := range layout.Nodes {
		switch {
		case name == protocol.VacantSlot:
		case name == s.name:
			local = append(local, shardIndex)
		case s.peers.getPeer(name).isUnreachable.Load():
			unreachable = append(unreachable, shardIndex)
		default:
			reachable = append(reachable, shardIndex)
		}
	}
	return slices.Concat(local, reachable, unreachable)
}

// fetchShards returns DataShardCount verified shards at their indexes, and nil for the others.
func (s *Store) fetchShards(
	ctx context.Context, layout *protocol.Layout, progress *Progress, policy hedgePolicy,
) ([][]byte, error) {
	order := s.rankShards(layout)
	requestedCount := 0
	results := make(chan shardResult, len(order))
	requestNext := func() {
		if requestedCount < len(order) {
			go func(shardIndex int) { results <- s.fetchShard(ctx, layout, shardIndex, progress) }(
				order[requestedCount],
			)
			requestedCount++
		}
	}
	for range layout.DataShardCount {
		requestNext()
	}
	hedge := time.NewTicker(policy.interval)
	defer hedge.Stop()

	shards := make([][]byte, len(layout.Nodes))
	var failures []error
	for receivedCount := 0; receivedCount < layout.DataShardCount; {
		if len(order)-len(failures) < layout.DataShardCount || ctx.Err() != nil {
			return nil, errors.Join(append(failures, context.Cause(ctx))...)
		}
		select {
		case result := <-results:
			shards[result.shardIndex] = result.shard
			if result.err == nil {
				receivedCount++
				continue
			}
			failures = append(failures, result.err)
		case <-hedge.C:
			if progress.byteCount.Swap(0) >= policy.minByteCount {
				continue
			}
		}
		requestNext()
	}
	return shards, nil
}

// VerifyLocalShard reports whether this node's shard is intact, and schedules its repair if not.
func (s *Store) VerifyLocalShard(layout *protocol.Layout, shardIndex int) bool {
	shard, err := s.disk.GetFromDisk(layout.Attempt)
	defer bufferpool.Put(shard)
	if err == nil {
		err = erasure.VerifyShard(layout, shardIndex, shard)
	}
	if err != nil {
		s.onUnreadable(layout, err)
	}
	return err == nil
}

func (s *Store) fetchShard(
	ctx context.Context,
	layout *protocol.Layout,
	shardIndex int,
	progress *Progress,
) shardResult {
	shard, err := s.peers.getPeer(layout.Nodes[shardIndex]).GetShard(ctx, layout, shardIndex, progress)
	if err != nil && layout.Nodes[shardIndex] == s.name {
		s.onUnreadable(layout, err)
	}
	return shardResult{shardIndex, shard, err}
}
