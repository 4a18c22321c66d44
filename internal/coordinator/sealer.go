package coordinator

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/tile"
	"cirrus.example/cirrus/internal/protocol"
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

// startSealers seals each kind of record until ctx, which belongs to a leadership, ends.
func (s *Server) startSealers(ctx context.Context) {
	limiter := rate.NewLimiter(minSealRate, ledger.MaxTileRecordCount)
	s.background.Go(func() { s.adjustSealRate(ctx, limiter) })
	for _, kind := range protocol.TileKinds {
		s.background.Go(func() { s.sealRecords(ctx, kind, limiter) })
	}
}

func (s *Server) adjustSealRate(ctx context.Context, limiter *rate.Limiter) {
	countRecords := func(store kv.Reader) (count uint64) {
		for _, kind := range protocol.TileKinds {
			count += ledger.GetSealableEnd(store, kind)
		}
		return count
	}
	for previous := readLocal(s, countRecords); rpc.Sleep(ctx, sealRateInterval) == nil; {
		current := readLocal(s, countRecords)
		addedRate := (float64(current) - float64(previous)) / sealRateInterval.Seconds()
		limiter.SetLimit(rate.Limit(max(minSealRate, sealRateFactor*addedRate)))
		previous = current
	}
}

func (s *Server) sealRecords(ctx context.Context, kind protocol.TileKind, limiter *rate.Limiter) {
	defer unsealedRecords.DeleteLabelValues(string(kind))
	logLimit := rate.Sometimes{Interval: time.Minute}
	for {
		end := readLocal(s, func(store kv.Reader) uint64 { return ledger.GetSealableEnd(store, kind) })
		if rpc.Sleep(ctx, s.SealPolicy.Delay) != nil {
			return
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
func (s *Server) sealTile(
	ctx context.Context, kind protocol.TileKind, end uint64, limiter *rate.Limiter,
) (isSealed bool, err error) {
	limits := ledger.SealLimits{
		End: end, MinRecordCount: s.SealPolicy.MinRecordCount,
		MinPendingTimeMs: time.Now().Add(-maxPendingDelay).UnixMilli(),
	}
	var planned *tile.Tile
	var command ledger.SealTile
	s.replica.View(func(store kv.Reader) {
		unsealedCount := ledger.GetSealableEnd(store, kind) - ledger.GetSealedEnd(store, kind)
		unsealedRecords.WithLabelValues(string(kind)).Set(float64(unsealedCount))
		if ledger.HasClusterVersion(store, protocol.ClusterVersion3) && !ledger.IsRestoring(store) {
			planned, command = ledger.PlanSeal(store, kind, limits)
		}
	})
	if planned == nil {
		return false, nil
	}
	if command.Layout, err = s.tiles.writeFile(ctx, planned.Encode()); err != nil {
		return false, err
	}
	// The wait comes last, so that the seals of different kinds reach the log apart.
	if err := limiter.WaitN(ctx, len(planned.Records)); err != nil {
		return false, err
	}
	_, err = proposeCommand(ctx, s, s.client.Identity.Peer, command)
	return err == nil, err
}
