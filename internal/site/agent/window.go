package agent

import "time"

const (
	initialWindowSize, maxWindowSize = 8, 32
	// maxSendingDuration bounds the queue on the site's own link and processors, which no node reports.
	maxSendingDuration = 300 * time.Millisecond
)

// publishWindow is the number of publishes that may be between the start of their sampling and their last byte. It does
// not cover the wait for an acknowledgement, so neither a distant ledger nor an election slows a site. It falls below
// initialWindowSize only if the exchange refuses this site, or says that it exceeds its share.
type publishWindow struct {
	// offset is the size minus initialWindowSize.
	offset       float64
	decreaseTime time.Time
}

func (w *publishWindow) getSize() int { return int(initialWindowSize + w.offset) }

// decrease halves the size, once for all publishes that were in progress together.
func (w *publishWindow) decrease(startTime, now time.Time) {
	if !startTime.Before(w.decreaseTime) {
		w.offset = max(1, min(initialWindowSize, initialWindowSize+w.offset)/2) - initialWindowSize
		w.decreaseTime = now
	}
}

func (w *publishWindow) recordReceipt(sendingDuration time.Duration, isQueued bool, usedSize int) {
	switch size := initialWindowSize + w.offset; {
	case (isQueued || sendingDuration > maxSendingDuration) && w.offset > 0:
		w.offset = max(0, w.offset-1)
	case isQueued:
	case w.offset < 0:
		w.offset = min(0, w.offset+1/size)
	case sendingDuration <= maxSendingDuration && size < float64(2*usedSize):
		w.offset = min(w.offset+1, maxWindowSize-initialWindowSize)
	}
}
