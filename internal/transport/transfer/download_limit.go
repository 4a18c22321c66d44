package transfer

import (
	"cmp"
	"context"
	"math"
	"time"
)

const (
	// minSpareByteRate shows that the link has room for another download. It is three times the rate
	// below which a node ends one, because a round of such downloads doubles the limit.
	minSpareByteRate = 105_000
	// congestionDivisor is large, because each reduction discards what the failed downloads have received.
	congestionDivisor = 4
	// limitProbeInterval lets the limit rise on a path that restricts each connection, and not their total.
	limitProbeInterval = time.Minute
	// A download takes a connection for each attempt. Half of them are left to hedges and to a validator's files.
	maxDownloadConnectionCount = 64
	// A cache downloads for many readers.
	maxCacheConnectionCount = 1024
)

// downloadLimit adapts the number of concurrent downloads to the client's link. Too many of them on a slow
// link would each look like a stalled node. Its zero value has no limit, and it is safe for concurrent use.
// See journal/bugs/operations/pull-fails-on-a-slow-link.md.
type downloadLimit struct {
	// ceiling, unless it is zero, bounds the downloads whatever the link.
	ceiling int

	slotQueue
	// maxCount is zero until the first reduction.
	maxCount      int
	reductionTime time.Time
	changeTime    time.Time
}

// acquireSlot waits until a download may start. Unless it fails, the caller must call releaseSlot.
func (l *downloadLimit) acquireSlot(ctx context.Context) error { return l.waitForSlot(ctx, l.getLimit) }

func (l *downloadLimit) releaseSlot() { l.returnSlot(l.getLimit) }

func (l *downloadLimit) getLimit() int {
	return min(cmp.Or(l.maxCount, math.MaxInt), cmp.Or(l.ceiling, math.MaxInt))
}

// recordSuccess raises the limit after a body of size bytes that has arrived quickly since startTime,
// and otherwise once in each limitProbeInterval.
func (l *downloadLimit) recordSuccess(startTime time.Time, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasSpareRate := float64(size) >= minSpareByteRate*time.Since(startTime).Seconds()
	if l.maxCount > 0 && (hasSpareRate || time.Since(l.changeTime) >= limitProbeInterval) {
		l.maxCount++
		l.changeTime = time.Now()
		l.admitWaiters(l.getLimit())
	}
}

// recordFailure lowers the limit after a body that began at startTime and was too slow. It reports whether
// the client's other downloads may have been the cause.
func (l *downloadLimit) recordFailure(startTime time.Time) (isCongested bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case time.Since(startTime) < minTransferStallTimeout:
		return false
	case startTime.Before(l.reductionTime):
		// The downloads that ran together cause one reduction.
		return true
	case l.activeCount == 1:
		return false
	}
	count := l.activeCount
	if l.maxCount > 0 {
		count = min(count, l.maxCount)
	}
	l.maxCount = max(1, count/congestionDivisor)
	l.reductionTime = time.Now()
	l.changeTime = l.reductionTime
	return true
}
