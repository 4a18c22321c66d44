package panels

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	openStreams = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "cirrus_score_streams", Help: "Open streams from validators to this storage node.",
	})
	resumedPanels = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cirrus_resumed_panels_total",
		Help: "Panels that this storage node resumed because no node was running them.",
	})
)
