package rpc

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cirrus.example/cirrus/internal/protocol"
)

var requestDurations = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "cirrus_request_duration_seconds", Help: "Time to serve a request. Long polls wait up to 2 s by design.",
}, []string{"route", "code"})

func recordRequest(route protocol.Route, start time.Time, err error) {
	requestDurations.WithLabelValues(route.Path, GetResultLabel(err)).Observe(time.Since(start).Seconds())
}

// GetResultLabel returns the value of a metric's code label.
func GetResultLabel(err error) string { return string(cmp.Or(protocol.GetCode(err), "ok")) }

var peerRoundTrips = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name:    "cirrus_peer_round_trip_seconds",
	Help:    "Time of a storage node's heartbeat, or of the leader's check of a follower.",
	Buckets: prometheus.ExponentialBuckets(0.001, 3, 9),
}, []string{"peer"})

// recordRoundTrip observes the periodic calls that a node answers from memory.
func (c *Client) recordRoundTrip(path string, start time.Time) {
	if c.nodeName != "" && (path == protocol.GetStorageHealth.Path || path == protocol.GetNodeReport.Path) {
		peerRoundTrips.WithLabelValues(c.nodeName).Observe(time.Since(start).Seconds())
	}
}
