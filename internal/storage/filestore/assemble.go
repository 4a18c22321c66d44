package filestore

import (
	"cmp"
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
	// silenceTimeout hedges a file of any size once none of its bytes arrive, as when each open request has stalled.
	silenceTimeout = time.Second
)

// A background download is hedged only if under minBackgroundProgress bytes of its file arrive in
// backgroundHedgeDelay. On a saturated link, a hedge would delay every other download.
const (
	backgroundHedgeDelay  = 2 * time.Second
	minBackgroundProgress = 16 << 10
)

var errTooFewHolders = errors.New("the other shards were on nodes that have been removed")

// LoadFile assembles a committed file, bypassing the cache.
func (s *Store) LoadFile(ctx context.Context, fileDigest digest.Digest) (file filecache.File, _ error) {
	layouts, err := s.catalog.FindLocations(ctx, fileDigest)
	if err != nil {
		return file, err
	}
	var failedAttempts []protocol.Attempt
	loadAny := func(layouts []*protocol.Layout) bool {
		for _, layout := range layouts {
			if slices.Contains(failedAttempts, layout.Attempt) {
				continue
			}
			if file, err = s.loadFromLayout(ctx, layout, fileDigest); err == nil {
				return true
			}
			failedAttempts = append(failedAttempts, layout.Attempt)
		}
		return false
	}
	if !loadAny(layouts) && s.catalog.Synchronize(ctx) == nil {
		// The file may have been re-encoded, and its old shards deleted.
		layouts, _ = s.catalog.ListLocalLocations(fileDigest)
		loadAny(layouts)
	}
	return file, err
}

func (s *Store) loadFromLayout(
	ctx context.Context, layout *protocol.Layout, fileDigest digest.Digest,
) (filecache.File, error) {
	if layout.IsStripe() {
		stored, err := s.AssemblePackedFile(ctx, layout, layout.FindFileIndex(fileDigest))
		if err != nil {
			return filecache.File{}, err
		}
		// The shard digests would also pass for the bytes of a neighbour, which the reader may have no right to.
		return stored.decompressVerified()
	}
	stored, err := s.AssembleFile(ctx, layout)
	if err != nil {
		return filecache.File{}, err
	}
	return stored.Decompress()
}

// AssemblePackedFile is AssembleFile for one file of a stripe. It reads only the data shards that hold the file,
// unless one of them fails or is late.
func (s *Store) AssemblePackedFile(ctx context.Context, layout *protocol.Layout, fileIndex int) (StoredFile, error) {
	ctx, cancel := context.WithTimeout(ctx, ShardTimeout)
	defer cancel()
	packed := layout.Options.PackedFiles[fileIndex]
	start := 0
	for _, earlier := range layout.Options.PackedFiles[:fileIndex] {
		start += int(earlier.GetStoredSize())
	}
	selected := erasure.Range{Start: start, End: start + int(packed.GetStoredSize())}
	content, err := s.restoreRange(ctx, layout, selected, new(Progress), newForegroundPolicy(layout))
	return NewPackedFile(packed, content, packed.CompressedSize != 0), err
}

// AssembleFile returns the file of layout as it is stored, which the caller must release.
func (s *Store) AssembleFile(ctx context.Context, layout *protocol.Layout) (StoredFile, error) {
	ctx, cancel := context.WithTimeout(ctx, ShardTimeout)
	defer cancel()
	return s.restoreFile(ctx, layout, new(Progress), newForegroundPolicy(layout))
}

// AssembleWithIdleTimeout is AssembleFile for a caller that can wait while bytes arrive.
func (s *Store) AssembleWithIdleTimeout(ctx context.Context, layout *protocol.Layout) (StoredFile, error) {
	ctx, progress, stop := WithIdleTimeout(ctx)
	defer stop()
	return s.restoreFile(ctx, layout, progress, hedgePolicy{backgroundHedgeDelay, minBackgroundProgress, math.MaxInt})
}

// hedgePolicy requests one more shard after each interval in which under minByteCount bytes arrive, and after
// maxIntervalCount intervals in any case.
type hedgePolicy struct {
	interval         time.Duration
	minByteCount     int64
	maxIntervalCount int
}

func newForegroundPolicy(layout *protocol.Layout) hedgePolicy {
	hedgeDelay := minHedgeDelay + hedgeDelayPerByte*time.Duration(layout.FileSize)
	intervalCount := 1 + hedgeDelay/silenceTimeout
	return hedgePolicy{hedgeDelay / intervalCount, 1, int(intervalCount)}
}

