package client

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	profileDirectory = flag.String("profile", "", "reader profile of a running alliance")
	tableName        = flag.String("table", "labs", "table whose consensus view is read")
	versionNumber    = flag.Int64("version", 0, "version whose consensus view is read (default: the latest)")
)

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
	b.ReportMetric(float64(latest.Number), "versions")
	reportLatencies(b, latencies)
}

func openBenchmarkView(b *testing.B, selection Selection) (*Client, *View) {
	if *profileDirectory == "" {
		b.Skip("set -profile")
	}
	pool, err := Open(*profileDirectory)
	require.NoError(b, err)
	var version *Version
	if *versionNumber > 0 {
		version, err = pool.OpenVersion(b.Context(), *versionNumber)
	} else {
		version, err = pool.GetLatestWithModel(b.Context(), *tableName)
	}
	require.NoError(b, err)
	selection.Table = *tableName
	view, err := version.OpenSelection(b.Context(), selection)
	require.NoError(b, err)
	return pool, view
}

// BenchmarkFirstRows times a new client that opens a version, its card and its consensus view,
// and reads a random batch.
func BenchmarkFirstRows(b *testing.B) {
	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		pool, view := openBenchmarkView(b, Selection{})
		_, err := view.Version.BuildCard(b.Context(), view.Table)
		require.NoError(b, err)
		batches, err := view.GetBatches(b.Context(), []int64{rand.Int64N(view.BatchCount)})
		require.NoError(b, err)
		_, err = view.ReadBatch(b.Context(), batches[0], nil)
		require.NoError(b, err)
		latencies = append(latencies, time.Since(startTime))
		b.ReportMetric(float64(view.BatchCount), "batches")
		pool.Close()
	}
	reportLatencies(b, latencies)
}

// BenchmarkRenderRows times one batch of a view whose model is loaded.
func BenchmarkRenderRows(b *testing.B) {
	pool, view := openBenchmarkView(b, Selection{DrawnRowCount: drawnBatchRowCount})
	defer pool.Close()
	batches, err := view.GetBatches(b.Context(), []int64{0})
	require.NoError(b, err)
	for b.Loop() {
		_, err := view.ReadRows(b.Context(), batches[0])
		require.NoError(b, err)
	}
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(1e3*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1e3*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
}
