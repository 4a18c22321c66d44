package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	scrubBytesPerSecond = 128 << 20
	// busyScrubFactor divides the rate while the node takes uploads.
	busyScrubFactor = 8
	// The pause between passes keeps the scrub below a tenth of the time.
	minScrubPause    = 20 * time.Second
	scrubPauseFactor = 9
	// scrubDeadline bounds the time between two checks of a shard. It overrides the limits above.
	scrubDeadline = 7 * 24 * time.Hour
	// orphanCheckRate is the number of stored shards a second that are compared with the catalog.
	orphanCheckRate = 5000
)

// scrubShards repeatedly verifies every local shard, so that corruption is repaired before it
// accumulates on several nodes.
func (s *Service) scrubShards(ctx context.Context) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, filestore.MaxShardSize)
	periodic.Run(ctx, "the scrub", repairInterval, func(ctx context.Context) error {
		// After a loss of the catalog, an early pass would cover nothing.
		if err := s.catalog.Synchronize(ctx); err != nil {
			return err
		}
		startTime := time.Now()
		totals, err := s.catalog.GetTotals()
		if err != nil {
			return err
		}
		// With a random start, frequent restarts cannot keep the same shards unverified.
		split := rand.Uint64N(totals.Revision + 1)
		for _, bounds := range [][2]uint64{{split, totals.Revision}, {0, split}} {
			if err := s.scrubRange(ctx, limiter, bounds[0], bounds[1]); err != nil {
				return err
			}
		}
		s.counters.scrubPasses.Add(1)
		return rpc.Sleep(ctx, computeScrubPause(time.Since(startTime)))
	})
}

// scanOrphans repeats listOrphans beside the scrub, which must not wait the hours that it takes on a large disk.
func (s *Service) scanOrphans(ctx context.Context) {
	periodic.Run(ctx, "the search for orphaned shards", repairInterval, func(ctx context.Context) error {
		// After a loss of the catalog, every shard would seem orphaned.
		if err := s.catalog.Synchronize(ctx); err != nil {
			return err
		}
		startTime := time.Now()
		if err := s.listOrphans(ctx); err != nil {
			return err
		}
		return rpc.Sleep(ctx, computeScrubPause(time.Since(startTime)))
	})
}

func computeScrubPause(passDuration time.Duration) time.Duration {
	return max(minScrubPause, min(scrubPauseFactor*passDuration, scrubDeadline/2-passDuration))
}

// computeScrubRate returns bytes a second. A pass starts anywhere, so it gets half the deadline.
func computeScrubRate(storedBytes int64, isBusy bool) rate.Limit {
	preferredRate := rate.Limit(scrubBytesPerSecond)
	if isBusy {
		preferredRate /= busyScrubFactor
	}
	return max(preferredRate, rate.Limit(float64(storedBytes)/(scrubDeadline/2).Seconds()))
}

// scrubRange verifies the shards of the layouts with afterRevision < revision <= lastRevision.
func (s *Service) scrubRange(ctx context.Context, limiter *rate.Limiter, afterRevision, lastRevision uint64) error {
	for {
		layouts, err := s.catalog.ListLayouts(afterRevision, layoutPageSize)
		if err != nil || len(layouts) == 0 {
			return err
		}
		if err := s.skipFiles(ctx, listUnmarkedFiles(layouts, s.members.GetSnapshot().Directory)); err != nil {
			return err
		}
		for _, layout := range layouts {
			afterRevision = layout.Revision
			if afterRevision > lastRevision {
				return nil
			}
			shardIndex := slices.Index(layout.Nodes, s.name)
			// A layout without a local shard is paced too, so that a long run of them occupies no core.
			if shardIndex >= 0 && !s.store.VerifyLocalShard(layout, shardIndex) && ctx.Err() == nil {
				continue
			}
			limiter.SetLimit(computeScrubRate(s.disk.GetStoredBytes(), s.admission.HasRecentUpload()))
			if err := limiter.WaitN(ctx, erasure.GetShardSize(layout)); err != nil {
				return err
			}
		}
	}
}
