package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	publishCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cirrus_site_publishes_total", Help: "Publishes of this site; code ok means acknowledged.",
	}, []string{"code"})
	assignmentCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cirrus_site_assignments_total",
		Help: "Batches that this site was asked to score; code ok means answered.",
	}, []string{"code"})
)
