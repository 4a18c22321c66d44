// Package monitor exposes a process's Prometheus metrics and health. No metric depends on a
// patient record.
package monitor

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

const probeTimeout = time.Second

// NewHandler serves /metrics, /healthz and /readyz for the member in profileDirectory.
func NewHandler(profileDirectory string, checkReadiness func(context.Context) error) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cirrus_certificate_expiry_timestamp_seconds", Help: "End of the certificate's validity, or 0 if it is unreadable.",
	}, func() float64 {
		identity, err := pki.LoadIdentity(profileDirectory)
		if err != nil {
			return 0
		}
		return float64(identity.GetExpiry().Unix())
	}))
	router := http.NewServeMux()
	router.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, promhttp.HandlerOpts{}))
	router.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	router.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		if err := checkReadiness(ctx); err != nil {
			http.Error(writer, string(protocol.GetCode(err)), http.StatusServiceUnavailable)
		}
	})
	return router
}
