// Package diskprobe measures how long a disk takes to sync. It writes its own file, so that the results of an idle
// node and a busy one are comparable. See journal/slow-nodes.md.
package diskprobe

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/tick"
)

const (
	probeInterval = time.Second
	// sampleCount makes the median ignore a burst of a few seconds, such as a compaction.
	sampleCount = 9
	// stallTimeout is the age from which an unfinished sync replaces the median.
	stallTimeout = 5 * time.Second
)

var syncDurations = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "cirrus_disk_sync_duration_seconds", Help: "Time to write and sync one block in the data directory.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
})

// Probe is safe for concurrent use. Its zero value is ready to run.
type Probe struct {
	mutex   sync.Mutex
	samples []time.Duration
	// syncStartTime is zero between syncs.
	syncStartTime time.Time
}

// Run measures the disk of directory until ctx ends. The probe's file has no name, so it leaves nothing behind.
func (p *Probe) Run(ctx context.Context, directory string) {
	file, err := os.CreateTemp(directory, ".sync-probe-*")
	if err == nil {
		defer func() { _ = file.Close() }() // The content does not matter.
		err = os.Remove(file.Name())
	}
	if err != nil {
		slog.Warn("the disk's latency is not measured until a restart", "error", err)
		return
	}
	block := make([]byte, 4096)
	p.measureSyncs(ctx, func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, file.Sync())
	})
}

func (p *Probe) measureSyncs(ctx context.Context, syncBlock func() error) {
	logLimit := rate.Sometimes{Interval: time.Hour}
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(probeInterval):
		}
		p.mutex.Lock()
		p.syncStartTime = time.Now()
		p.mutex.Unlock()
		if err := syncBlock(); err != nil {
			logLimit.Do(func() { slog.Warn("the disk probe failed", "error", err) })
		}
		p.finishSample()
	}
}

func (p *Probe) finishSample() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := time.Since(p.syncStartTime)
	syncDurations.Observe(duration.Seconds())
	p.samples = append(p.samples[max(0, len(p.samples)-sampleCount+1):], duration)
	p.syncStartTime = time.Time{}
}

// GetLatency returns the median of the last samples, or zero before enough of them.
func (p *Probe) GetLatency() (latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.samples) > sampleCount/2 {
		latency = slices.Sorted(slices.Values(p.samples))[len(p.samples)/2]
	}
	if age := time.Since(p.syncStartTime); !p.syncStartTime.IsZero() && age >= stallTimeout {
		return max(latency, age)
	}
	return latency
}
