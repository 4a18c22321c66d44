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
	addGauge := func(name, help string, getValue func(*pki.Identity) int64) {
		options := prometheus.GaugeOpts{Name: name, Help: help + ", or 0 if the profile is unreadable."}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
			identity, err := pki.LoadIdentity(profileDirectory)
			if err != nil {
				return 0
			}
			return float64(getValue(identity))
		}))
	}
	addGauge("cirrus_certificate_expiry_timestamp_seconds", "End of the certificate's validity",
		func(identity *pki.Identity) int64 { return identity.GetExpiry().Unix() })
	addGauge("cirrus_authority_expiry_timestamp_seconds", "End of the oldest trusted authority's validity",
		func(identity *pki.Identity) int64 { return identity.GetAuthorityExpiry().Unix() })
	addGauge("cirrus_newest_key_generation", "Generation of the newest authority and pool key",
		func(identity *pki.Identity) int64 { return int64(identity.GetKeyHistory().GetNewestGeneration()) })
	addGauge("cirrus_oldest_trusted_key_generation", "First generation that is not retired",
		func(identity *pki.Identity) int64 {
			return int64(identity.GetKeyHistory().GetOldestTrustedGeneration())
		})
	router := http.NewServeMux()
	router.Handle(
		"GET /metrics",
		promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, promhttp.HandlerOpts{}),
	)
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
