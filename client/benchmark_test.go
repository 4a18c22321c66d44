package client

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var profileDirectory = flag.String("profile", "", "reader profile of a running alliance")

// BenchmarkOpenVersion times a new client that pins a random version and reads a random entry of it.
func BenchmarkOpenVersion(b *testing.B) {
	if *profileDirectory == "" {
		b.Skip("set -profile")
	}
	observer, err := Open(*profileDirectory)
	require.NoError(b, err)
	latest, err := observer.GetLatest(b.Context())
	require.NoError(b, err)
	observer.Close()

	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		pool, err := Open(*profileDirectory)
		require.NoError(b, err)
		version, err := pool.OpenVersion(b.Context(), 1+rand.Int64N(latest.Number))
		require.NoError(b, err)
		_, err = version.GetEntry(b.Context(), rand.Int64N(version.Number))
		require.NoError(b, err)
		latencies = append(latencies, time.Since(startTime))
		pool.Close()
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latest.Number), "versions")
	b.ReportMetric(1e3*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1e3*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
}
