package membership

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTransferBackoff limits how long a node is skipped after its transfer was canceled.
	maxTransferBackoff = 10 * time.Second
	// rateSampleInterval is the minimum time between the samples of a transfer.
	rateSampleInterval = 3 * time.Second
	// minTransferAge is the age below which a transfer is not compared with others.
	minTransferAge = refreshTimeout / 2
)

// transferSet has the last protocol.CopyDirectory call to each address. Concurrent responses may share one slow
// link, so it cancels those that would finish later than another.
type transferSet struct {
	mutex     sync.Mutex
	byAddress map[string]*transfer
}

// transfer is one protocol.CopyDirectory call. transferSet.mutex guards the fields that are not atomic.
type transfer struct {
	// knownRevision is the revision of the snapshot when the call started.
	knownRevision              uint64
	cancel                     context.CancelFunc
	byteCount, contentLength   atomic.Int64
	previousSample, lastSample progressSample
	isFinished                 bool
	// selected is the call to this address that has canceled others at knownRevision, if any. No later call may,
	// so that a node which repeats an outdated, forged or truncated response cannot starve the others.
	selected *transfer
	// canceledBy is the faster transfer for which this one was canceled at cancelTime.
	canceledBy *transfer
	cancelTime time.Time
}

type progressSample struct {
	time      time.Time
	byteCount int64
}

func (t *transfer) recordProgress(byteCount int, contentLength int64) {
	t.byteCount.Add(int64(byteCount))
	t.contentLength.Store(contentLength)
}

// estimateRemainingSeconds extrapolates the recent rate. The result is +Inf without recent progress.
func (t *transfer) estimateRemainingSeconds(now time.Time) float64 {
	byteCount := t.byteCount.Load()
	if now.Sub(t.lastSample.time) >= rateSampleInterval {
		t.previousSample, t.lastSample = t.lastSample, progressSample{now, byteCount}
	}
	if byteCount == t.previousSample.byteCount {
		return math.Inf(1)
	}
	bytesPerSecond := float64(byteCount-t.previousSample.byteCount) / now.Sub(t.previousSample.time).Seconds()
	return float64(t.contentLength.Load()-byteCount) / bytesPerSecond
}

// startTransfer returns nil if the last transfer from address is in flight, or was recently canceled for one that is.
func (s *transferSet) startTransfer(
	address string, knownRevision uint64, cancel context.CancelFunc, now time.Time,
) *transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sample := progressSample{time: now}
	started := &transfer{knownRevision: knownRevision, cancel: cancel, previousSample: sample, lastSample: sample}
	last := s.byAddress[address]
	if last != nil && !last.isFinished {
		return nil
	}
	if last != nil && last.knownRevision == knownRevision {
		if last.canceledBy != nil && !last.canceledBy.isFinished && now.Sub(last.cancelTime) < maxTransferBackoff {
			return nil
		}
		started.selected = last.selected
	}
	if s.byAddress == nil {
		s.byAddress = map[string]*transfer{}
	}
	s.byAddress[address] = started
	return started
}

func (s *transferSet) finishTransfer(finished *transfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	finished.cancel()
	finished.isFinished = true
}

// cancelSlowerTransfers compares only transfers with equal knownRevision, because an earlier one may carry a
// revision that is installed already.
func (s *transferSet) cancelSlowerTransfers(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainingSeconds := map[*transfer]float64{}
	fastestByRevision := map[uint64]*transfer{}
	for _, candidate := range s.byAddress {
		if candidate.isFinished || candidate.canceledBy != nil || candidate.contentLength.Load() <= 0 ||
			now.Sub(candidate.previousSample.time) < minTransferAge {
			continue
		}
		remainingSeconds[candidate] = candidate.estimateRemainingSeconds(now)
		fastest := fastestByRevision[candidate.knownRevision]
		isEligible := candidate.selected == nil || candidate.selected == candidate
		if isEligible && (fastest == nil || remainingSeconds[candidate] < remainingSeconds[fastest]) {
			fastestByRevision[candidate.knownRevision] = candidate
		}
	}
	for candidate, seconds := range remainingSeconds {
		fastest := fastestByRevision[candidate.knownRevision]
		if fastest != nil && fastest != candidate && seconds >= remainingSeconds[fastest] {
			fastest.selected = fastest
			candidate.canceledBy, candidate.cancelTime = fastest, now
			candidate.cancel()
		}
	}
	// A backoff continues if a still faster transfer has replaced the one that caused it.
	for _, candidate := range s.byAddress {
		if faster := candidate.canceledBy; faster != nil && faster.canceledBy != nil {
			candidate.canceledBy = faster.canceledBy
		}
	}
}
