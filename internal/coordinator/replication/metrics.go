package replication

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var stageDurations = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "cirrus_commit_stage_seconds", Help: "Time that a command spends in each stage of its commit.",
	Buckets: prometheus.ExponentialBuckets(0.001, 3, 8),
}, []string{"stage"})

// RecordStage observes the time since startTime, and returns the start of the next stage.
func RecordStage(stage string, startTime time.Time) time.Time {
	now := time.Now()
	stageDurations.WithLabelValues(stage).Observe(now.Sub(startTime).Seconds())
	return now
}
