package tiles

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
	for {
		end := s.countRecords(kind)
		if rpc.Sleep(ctx, s.Policy.Delay) != nil {
			return
		}
		if kind == protocol.TileLayouts {
			if err := s.replaceAbandonedTiles(ctx, &checkedRevision); err != nil && ctx.Err() == nil {
				logLimit.Do(func() { slog.Warn("an abandoned tile of layouts was not rebuilt", "error", err) })
			}
		}
		for isSealed := true; isSealed; {
			var err error
			if isSealed, err = s.sealTile(ctx, kind, end, limiter); err != nil && ctx.Err() == nil {
				logLimit.Do(func() { slog.Warn("a seal failed and will be retried", "kind", kind, "error", err) })
			}
		}
	}
}

// sealTile seals the next tile before end, if one is due. After a failure at any step the ledger has
// its records, and the storage nodes collect the shards.
func (s *Sealer) sealTile(
	ctx context.Context, kind protocol.TileKind, end uint64, limiter *rate.Limiter,
) (isSealed bool, err error) {
	limits := ledger.SealLimits{
		End: end, MinRecordCount: s.Policy.MinRecordCount,
		MinPendingTimeMs: time.Now().Add(-maxPendingDelay).UnixMilli(),
	}
	var planned *tile.Tile
	var command ledger.SealTile
	s.ViewLedger(func(store kv.Reader) {
		unsealedCount := ledger.GetSealableEnd(store, kind) - ledger.GetSealedEnd(store, kind)
		unsealedRecords.WithLabelValues(string(kind)).Set(float64(unsealedCount))
		if !ledger.IsRestoring(store) {
			planned, command = ledger.PlanSeal(store, kind, limits)
		}
	})
	if planned == nil {
		return false, nil
	}
	if command.Layout, err = s.Store.WriteFile(ctx, planned.Encode()); err != nil {
		return false, err
	}
	// The wait comes last, so that the seals of different kinds reach the log apart.
	if err := limiter.WaitN(ctx, len(planned.Records)); err != nil {
		return false, err
	}
	err = s.Propose(ctx, command)
	return err == nil, err
}
