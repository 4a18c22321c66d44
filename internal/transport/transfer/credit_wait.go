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

// NodeLoad is what a node reports with an acknowledgement.
type NodeLoad struct {
	// CreditWait is zero below protocol.MinReportedCreditWait.
	CreditWait   time.Duration
	IsOverloaded bool
}

type loadObserverKey struct{}

// WithLoadObserver makes UploadBatch pass to observe, before it returns, the load of each node that acknowledges the
// upload. The calls may overlap.
func WithLoadObserver(ctx context.Context, observe func(NodeLoad)) context.Context {
	return context.WithValue(ctx, loadObserverKey{}, observe)
}

// ReportLoad calls the observer of ctx, if it has one.
func ReportLoad(ctx context.Context, load NodeLoad) {
	if observe, exists := ctx.Value(loadObserverKey{}).(func(NodeLoad)); exists {
		observe(load)
	}
}

func (n *Nodes) recordLoad(ctx context.Context, address string, header http.Header) {
	var wait time.Duration
	if milliseconds, err := strconv.ParseInt(header.Get(protocol.QueuedHeader), 10, 32); err == nil {
		// A node of 0.6.0 always reports 1.
		wait = max(time.Duration(milliseconds)*time.Millisecond, protocol.MinReportedCreditWait)
	}
	ReportLoad(ctx, NodeLoad{CreditWait: wait, IsOverloaded: header.Get(protocol.OverloadedHeader) != ""})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.creditWaits[address] = creditWaitReport{wait, time.Now()}
}

// rankCreditWait rounds, so that the hash still selects among the nodes with similar waits.
func (n *Nodes) rankCreditWait(address string, now time.Time) byte {
	const step = protocol.MinReportedCreditWait
	return byte(min((n.creditWaits[address].estimateWait(now)+step/2)/step, 255))
}