func (s *Store) restoreFile(
	ctx context.Context, layout *protocol.Layout, progress *Progress, policy hedgePolicy,
) (StoredFile, error) {
	content, err := s.restoreRange(ctx, layout, erasure.Range{End: int(layout.GetStoredSize())}, progress, policy)
	return NewStoredFile(layout, content, layout.Options.CompressedSize != 0), err
}

func (s *Store) restoreRange(
	ctx context.Context, layout *protocol.Layout, selected erasure.Range, progress *Progress, policy hedgePolicy,
) (content []byte, _ error) {
	shards, err := s.fetchShards(ctx, layout, selected.ListShardIndexes(layout), progress, policy)
	if err == nil {
		content, err = erasure.RestoreRange(layout, shards, selected)
	}
	for _, shard := range shards {
		bufferpool.Put(shard)
	}
	if err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable,
			"file %s needs %d intact shards: %v", layout.FileDigest, layout.DataShardCount, err)
	}
	return content, nil
}

// rankShards orders the shards by cost: the local one, data shards, parity shards, and last
// those on unreachable or stalled nodes.
func (s *Store) rankShards(layout *protocol.Layout) []int {
	var local, reachable, unreachable []int
	for shardIndex, name := range layout.Nodes {
		switch {
		case name == protocol.VacantSlot:
		case s.peers.getPeer(name).isUnreadable():
			unreachable = append(unreachable, shardIndex)
		case name == s.name:
			local = append(local, shardIndex)
		default:
			reachable = append(reachable, shardIndex)
		}
	}
	return slices.Concat(local, reachable, unreachable)
}

// fetchShards returns verified shards at their indexes, and nil for the others: those at dataIndexes, or any
// DataShardCount.
func (s *Store) fetchShards(
	ctx context.Context, layout *protocol.Layout, dataIndexes []int, progress *Progress, policy hedgePolicy,
) ([][]byte, error) {
	order := s.rankShards(layout)
	firstCount := layout.DataShardCount
	if len(dataIndexes) < firstCount && !slices.ContainsFunc(dataIndexes, func(shardIndex int) bool {
		name := layout.Nodes[shardIndex]
		return name == protocol.VacantSlot || s.peers.getPeer(name).isUnreadable()
	}) {
		firstCount = len(dataIndexes)
		order = slices.Concat(dataIndexes,
			slices.DeleteFunc(order, func(shardIndex int) bool { return slices.Contains(dataIndexes, shardIndex) }))
	}
	requestedCount := 0
	results := make(chan shardResult, len(order))
	requestUpTo := func(count int) {
		for ; requestedCount < min(count, len(order)); requestedCount++ {
			go func(shardIndex int) { results <- s.fetchShard(ctx, layout, shardIndex, progress) }(
				order[requestedCount],
			)
		}
	}
	requestUpTo(firstCount)
	hedge := time.NewTicker(policy.interval)
	defer hedge.Stop()

	shards := make([][]byte, len(layout.Nodes))
	isAbsent := func(shardIndex int) bool { return shards[shardIndex] == nil }
	var failures []error
	hasFailedData, intervalCount := false, 0
	for receivedCount := 0; receivedCount < layout.DataShardCount && slices.ContainsFunc(dataIndexes, isAbsent); {
		awaitsRange := firstCount < layout.DataShardCount && !hasFailedData
		if (!awaitsRange && len(order)-len(failures) < layout.DataShardCount) || ctx.Err() != nil {
			return nil, cmp.Or(errors.Join(append(failures, context.Cause(ctx))...), errTooFewHolders)
		}
		select {
		case result := <-results:
			shards[result.shardIndex] = result.shard
			if result.err == nil {
				receivedCount++
				continue
			}
			failures = append(failures, result.err)
			hasFailedData = hasFailedData || slices.Contains(dataIndexes, result.shardIndex)
		case <-hedge.C:
			intervalCount++
			if progress.byteCount.Swap(0) >= policy.minByteCount && intervalCount < policy.maxIntervalCount {
				continue
			}
			intervalCount = 0
		}
		// One failed or late shard leaves DataShardCount others.
		requestUpTo(max(requestedCount, layout.DataShardCount) + 1)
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
		s.reportUnreadable(layout, err)
	}
	return err == nil
}

func (s *Store) fetchShard(
	ctx context.Context,
	layout *protocol.Layout,
	shardIndex int,
	progress *Progress,
) shardResult {
	shard, err := s.getShard(s.peers.getPeer(layout.Nodes[shardIndex]), ctx, layout, shardIndex, progress)
	if err != nil && layout.Nodes[shardIndex] == s.name {
		s.reportUnreadable(layout, err)
	}
	return shardResult{shardIndex, shard, err}
}
