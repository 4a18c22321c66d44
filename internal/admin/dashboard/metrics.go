package dashboard

import (
	"math"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"cirrus.example/cirrus/internal/protocol"
)

// exchangeCollector exports the current snapshot. It is unchecked: it describes no metric in advance.
type exchangeCollector struct{ dashboard *Dashboard }

func (exchangeCollector) Describe(chan<- *prometheus.Desc) {}

func (c exchangeCollector) Collect(metrics chan<- prometheus.Metric) {
	current := c.dashboard.snapshot.Load()
	var labels prometheus.Labels
	emitMetric := func(name, help string, value float64) {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cirrus_exchange_"+name, help, nil, labels), valueType, value)
	}
	emitMetric("up", "Whether a leader answers.", convertBool(current.Health.Status != nil))
	emitMetric("readable", "Whether every version and file can be read.", convertBool(current.Health.Reading.IsWorking))
	emitMetric("publishable", "Whether every table in use takes batches.",
		convertBool(current.Health.Publishing.IsWorking))
	emitMetric("view_current", "Whether every default view is served and can be updated.",
		convertBool(current.Health.View.IsWorking))
	emitMetric("tolerated_coordinator_failures", "Further coordinators that can fail.",
		float64(current.Health.Tolerance.CoordinatorCount))
	emitMetric("tolerated_storage_failures", "Further storage nodes that can fail.",
		float64(current.Health.Tolerance.StorageNodeCount))
	for _, zone := range current.Health.Zones {
		labels = prometheus.Labels{"zone": zone.Name}
		emitMetric(
			"zone_loss_survived",
			"Whether both tiers would work without the zone.",
			convertBool(zone.IsLossSurvived()),
		)
	}
	labels = nil
	if current.Health.Status == nil {
		return
	}
	emitMetric("pool_version", "Number of entries in the pool log.", float64(current.Version))
	emitMetric("raft_term", "Term of the leader.", float64(current.Term))
	emitMetric("pending_releases", "Acknowledged releases without a verdict.", float64(current.PendingCount))
	emitMetric(
		"oldest_pending_age_seconds",
		"Age of the oldest release without a verdict.",
		float64(current.OldestPendingAgeMs)/1e3,
	)
	for _, table := range current.Tables {
		labels = prometheus.Labels{"table": table.Name}
		emitMetric("table_rows_total", "Accepted rows, including recalled ones.", float64(table.AcceptedRowCount))
		latencySeconds := math.NaN() // As in a Prometheus summary without observations.
		if table.VerdictLatency.SampleCount > 0 {
			latencySeconds = float64(table.VerdictLatency.P99Ms) / 1e3
		}
		emitMetric(
			"verdict_latency_p99_seconds",
			"Time from registration to verdict, over recent releases.",
			latencySeconds,
		)
	}
	for _, site := range current.Sites {
		labels = prometheus.Labels{"site": site.Name}
		emitMetric("site_online", "Whether the site polls for batches to score.", convertBool(site.IsOnline))
		emitMetric(
			"site_spent_epsilon",
			"Epsilon charged to the site, by the rule of its cap.",
			site.ComputeSpentEpsilon(),
		)
		emitMetric(
			"site_remaining_fits",
			"Fits at epsilon 1 that the cap allows.",
			float64(site.ComputeUsage().RemainingFitCount),
		)
		emitMetric("site_cap_epsilon", "The exchange's epsilon cap for the site.", site.Cap.Epsilon())
		emitMetric("site_accepted_total", "Accepted releases of the site.", float64(site.AcceptedCount))
		emitMetric("site_rejected_total", "Rejected releases of the site.", float64(site.RejectedCount))
		emitMetric("site_scores_total", "Scores of the site that counted toward a verdict.", float64(site.ScoreCount))
		emitMetric("site_dissents_total", "Scores of the site that opposed the verdict.", float64(site.CountDissents()))
		emitMetric("site_vouched_generators_total", "Generators of which the site passed a rejected batch.",
			float64(site.VouchedGeneratorCount))
		emitMetric("site_vetoed_generators_total", "Generators of which the site failed an accepted batch.",
			float64(site.VetoedGeneratorCount))
	}
	for _, node := range current.Health.Nodes {
		labels = prometheus.Labels{"node": node.Name}
		emitMetric("node_online", "Whether the leader is in contact with the node.", convertBool(node.IsOnline))
		if node.Role == protocol.RoleStorage {
			emitMetric("storage_writable", "Whether the node takes shards.",
				convertBool(node.Storage != nil && node.Storage.IsWritable))
		}
		if storage := node.Storage; storage != nil {
			emitMetric("storage_bytes", "Disk space of the node's shards.", float64(storage.StoredBytes))
			emitMetric("storage_free_bytes", "Free space on the node's disk.", float64(storage.Disk.FreeBytes))
			emitMetric("storage_total_bytes", "Size of the node's disk.", float64(storage.Disk.TotalBytes))
			if storage.DaysUntilFull != nil {
				emitMetric("storage_days_until_full", "Days until the disk is full, at the last week's growth.",
					*storage.DaysUntilFull)
			}
			emitMetric(
				"storage_fully_redundant",
				"Whether the node has no repair backlog.",
				convertBool(storage.IsFullyRedundant),
			)
			emitMetric(
				"storage_corrupt_shards_total",
				"Corrupt shards found since the node started.",
				float64(storage.CorruptShardCount),
			)
		}
	}
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
