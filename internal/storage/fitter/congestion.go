package fitter

import (
	"context"
	"runtime"
	"time"

	"cirrus.example/cirrus/internal/transport/rpc"
)

// A low priority does not protect uploads, which share caches, memory bandwidth and sibling hyperthreads with a fit.
const (
	// uncongestedPeriod follows congestion before a background vote starts.
	uncongestedPeriod = 5 * time.Second
	// maxCongestionDelay lets votes on more rows proceed slowly on a node that is always congested.
	maxCongestionDelay = 2 * time.Minute
)

// waitUntilUncongested returns at once if the node is not congested.
func (f *Fitter) waitUntilUncongested(ctx context.Context) error {
	start := time.Now()
	var resumeTime time.Time
	for time.Since(start) < maxCongestionDelay {
		if f.Node.IsCongested() {
			resumeTime = time.Now().Add(uncongestedPeriod)
		} else if !time.Now().Before(resumeTime) {
			break
		}
		if err := rpc.Sleep(ctx, checkInterval); err != nil {
			return err
		}
	}
	return nil
}

// getProcessorCount returns the share of a process that starts now, and that no closed view waits for.
func (f *Fitter) getProcessorCount() int {
	if f.Node.IsCongested() {
		return (runtime.GOMAXPROCS(0) + 1) / 2
	}
	return runtime.GOMAXPROCS(0)
}
