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
