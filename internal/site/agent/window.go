package agent

import "time"

const (
	// targetCreditWait is how long an upload should wait at its node. Less could leave a node idle, and the
	// rest waits better at the site, where it has not been sampled yet.
	targetCreditWait  = 100 * time.Millisecond
	initialWindowSize = 8
	// maxPathDelay bounds the queue on the site's own link and processors, which no node reports.
	maxPathDelay = time.Second
	// maxWindowDecrease is the part of the window that one round trip can remove.
	maxWindowDecrease = 0.75
)

// publishWindow is the number of publishes that a site keeps in progress. It follows the time that its uploads
// wait for the nodes' credits. Distance adds no such wait, and a node serves the site with the fewest credits
// first, so only a site that exceeds its share slows down. See journal/credits.md.
type publishWindow struct {
	// offset is the size minus initialWindowSize.
	offset float64
	// baseLatency is the duration, without its wait for credits, of the last publish that started among at most
	// initialWindowSize.
	baseLatency time.Duration
}

func (w *publishWindow) getSize() int { return int(initialWindowSize + w.offset) }

func (w *publishWindow) addToSize(step float64) {
	w.offset = max(w.offset+max(step, -maxWindowDecrease), 1-initialWindowSize)
}

// recordAcknowledgement adjusts the size. activeCount includes the finished publish.
func (w *publishWindow) recordAcknowledgement(finished *queuedPublish, creditWait time.Duration, activeCount int) {
	latency := time.Since(finished.startTime)
	pathLatency := max(0, latency-creditWait)
	if finished.isBaseSample {
		w.baseLatency = pathLatency
	}
	step := float64(targetCreditWait-creditWait) / float64(2*targetCreditWait)
	if step < 0 {
		// A decrease of the unused part would have no effect.
		w.offset = min(w.offset, float64(activeCount-initialWindowSize))
	}
	if pathLatency > w.baseLatency+maxPathDelay && w.offset > 0 {
		step = -w.offset
	}
	// A window that is not in use has not been shown to be safe.
	if step < 0 || w.offset < 0 || w.getSize() < 2*activeCount {
		w.addToSize(step)
	}
}
