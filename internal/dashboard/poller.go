package dashboard

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	pollInterval = 2 * time.Second
	pollTimeout  = 5 * time.Second
	// historyLength is about one hour of polls.
	historyLength    = 1800
	growthPointCount = 48
	// poolRefreshDivisor skips reading the log until it has grown by this fraction.
	poolRefreshDivisor = 100
)

// snapshot is everything that the page and the metrics show. It is immutable.
type snapshot struct {
	protocol.Status
	// Error is set while the exchange does not answer. The other fields are then outdated.
	Error   error
	Storage map[string]*protocol.StorageStatus

	growth, backlog, latency []point
	poolVersion              int64
}

func (d *Dashboard) pollExchange(ctx context.Context) {
	for rpc.Sleep(ctx, pollInterval) == nil {
		d.refreshSnapshot(ctx)
	}
}

func (d *Dashboard) refreshSnapshot(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	next := *d.snapshot.Load()
	defer d.snapshot.Store(&next)
	var status protocol.Status
	if status, next.Error = rpc.CallLeader(ctx, d.member, protocol.GetStatus, protocol.Empty{}); next.Error != nil {
		return
	}
	var latencyMs int64
	for _, table := range status.Tables {
		latencyMs = max(latencyMs, table.VerdictLatency.P99Ms)
	}
	next.Status = status
	next.backlog = appendPoint(next.backlog, point{status.TimeMs, int64(status.PendingCount)})
	next.latency = appendPoint(next.latency, point{status.TimeMs, latencyMs})
	next.Storage = d.pollStorageNodes(ctx, status.Nodes)
	if status.Version > next.poolVersion+next.poolVersion/poolRefreshDivisor {
		if growth, err := readGrowth(ctx, d.pool, status.Version); err == nil {
			next.growth, next.poolVersion = growth, status.Version
		}
	}
}

func appendPoint(history []point, newest point) []point {
	return append(slices.Clip(history[max(0, len(history)+1-historyLength):]), newest)
}

// pollStorageNodes omits the nodes that do not answer.
func (d *Dashboard) pollStorageNodes(ctx context.Context, nodes []protocol.NodeStatus) map[string]*protocol.StorageStatus {
	statuses := map[string]*protocol.StorageStatus{}
	for _, node := range monitor.ProbeNodes(ctx, d.member, nodes) {
		if node.Storage != nil {
			statuses[node.Name] = node.Storage
		}
	}
	return statuses
}

// readGrowth samples the log's own timestamps, so the chart needs no stored history.
func readGrowth(ctx context.Context, pool *client.Client, number int64) ([]point, error) {
	version, err := pool.OpenVersion(ctx, number)
	if err != nil {
		return nil, err
	}
	growth := make([]point, growthPointCount)
	for index := range growth {
		entry, err := version.GetEntry(ctx, int64(index)*(number-1)/(growthPointCount-1))
		if err != nil {
			return nil, err
		}
		growth[index] = point{entry.TimeMs, entry.Index + 1}
	}
	return growth, nil
}
