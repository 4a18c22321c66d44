package storage

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/storage/erasure"
)

const (
	scrubBytesPerSecond = 128 << 20
	// busyScrubFactor divides the rate while the node takes uploads.
	busyScrubFactor = 8
	// The pause between passes keeps the scrub below a tenth of the time.
	minScrubPause    = 20 * time.Second
	scrubPauseFactor = 9
)

// scrubShards repeatedly verifies every local shard, so that corruption is repaired before it
// accumulates on several nodes.
func (n *Node) scrubShards(ctx context.Context) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, maxShardSize)
	runPeriodically(ctx, "the scrub", repairInterval, func(ctx context.Context) error {
		// After a loss of the catalog, an early pass would cover nothing.
		if err := n.catalog.Synchronize(ctx); err != nil {
			return err
		}
		startTime := time.Now()
		totals, err := n.catalog.GetTotals()
		if err != nil {
			return err
		}
		// With a random start, frequent restarts cannot keep the same shards unverified.
		split := rand.Uint64N(totals.Revision + 1)
		for _, bounds := range [][2]uint64{{split, totals.Revision}, {0, split}} {
			if err := n.scrubRange(ctx, limiter, bounds[0], bounds[1]); err != nil {
				return err
			}
		}
		n.counters.scrubPasses.Add(1)
		return rpc.Sleep(ctx, max(minScrubPause, scrubPauseFactor*time.Since(startTime)))
	})
}

// scrubRange verifies the shards of the layouts with afterRevision < revision <= lastRevision.
func (n *Node) scrubRange(ctx context.Context, limiter *rate.Limiter, afterRevision, lastRevision uint64) error {
	for {
		layouts, err := n.catalog.ListLayouts(afterRevision, layoutPageSize)
		if err != nil || len(layouts) == 0 {
			return err
		}
		for _, layout := range layouts {
			if afterRevision = layout.Revision; afterRevision > lastRevision {
				return nil
			}
			shardIndex := slices.Index(layout.Nodes, n.name)
			if shardIndex < 0 || !n.verifyLocalShard(ctx, layout, shardIndex) && ctx.Err() == nil {
				continue
			}
			tokenCount := erasure.GetShardSize(layout)
			if n.admission.IsBusy() {
				tokenCount = min(busyScrubFactor*tokenCount, maxShardSize)
			}
			if err := limiter.WaitN(ctx, tokenCount); err != nil {
				return err
			}
		}
	}
}
