package dashboard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	pollInterval = 2 * time.Second
	pollTimeout  = 5 * time.Second
	// historyLength is about one hour of polls.
	historyLength     = 1800
	growthPointCount  = 48
	listedRecallCount = 20
	// poolRefreshDivisor skips reading the log until it has grown by this fraction.
	poolRefreshDivisor = 100
)

// snapshot is everything that the page and the metrics show. It is immutable.
type snapshot struct {
	// Status is empty while no leader answers, so that no outdated figure is shown.
	protocol.Status
	Health      *health.Report
	ProbeTimeMs int64
	// Error is set if the exchange refuses the dashboard's member. Health is then empty.
	Error error

	// Recalls holds every recall, newest first.
	Recalls []*client.Entry
	// HasCurrentRecalls is false while the storage nodes do not serve the log of Version.
	HasCurrentRecalls bool
	// Contents maps a table's name to its contents at Version. It is unknown unless HasCurrentRecalls.
	Contents map[string]tableContents

	growth, backlog, latency []point
	poolVersion              int64
}

func (d *Dashboard) pollExchange(ctx context.Context) {
	for rpc.Sleep(ctx, pollInterval) == nil {
		d.refreshSnapshot(ctx)
	}
}

func (d *Dashboard) refreshSnapshot(ctx context.Context) {
	next := *d.snapshot.Load()
	defer d.snapshot.Store(&next)
	report, err := health.Probe(ctx, d.member, 0)
	next.Health = cmp.Or(report, new(health.Report))
	next.ProbeTimeMs = time.Now().UnixMilli()
	next.Error = err
	status := next.Health.Status
	if status == nil {
		next.Status = protocol.Status{}
		return
	}
	next.Status = *status
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var latencyMs int64
	hasVerdicts := false
	for _, table := range status.Tables {
		latencyMs = max(latencyMs, table.VerdictLatency.P99Ms)
		hasVerdicts = hasVerdicts || table.VerdictLatency.SampleCount > 0
	}
	next.backlog = appendPoint(next.backlog, point{status.TimeMs, int64(status.PendingCount)})
	if hasVerdicts {
		next.latency = appendPoint(next.latency, point{status.TimeMs, latencyMs})
	}
	recalls, contents, err := readPool(ctx, d.pool, status)
	next.HasCurrentRecalls = err == nil
	if err == nil {
		next.Recalls = recalls
		next.Contents = contents
	}
	if status.Version > next.poolVersion+next.poolVersion/poolRefreshDivisor {
		if growth, err := readGrowth(ctx, d.pool, status.Version); err == nil {
			next.growth = growth
			next.poolVersion = status.Version
		}
	}
}

// tableContents counts the batches of a table that the pool holds, and those that were recalled from it.
type tableContents struct {
	BatchCount, RowCount, RecalledCount int64
	// sites is set only if the pool has a recall.
	sites []client.SiteSummary
}

// readPool returns every recall, newest first, and the contents of each table's published view.
func readPool(
	ctx context.Context, pool *client.Client, status *protocol.Status,
) (recalls []*client.Entry, contents map[string]tableContents, _ error) {
	if len(status.Tables) == 0 || status.Version == 0 {
		return nil, nil, nil
	}
	version, err := pool.OpenVersion(ctx, status.Version)
	if err != nil {
		return nil, nil, err
	}
	contents = map[string]tableContents{}
	for index, table := range status.Tables {
		// Each view lists the recalls of all tables, so an empty table's is needed only if it is the first.
		if index > 0 && table.AcceptedCount == 0 {
			continue
		}
		view, err := version.OpenView(ctx, table.Name, client.ViewPublished)
		if err != nil {
			return nil, nil, err
		}
		counted := tableContents{view.BatchCount, view.RowCount, table.AcceptedCount - view.BatchCount, nil}
		if len(view.Recalls) > 0 && view.BatchCount > 0 {
			card, err := version.BuildCard(ctx, table.Name)
			if err != nil {
				return nil, nil, err
			}
			counted.sites = card.Sites
		}
		contents[table.Name] = counted
		recalls = slices.Clone(view.Recalls)
	}
	slices.Reverse(recalls)
	return recalls, contents, nil
}

// subtractRecalledBatches returns the status with each site's AcceptedCount reduced to its batches in the pool.
func (s *snapshot) subtractRecalledBatches() *protocol.Status {
	status := s.Status
	if len(s.Recalls) == 0 || !s.HasCurrentRecalls {
		return &status
	}
	counts := map[string]int64{}
	for _, contents := range s.Contents {
		for _, site := range contents.sites {
			counts[site.Site] += int64(site.BatchCount)
		}
	}
	status.Sites = slices.Clone(status.Sites)
	for index, site := range status.Sites {
		status.Sites[index].AcceptedCount = counts[site.Name]
	}
	return &status
}

// IsRecalled reports that a recall has covered all earlier batches of the generator.
func (s *snapshot) IsRecalled(table string, generator protocol.GeneratorDeviation) bool {
	first := client.Entry{
		Kind:        client.EntryBatch,
		Table:       table,
		Site:        generator.Site,
		GeneratorID: generator.GeneratorID,
	}
	return slices.ContainsFunc(s.Recalls, first.IsRecalledBy)
}

// ListRecentRecalls returns the recalls that the page shows.
func (s *snapshot) ListRecentRecalls() []*client.Entry {
	return s.Recalls[:min(len(s.Recalls), listedRecallCount)]
}

// ListUnhealthyNodes returns the nodes that the top of the page names, where a phone shows them.
func (s *snapshot) ListUnhealthyNodes() []health.Node {
	return slices.DeleteFunc(slices.Clone(s.Health.Nodes), func(node health.Node) bool {
		return node.State == health.StateHealthy
	})
}

func appendPoint(history []point, newest point) []point {
	return append(slices.Clip(history[max(0, len(history)+1-historyLength):]), newest)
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
