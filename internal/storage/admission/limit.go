package admission

import "time"

const (
	// maxLimit is what sharedMemory holds.
	maxLimit = 256
	// limitGain is the part of a limit that one round trip can add or remove.
	limitGain = 0.5
	// additiveIncrease, for each round trip, makes the nodes that share a bottleneck converge to equal limits.
	additiveIncrease = 1
	// latencyWeight is that of a sample in the mean.
	latencyWeight = 1.0 / 16
)

// concurrencyLimit bounds the uploads in one part of their path, so that its latency stays near a target. The target is
// absolute, because a delay above the minimum latency is as often variation between machines as a queue.
type concurrencyLimit struct {
	target   time.Duration
	minLimit float64
	// idleLimit is the largest limit that needs no evidence of use.
	idleLimit float64

	limit, usage float64
	// meanExcess is the mean of (latency - target) / max(latency, target).
	meanExcess float64
}

func newConcurrencyLimit(target time.Duration, minLimit, idleLimit float64) concurrencyLimit {
	return concurrencyLimit{target: target, minLimit: minLimit, idleLimit: idleLimit, limit: idleLimit, meanExcess: -1}
}

func (l *concurrencyLimit) hasRoom(headroom float64) bool { return l.usage < l.limit+headroom }

func (l *concurrencyLimit) isAboveTarget() bool { return l.meanExcess > 0 }

// recordLatency is called before usage drops by weight. One sample has a bounded effect, however long an election made it.
func (l *concurrencyLimit) recordLatency(latency time.Duration, weight float64) {
	excess := float64(latency-l.target) / float64(max(latency, l.target))
	l.meanExcess += (excess - l.meanExcess) * latencyWeight
	if excess > 0 && l.usage <= l.minLimit {
		return
	}
	if l.isAboveTarget() {
		// A decrease of the unused part would have no effect.
		l.limit = min(l.limit, 1.25*l.usage)
	}
	step := additiveIncrease/l.limit - limitGain*excess
	if step < 0 || l.limit < max(l.idleLimit, 2*l.usage) {
		l.limit += step * weight
	}
	l.limit = min(max(l.limit, l.minLimit), maxLimit)
}
