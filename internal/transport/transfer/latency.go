package transfer

import (
	"slices"
	"sync"
	"time"
)

const (
	latencyWindowSize = 15
	// hedgeFactor multiplies the median latency. When every node or the caller's own link is slow,
	// the median rises, so hedges do not add to an overload.
	hedgeFactor = 3
)

// latencyWindow holds the latest latencies of one stage of a transfer, over all nodes. It is safe
// for concurrent use.
type latencyWindow struct {
	minDelay time.Duration

	mutex   sync.Mutex
	samples []time.Duration
}

// addSample does nothing on a nil window.
func (w *latencyWindow) addSample(latency time.Duration) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.samples) == latencyWindowSize {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
	w.samples = append(w.samples, latency)
}

// getHedgeDelay returns the silence after which another node is asked too. It uses the median,
// because a site that seldom publishes would remember one election for hours in a mean.
func (w *latencyWindow) getHedgeDelay() time.Duration { return w.getTotalHedgeDelay(1) }

// getTotalHedgeDelay is getHedgeDelay for stepCount consecutive steps, each of which has the window's latency.
func (w *latencyWindow) getTotalHedgeDelay(stepCount int64) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	const minSampleCount = 3
	if len(w.samples) < minSampleCount {
		return 2 * w.minDelay
	}
	sorted := slices.Sorted(slices.Values(w.samples))
	return max(w.minDelay, hedgeFactor*time.Duration(stepCount)*sorted[(len(sorted)-1)/2])
}
