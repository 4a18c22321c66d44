package transfer

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// creditWaitReport is how long the last upload to a node waited for its credits.
type creditWaitReport struct {
	wait time.Duration
	time time.Time
}

// estimateWait decays to zero within demotionPeriod, so that the node is tried again.
func (r creditWaitReport) estimateWait(now time.Time) time.Duration {
	return time.Duration(float64(r.wait) * max(0, 1-float64(now.Sub(r.time))/float64(demotionPeriod)))
}

type creditWaitKey struct{}

// WithCreditWaitObserver makes UploadBatch pass to observe, before it returns, how long each answering node kept the
// upload waiting. The calls may overlap.
func WithCreditWaitObserver(ctx context.Context, observe func(time.Duration)) context.Context {
	return context.WithValue(ctx, creditWaitKey{}, observe)
}

// ReportCreditWait calls the observer of ctx, if it has one.
func ReportCreditWait(ctx context.Context, wait time.Duration) {
	if observe, exists := ctx.Value(creditWaitKey{}).(func(time.Duration)); exists {
		observe(wait)
	}
}

func (n *Nodes) recordCreditWait(ctx context.Context, address string, header http.Header) {
	var wait time.Duration
	if milliseconds, err := strconv.ParseInt(header.Get(protocol.QueuedHeader), 10, 32); err == nil {
		// A node of 0.6.0 always reports 1.
		wait = max(time.Duration(milliseconds)*time.Millisecond, protocol.MinReportedCreditWait)
	}
	ReportCreditWait(ctx, wait)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.creditWaits[address] = creditWaitReport{wait, time.Now()}
}

// rankCreditWait rounds, so that the hash still selects among the nodes with similar waits.
func (n *Nodes) rankCreditWait(address string, now time.Time) byte {
	const step = protocol.MinReportedCreditWait
	return byte(min((n.creditWaits[address].estimateWait(now)+step/2)/step, 255))
}
