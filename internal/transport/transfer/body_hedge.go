package transfer

import (
	"slices"
	"time"
)

// A download whose body arrives slowly is hedged at the next node. The client's own link may be the cause, and a hedge
// would load that further. So a client has one hedge on trial at a time, and keeps it only if it is much faster.
// See journal/bugs/readers/slow-node-is-not-hedged.md.
const (
	// hedgeTrialTime outlasts TCP's slow start on a long path.
	hedgeTrialTime = time.Second
	// minHedgeSpeedup is the ratio of chunks that a hedge must exceed in its trial.
	minHedgeSpeedup = 2
	// failedTrialBackoff keeps trials to a tenth of a download's time.
	failedTrialBackoff = 10 * hedgeTrialTime
	trialPollInterval  = 10 * time.Millisecond
)

// getBodyHedgeWait is getHedgeWait once an attempt of a download has started. The caller holds the mutex.
func (r *race) getBodyHedgeWait() (wait time.Duration, isHedged bool) {
	current := r.active[0]
	if len(r.active) > 1 || len(r.remaining) == 0 || current.client == r.nodes.cacheClient {
		return 0, false
	}
	// progressTime is the start of the body.
	delay := r.route.chunkLatencies.getTotalHedgeDelay(current.chunkCount.Load())
	if wait = max(delay-time.Since(current.progressTime), time.Until(r.nextTrialTime)); wait > 0 {
		return wait, true
	}
	if !r.hasTrialPermit && !r.nodes.isTrialPermitTaken.CompareAndSwap(false, true) {
		return trialPollInterval, true
	}
	r.hasTrialPermit = true
	return 0, true
}

// releaseTrialPermit requires the mutex.
func (r *race) releaseTrialPermit() {
	if r.hasTrialPermit {
		r.hasTrialPermit = false
		r.nodes.isTrialPermitTaken.Store(false)
	}
}

// startTrial cancels hedge after hedgeTrialTime, unless it outruns the attempt that started first.
// The caller holds the mutex.
func (r *race) startTrial(hedge *attempt) {
	index := slices.IndexFunc(r.active, func(other *attempt) bool { return other != hedge && other.isStarted })
	if index < 0 {
		return
	}
	first := r.active[index]
	initialChunkCount := first.chunkCount.Load()
	time.AfterFunc(hedgeTrialTime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if first.ctx.Err() != nil || hedge.ctx.Err() != nil {
			return
		}
		// The first count includes the chunk that is still awaited.
		if hedge.chunkCount.Load()-1 <= minHedgeSpeedup*(first.chunkCount.Load()-initialChunkCount) {
			hedge.cancel(errSuperseded)
			r.nextTrialTime = time.Now().Add(failedTrialBackoff)
		}
		r.releaseTrialPermit()
	})
}
