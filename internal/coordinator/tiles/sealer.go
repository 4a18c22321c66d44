package tiles

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxPendingDelay is how long a pending release postpones the sealing of later records.
	maxPendingDelay = 10 * time.Minute
	// The leader seals minSealRate records a second, or sealRateFactor times as many as are added. The
	// history of an earlier release thus delays new commands little more than their own sealing does.
	minSealRate      = 4000
	sealRateFactor   = 1.5
	sealRateInterval = 2 * time.Second
	// maxConcurrentSealCount applies to each kind. At 150,000 releases a minute, the events fill 8 tiles a second, and
	// writing, verifying and committing one takes up to 0.7 s.
	maxConcurrentSealCount = 6
	applyPollInterval      = 10 * time.Millisecond
)

// SealPolicy says when the leader seals records into tiles.
type SealPolicy struct {
	// MinRecordCount is the number of records of one kind that make a tile due. It is at least 2.
	MinRecordCount int
	// Delay is the minimum age of a sealed record. Retries and catalogs thus seldom need a tile.
	Delay time.Duration
}

// DefaultSealPolicy makes about one tile for every 150 releases.
var DefaultSealPolicy = SealPolicy{MinRecordCount: 1024, Delay: 5 * time.Second}

var unsealedRecords = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "cirrus_unsealed_records", Help: "Records of the leader's ledger that no tile holds yet.",
}, []string{"kind"})

// Sealer moves old records of the ledger to tiles.
type Sealer struct {
	Policy     SealPolicy
	Store      *Store
	ViewLedger func(read func(kv.Reader))
	Propose    func(context.Context, ledger.SealTile) error
	// ProposeReplacement is called only after a tile was abandoned.
	ProposeReplacement func(context.Context, ledger.ReplaceLayoutTile) error
}

// Run seals each kind of record until ctx, which belongs to a leadership, ends.
func (s *Sealer) Run(ctx context.Context) {
	limiter := rate.NewLimiter(minSealRate, ledger.MaxTileRecordCount)
	var group sync.WaitGroup
	defer group.Wait()
	for _, kind := range protocol.TileKinds {
		group.Go(func() { s.sealRecords(ctx, kind, limiter) })
	}
	s.adjustSealRate(ctx, limiter)
}

func (s *Sealer) countRecords(kinds ...protocol.TileKind) (count uint64) {
	s.ViewLedger(func(store kv.Reader) {
		for _, kind := range kinds {
			count += ledger.GetSealableEnd(store, kind)
		}
	})
	return count
}

func (s *Sealer) adjustSealRate(ctx context.Context, limiter *rate.Limiter) {
	for previous := s.countRecords(protocol.TileKinds...); rpc.Sleep(ctx, sealRateInterval) == nil; {
		current := s.countRecords(protocol.TileKinds...)
		addedRate := (float64(current) - float64(previous)) / sealRateInterval.Seconds()
		limiter.SetLimit(rate.Limit(max(minSealRate, sealRateFactor*addedRate)))
		previous = current
	}
}

func (s *Sealer) sealRecords(ctx context.Context, kind protocol.TileKind, limiter *rate.Limiter) {
	defer unsealedRecords.DeleteLabelValues(string(kind))
	logLimit := rate.Sometimes{Interval: time.Minute}
	var checkedRevision uint64
	// The records of the next round age while those of this one are sealed.
	for nextEnd, nextTime := s.countRecords(kind), time.Now(); ; {
		if rpc.Sleep(ctx, time.Until(nextTime.Add(s.Policy.Delay))) != nil || ctx.Err() != nil {
			return
		}
		end := nextEnd
		nextEnd, nextTime = s.countRecords(kind), time.Now()
		if kind == protocol.TileLayouts {
			if err := s.replaceAbandonedTiles(ctx, &checkedRevision); err != nil && ctx.Err() == nil {
				logLimit.Do(func() { slog.Warn("an abandoned tile of layouts was not rebuilt", "error", err) })
			}
		}
		if err := s.sealTiles(ctx, kind, end, limiter); err != nil && ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn("a seal failed and will be retried", "kind", kind, "error", err) })
		}
	}
}

// sealTiles seals the tiles before end that are due, up to the first failure. After a failure at any step the ledger
// has the records, and the storage nodes collect the shards.
func (s *Sealer) sealTiles(ctx context.Context, kind protocol.TileKind, end uint64, limiter *rate.Limiter) error {
	var seals errgroup.Group
	seals.SetLimit(maxConcurrentSealCount)
	var hasFailed atomic.Bool
	previousDone := make(chan struct{})
	close(previousDone)
	for start := uint64(0); !hasFailed.Load(); {
		planned, command := s.planSeal(kind, start, end)
		if planned == nil {
			break
		}
		predecessorDone, done := previousDone, make(chan struct{})
		start, previousDone = command.End, done
		seals.Go(func() error {
			defer close(done)
			err := s.sealTile(ctx, planned, command, predecessorDone, limiter)
			if err != nil {
				hasFailed.Store(true)
			}
			return err
		})
	}
	return seals.Wait()
}

func (s *Sealer) planSeal(kind protocol.TileKind, start, end uint64) (planned *tile.Tile, command ledger.SealTile) {
	limits := ledger.SealLimits{
		MinStart: start, End: end, MinRecordCount: s.Policy.MinRecordCount,
		MinPendingTimeMs: time.Now().Add(-maxPendingDelay).UnixMilli(),
	}
	s.ViewLedger(func(store kv.Reader) {
		unsealedCount := ledger.GetSealableEnd(store, kind) - ledger.GetSealedEnd(store, kind)
		unsealedRecords.WithLabelValues(string(kind)).Set(float64(unsealedCount))
		if !ledger.IsRestoring(store) {
			planned, command = ledger.PlanSeal(store, kind, limits)
		}
	})
	return planned, command
}

// sealTile returns nil without a seal if that of the preceding tile, which closes predecessorDone, has failed.
func (s *Sealer) sealTile(
	ctx context.Context, planned *tile.Tile, command ledger.SealTile, predecessorDone <-chan struct{},
	limiter *rate.Limiter,
) (err error) {
	if command.Layout, err = s.Store.WriteFile(ctx, planned.Encode()); err != nil {
		return err
	}
	if !s.waitForPredecessor(&command, predecessorDone) {
		return nil
	}
	// The wait comes last, so that the seals of different kinds reach the log apart.
	if err := limiter.WaitN(ctx, len(planned.Records)); err != nil {
		return err
	}
	return s.Propose(ctx, command)
}

// waitForPredecessor reports whether this replica has applied the seals before command. Their acknowledgment, which
// predecessorDone follows, takes several times as long.
func (s *Sealer) waitForPredecessor(command *ledger.SealTile, predecessorDone <-chan struct{}) (isApplied bool) {
	for isDone := false; !isDone && !isApplied; {
		select {
		case <-predecessorDone:
			isDone = true
		case <-time.After(applyPollInterval):
		}
		s.ViewLedger(func(store kv.Reader) { isApplied = ledger.GetSealedEnd(store, command.Kind) >= command.Start })
	}
	return isApplied
}
