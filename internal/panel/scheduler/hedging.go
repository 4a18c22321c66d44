package scheduler

import (
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// TickInterval is the resolution of score timeouts.
	TickInterval = 20 * time.Millisecond
	// IdleTickInterval is well below maxTickGap.
	IdleTickInterval = 200 * time.Millisecond
	// OfflineTimeout is the silence after which a member that pings or polls is presumed offline.
	OfflineTimeout = 3 * protocol.PingInterval
	// maxTickGap is the longest gap between ticks that does not indicate a stalled node.
	maxTickGap = 500 * time.Millisecond

	// The score timeout is timeoutFactor times a quantile of recent latencies. The quantile
	// leaves out the tenth of the sites that may lie, and as many slow ones.
	timeoutQuantile       = 0.75
	timeoutFactor         = 3
	timeoutUpdateInterval = 16
	minScoreTimeout       = 100 * time.Millisecond
	// A summary is scored in a few milliseconds, and a hedge for it costs as little.
	minSummaryTimeout   = 30 * time.Millisecond
	initialScoreTimeout = 300 * time.Millisecond
	// initialSampleCount answers, which the first panel gives, replace initialScoreTimeout.
	initialSampleCount = 4

	// A hedge for an online validator adds load, so it costs a token. When every validator is
	// slow, hedges thus add at most tokensPerScore to the work.
	tokensPerScore  = 0.25
	tokensPerSecond = 10
	maxTokenCount   = 64
	// abandonTimeout is the time past its timeout after which an answer is no longer expected,
	// even with no token left.
	abandonTimeout = 15 * time.Second
)

// hedgePolicy decides which invited validators are hedged with the next one. See journal/panel-spares.md.
type hedgePolicy struct {
	workloads map[workloadKey]*workload
	// isSlowOnSummaries is shared by all tables, because such a delay is the link's or the machine's.
	isSlowOnSummaries map[*validator]bool
	tokenCount        float64
	lastTick          time.Time
	// listenTime is the time since which the node has been able to receive frames.
	listenTime time.Time
}

// Calibration batches arrive in a burst, so their latencies say little about other releases.
type workloadKey struct {
	table         string
	isCalibration bool
	hasSummary    bool
}

// workload is the recent behavior of validators on one kind of release.
type workload struct {
	latencies           LatencyWindow
	timeout, minTimeout time.Duration
	// isSlow marks the validators that missed their last timeout.
	isSlow map[*validator]bool
}

func newHedgePolicy(now time.Time) hedgePolicy {
	return hedgePolicy{
		workloads:         map[workloadKey]*workload{},
		isSlowOnSummaries: map[*validator]bool{},
		tokenCount:        maxTokenCount,
		lastTick:          now,
		listenTime:        now,
	}
}

func (s *hedgePolicy) getWorkload(key workloadKey) *workload {
	if s.workloads[key] == nil {
		added := &workload{timeout: initialScoreTimeout, minTimeout: minScoreTimeout, isSlow: map[*validator]bool{}}
		if key.hasSummary && !key.isCalibration {
			added.minTimeout = minSummaryTimeout
			added.isSlow = s.isSlowOnSummaries
		}
		s.workloads[key] = added
	}
	return s.workloads[key]
}

func (s *hedgePolicy) advanceClock(now time.Time) {
	gap := now.Sub(s.lastTick)
	if gap > maxTickGap {
		s.listenTime = now
	}
	s.lastTick, s.tokenCount = now, min(maxTokenCount, s.tokenCount+tokensPerSecond*gap.Seconds())
}

// getWaitTime leaves out the time that the assignment queued behind others which the validator was
// answering. A hedge would only queue too.
func (i *invitation) getWaitTime(now time.Time) time.Duration {
	if !i.sendTime.IsZero() {
		return now.Sub(i.sendTime)
	}
	return min(now.Sub(i.time), now.Sub(i.validator.lastAnswer))
}

func (s *hedgePolicy) recordAnswer(w *workload, invited *invitation, now time.Time) {
	latency := invited.getWaitTime(now)
	invited.validator.lastAnswer = now
	w.isSlow[invited.validator] = latency > w.timeout
	w.latencies.AddSample(latency)
	if count := w.latencies.totalCount; count == initialSampleCount || count%timeoutUpdateInterval == 0 {
		w.timeout = max(w.minTimeout, timeoutFactor*w.latencies.GetQuantile(timeoutQuantile))
	}
	s.tokenCount = min(maxTokenCount, s.tokenCount+tokensPerScore)
}

// expectsAnswer reports whether the panel should still count on a score from invited. Once it
// returns false for an invitation it always does, although a late score still counts.
func (s *hedgePolicy) expectsAnswer(w *workload, invited *invitation, now time.Time) bool {
	if invited.isAnswered || invited.isReplaced {
		return false
	}
	overdueTime := invited.getWaitTime(now) - w.timeout
	if overdueTime > 0 && !invited.isOverdue {
		invited.isOverdue = true
		w.isSlow[invited.validator] = true
	}
	silence := min(now.Sub(invited.validator.lastContact), now.Sub(invited.validator.quietUntil), now.Sub(s.listenTime))
	if invited.validator.isDisconnected || silence > max(OfflineTimeout, w.timeout) || overdueTime > abandonTimeout {
		invited.isReplaced = true
	} else if (invited.isOverdue || w.isSlow[invited.validator]) && s.tokenCount >= 1 {
		invited.isReplaced = true
		s.tokenCount--
	}
	return !invited.isReplaced
}
